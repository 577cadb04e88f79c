# A wrong slash: proofs that arrive faster than they can be checked

**The bug.** A slash for expiry settled a fixed 10 s after it. When checks queued for longer, a
proof that a majority had received in time was slashed while it waited, and its job was offered
again, which lengthened the queue. Random scenarios in `coppice sim` found it; none that we had
written by hand had slow enough checks.

## When a slash may settle

| option | why not |
|---|---|
| A longer fixed delay | Any backlog outgrows it, and every staller's slash waits as long |
| Log each proof's arrival before checking it | A second commit and five more signatures for every job |
| Readings list the leases that are held back | Thousands of ids, just when there is no CPU to spare |
| **Readings give the earliest expiry still in hand** | One number. It delays later slashes too, which harms nobody |

The first idea was "checked up to this time". That is too early: a gateway gives up on a group
after 5 s, so under a backlog a proof is checked long before a resend takes it to the log. A node
therefore holds a proof until the log has it. It lets go of one that it found bad, that it has had
only a name for, or that nobody has resent for a verdict's lifetime. The market goes by a majority,
and settles after 60 slash delays whatever they say.

## How fast work goes out

Stopping offers during a backlog is not enough. Proofs come a whole proving time after their
offers, so each restart would release every idle slot and build the next backlog. A window that
grows and shrinks has the same lag. Instead each node times its checks and reports how many it can
do in a second, and the market paces offers to the majority's figure, with 2 s of burst. A node
whose oldest check has waited 4 s reports zero, which covers a wrong estimate and the first burst,
before anything has been timed. With microsecond checks the limit is never reached.
That sharp stop later proved to [make a busy cluster swing](swings.md), and is now a slope of 12 s.

## Measured

| | honest stake slashed | extra work | p99 seal to final |
|---|---|---|---|
| `coppice sim`, 2,800 slots, 100 ms checks, 16 batches: before | 199,500 | 14% | 201 s |
| after | 0 | 5.5% | 96 s |
| `coppice drill` on the scenario below: before | 297,000 | 62% | 270 s |
| after | 0 | 2.1% | 307 s |

```toml
duration = "2s"
coordinators = 3
work = { leaf = "1s", merge = "200ms", spread = 0.1, check = "100ms" }
rollups = [{ name = "tern", count = 2, every = "2s", stagger = false, transactions = 1000, window = "10m", backlog_limit = 3 }]
provers = [{ name = "honest", count = 16, slots = 32, stake = 500 }]
```

One run each, and other changes to the scheduler lie between them. In the drills each coordinator was
confined to one core with `taskset`, on a machine whose load average was 100 to 200 before and 270 to
420 after, so their times cannot be compared.

## Left

- The estimate is one mean over all rollups, so it lags when cheap and dear checks alternate.
- A proof that no majority *receives* in time is still late. Checks cannot cause that, since
  uploads are opened on other threads, but a machine with no CPU left at all can.
