# Scheduling spans: a price for each shape, and an attempt at each job of the row

**The problem.** A lease for each job stores 127 proofs for a batch of `gigagas.toml`, and a block of 64 leaves crosses the network seven times.
A server could take a subtree whole. But the scheduler counts everything by the job, and the best machines are always nearly full.

All figures are from `coppice sim`. "Short" runs are `--duration 120s` with the file's seed, one run each. They were taken while the code changed, so compare within a table.

## The design

**An attempt at each job of the row.** The first few hold one slot each, and the first speaks for the lease. So shares, room, the reserve, reach, neighbours and the calendar count slots as before,
each job is raced as before, and a span that fails falls apart by itself. They did not have to be folded into one budget: each only learnt that a lease may take several slots.
One attempt at the top was rejected without a trial, since every rule about a job would have had to search the spans above it.

**A price, and not fixed shapes.** Sixteen leaves on eight slots suit `gigagas.toml`. Where a merge takes 40% of a leaf they cost a third more time and a fifth more slots.

## What each rule is worth

`gigagas.toml`, short, with one rule off at a time:

| | proofs a batch | slot-seconds | `giant`: median, p99 |
|---|--:|--:|---|
| Single jobs | 130.2 | 341 | 18.9, 21.8 s |
| **All rules** | **9.5** | **338** | 18.3, 22.9 s |
| Leaves do not wait for their row's witnesses | 129.6 | 341 | 19.0, 21.5 s |
| No search for a machine with free slots | 57.2 | 328 | 20.2, 26.3 s |
| Merges do not wait for their crown | 13.2 | 341 | 19.2, 26.2 s |
| Slots cost nothing | 10.9 | 412 | 18.1, 22.9 s |
| No trials | 9.7 | 341 | 17.6, 24.6 s |

Whole runs, with their lost region, seeds 1 and 2. No batch was late:

| | proofs | slot-seconds | `giant`: median, p99 | small provers' pay |
|---|--:|--:|---|--:|
| `gigagas.toml`, single jobs | 126.7 | 338 | 19.4, 21.9 s | |
| With spans | 12.9 | 342 | 18.7, **28.9 s** | |
| `gigagas-mixed.toml`, single jobs | 126.7 | 337 | 19.3, 22.6 s | 12.5% |
| With spans | 20.5 | 337 | 19.1, **29.2 s** | 12.2% |

The p99 is worse because a stalled span of two waves shows twice as late.

**Dealing** needs no quota: a row goes to small machines when enough idle ones rank before the server. Without it they had 0.4% of the pay, and a batch 10.8 proofs (short).

## The tail of a tight batch

One block of 64 leaves with 0.3% of leases stalling or dragging, an hour, seeds 1 and 2. A span is raced after 4.5 round trips and a multiple of its proving.

| | median | p99 | extra work |
|---|--:|--:|--:|
| Release 0.3.0 | 5.17 s | 6.79 s | 0.5% |
| Raced at 1.25 times its proving | 3.84 s | 6.27 s | 0.6% |
| **At 1.0** | 3.85 s | 6.22 s | 1.3% |
| At 0.85 | 3.84 s | 5.90 s | 9.6% |
| At 0.7 | 3.85 s | 5.81 s | 23.8% |
| At 0.6, with no regard for the budget | 3.82 s | 5.33 s | 34.0% |
| At 1.25, and every crown proved twice | 3.84 s | 6.30 s | 3.1% |
| At 1.25, and spares for two of the eight subtrees | 3.88 s | 6.27 s | 24.7% |

**The aim was 5.1 s for 25% of extra work, and nothing reached it.** 2.7% of blocks have a stall, so the p99 has one unless two thirds of the leases are doubled. A stall then costs the time until its copy starts,
and a copy that starts before the original should end is waste in every other block. We kept 1.0, since earlier copies also double the offers and pushed witnesses of every block.
Untried: a prover reports its first leaves, so that a stall shows after half of the span.

A window with no room to find a stall, such as `l1` in `half-the-cost.toml`, gets its copy when that can still meet the deadline. That costs about 2% of the network's work there.

## Wrong guesses

| guess | what happened | now |
|---|---|---|
| A proof's price is `2 / jobs` at every level, and delay costs 1 | Each tier spent the delay again. `zkvm-bytes.toml` took 91 s for 52, and `few-gpus.toml` 22 s for 16 | Savings halve with each level, and being slower than single jobs costs ten times more |
| Delay that another span of the batch has caused is free | It ratchets. With the same prices `giant`'s p99 was 23 s without it | Delay is against the critical path |
| A merge may always wait for its row, since the last one decides | Where the row then goes singly, all of it is critical: `fast-fleet.toml` took 34.8 s for 29.7 | Merges wait only above spans, and only if they are short |
| Unmeasured small machines rank with unmeasured servers | A new fleet dealt its whole first batch to slow machines: 35 s for 21 in `few-gpus.toml` | Nothing is dealt before the first proof |
| Then deal only past measured servers | The marginal servers are never measured, so small provers fell to 6.8% | As above |
| A dealt row finishes by itself | Every second leaf had no neighbour left, and went to a server: 24 proofs for 19 | A row that is begun is dealt to its end |
| A leaf waits for its row only with time to spare | With a region lost, tight blocks had none, went singly, and were nearly all late | They wait for at least twice the overhead |
| A thrifty batch of long leaves loses nothing by spans on a few GPUs | `gpus-and-cpus-one-owner.toml` had a late batch, and `gpus-and-cpus-outages.toml` 18% of extra work | Where servers have under half of the slots, leaves of over 30 s go singly |
| One miss is enough for a crown's dropped notice | Dropping paid on three seeds of five. The old test could not show it, since its gang was too small to get a crown | It counts as two, and pays on none. As four it did no better |

## What is left

- With long merges and frequent stalls, hurried batches go job by job. That keeps their time, and saves no proofs.
- A machine gets a crown's notice for one lease in eight. One that drops only notices is therefore found out slowly.
- Single jobs cost the market up to 7% more instructions. That was measured before their fast paths, and not since.
