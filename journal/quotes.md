# A quote is a queue model, and a measured slowdown

An operator could not learn, before paying, when a batch would be final. The aim: in `stragglers`, and
for `kestrel` in `shared-hour`, 95% of batches are final within 1.2 times their quoted time, and the
median quote is within 20% of the truth. The same estimate feeds `batch status`, the list of batches
at risk, and `retry_after`.

## The time

`time = wait + critical path x slowdown`. The wait is a fluid model of the shares. Three ways to get the
rest were built. Each cell is the share within 1.2 times the quote, and the median of quoted over true
time, for one rollup on seed 1. The scheduler changed between columns, so small differences mean nothing.

| | the racing target | measured from the real start | measured from the modelled start | shipped |
|---|---|---|---|---|
| `thrift` | 1.00, 1.26 | 0.97, 1.12 | 0.97, 1.12 | 0.97, 1.14 |
| `fast-fleet` | 0.53, 0.83 | 1.00, 1.00 | 1.00, 1.07 | 1.00, 1.00 |
| `few-gpus` | 0.00, 0.70 | 0.73, 0.88 | 0.98, 1.10 | 0.98, 0.91 |
| `heavy-tails` | 0.67, 0.86 | 0.60, 0.81 | 0.60, 0.81 | 0.83, 1.20 |
| `storm`, `mossgate` | 0.36, 0.81 | 0.86, 1.04 | 0.89, 1.13 | 0.92, 1.08 |

- **The racing target** needs no state, but it is what a batch aims for, and batches miss it.
- **From the real start:** a moving mean of each batch's time from the start of its leaves, over its
  path. The quote adds one mean deviation, and a margin of 6%, since sooner does less harm than later.
- **From the modelled start** also learns the errors of the wait. But it runs the model at every
  admission, so the model becomes part of the replicated state, and an open batch's estimate no longer
  knows when its leaves really started.

The second is shipped, with the mean of all rollups as a new rollup's prior: in `heavy-tails` each has
only four batches. On seeds 1 to 10, at least 98% keep to their quote in `stragglers` (median 1.07 to
1.08), and at least 97% for `kestrel` in `shared-hour` (1.10 to 1.13).

```text
coppice sim scenarios/shared-hour.toml --seed 1 --json     # see rollups.kestrel.quotes
```

**Wrong guesses.** A wave of leaves was counted as `leaf x capacity`. It is `leaf x slots`, which is far
less on fast machines. And every urgent rollup was taken to borrow, so in `overload` the others were
quoted 7.7 times too long. Only a shorter window borrows.

**What it cannot know** is a batch that comes later. The 24 small rollups of `shared-hour` all ask in the
same instant, see an idle fleet, and are quoted 0.36 of their true time. The flood in `overload` gets
0.75, and `backfill` in `long-jobs` 0.82.

## The query has work, and no transactions

To price a batch exactly, a coordinator would have to take its bytes and run them for nothing. So the
client runs them, and sends each job's work. A client with no backend leaves the work out, and gets the
price of the rollup's latest final batch.

A refusal is a field of the quote and not its error, so that an operator who is short of money still
learns the price. The warning after a real submission reads the batch's status. An estimate in the
`Admission` would have put the model into history, and made each change to it a change of the rules.
