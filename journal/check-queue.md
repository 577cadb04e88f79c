# Offers follow the queue of unchecked proofs

## The problem

Four throttles in two crates set the rate of offers: a meter of each coordinator's checks, its governor, the market's pacer, and
a second pacer for each backend with a log command of its own. With checks on workers, no coordinator knows the rate at which
a majority can check. But the log now knows exactly which proofs are [delivered and unchecked](votes.md).

The loop has a long dead time. An offer's proof comes 10 s later, or 90 s, and a batch's 256 leaves go out together.

## Three designs

All three share one measurement. Proofs that have waited for over a second are a *standing queue*. While there is one, the rate
of verdicts is the checkers' *capacity*.

- **On and off.** Offer while the queue is under 2 s of capacity.
- **A window** (`83d2264`), with a Smith predictor. Offer while open leases are under `capacity x (proving time + 2 s)`.
- **A rate,** as in RCP. Offer at `capacity - standing queue / (3 x proving time)`, through a token bucket.

In `coppice sim`, nine rollups sealed three times what five built-in workers can check, on a fleet that could prove it all. 3% of leases
stalled. Goodput is the jobs won from the first seal to the last final batch, less one critical path, over the checks that the live
workers can do. The extra work is in brackets. Each figure is one seed, before the scheduler's later changes.

| | leaves of 10 s | and one coordinator dead | leaves of 90 s | and one dead | 10 s, with 8 batches of 200 s | mean and longest queue, at 90 s |
|---|---|---|---|---|---|---|
| no limit | 0.92 (6%) | 0.94 (7%) | 0.84 (12%) | 0.89 (11%) | 0.85 (12%) | 202 s, 212 s |
| on and off | 0.83 (12%) | 0.85 (12%) | 0.73 (18%) | 0.75 (18%) | 0.75 (13%) | 86 s, 161 s |
| a window | 0.95 (6%) | 0.99 (4%) | 0.79 (10%) | 0.69 (30%) | 0.78 (9%) | 10 s, 60 s |
| **a rate** | **0.96** (4%) | **0.99** (5%) | **0.96** (5%) | **0.97** (5%) | **0.97** (3%) | **2.6 s, 8.5 s** |

At 85% of capacity all four gave the same p99 stretch and extra work: 1.26 and 6.0% with leaves of 10 s, and 1.12 and 6.2% with 90 s.
So none of them holds a burst back. `overloaded_threefold_the_checkers_stay_busy_with_proofs_that_win` repeats three of the runs, smaller.

**I chose the rate.** A window has to know the proving time well, and that swings between a leaf's and a merge's as the mix of jobs does.
Long jobs also fill a window while they cost the checkers nothing. A rate needs the proving time only for its gain.

## What each part is worth

Goodput with leaves of 10 s and of 90 s, against 0.96 and 0.96.

| change | goodput | |
|---|---|---|
| A lease that ends with no proof keeps its token | 0.93, 0.88 | Stallers would also slow everybody's offers |
| The queue is drained in one proving time, and not three | 0.93, 0.93 | |
| Merges do not go before leaves | 0.97, 0.95 | No effect here. It stays for the disks: a merge frees two proofs, and a leaf adds one |

## Wrong guesses

- **Capacity as throughput over busy time, with no other rule.** It is one formula, and it grows by itself once the queue is gone. But it
  grew by a factor of e in each proving time, long before the first of those proofs had come. With a dead time that was the mean over
  all jobs, and so fell to a merge's whenever leaves were held back, goodput was 0.77 and 0.64 (with the first [timeout](votes.md#how-long-a-job-waits-for-a-verdict) too). Now the capacity grows by 4% in the first
  proving time and is forgotten after five, and the dead time is that of leaves.
- **That the window would win.** In a fluid model that knew the proving time, it did: 0.97 to 1.00, with the shorter queue.
- **That limiting offers was what saved goodput.** Most of the loss was races against proofs that were waiting in the queue.
  With those gone, no limit at all gives 0.84 or more. The limit keeps the queue at seconds and not minutes, and gives the rest.

## What it does not do

- It knows no capacity until a queue has stood, so the first wave after a start, or after five quiet proving times, is unlimited.
- It counts proofs, and not their cost. A rollup with dear checks slows the others of its system.
- Up to 16 proofs are never a queue, so that a few poisoned ones stop nothing. A smaller fleet is stopped by its stuck leases instead.
