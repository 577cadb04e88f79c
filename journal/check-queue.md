# A proof that only waits for its check is not raced

## The problem

When checks queue up, a lease falls due while its proof sits with the coordinators. The scheduler took that for a stall, and the copy's proof joined the same queue.
[Receipts](receipts.md) now tell the log which proofs a majority holds.

## The options

The proof may be junk, or may kill its checkers, so the job cannot wait for ever. Commit `21b9819` tried a fixed timeout, and under overload the queue outgrew it.
Its second rule is the one here: a proof is lost when a later one has had its verdict, or when verdicts stop. A fixed wait from the receipts' date was also built here, and removed: junk got all of it, and a liar could choose the date. Commit `21b9819` allowed 10 s for both signs. This one allows 2 s, for the sake of short windows.

Junk cannot be told from a proof before its check. It therefore holds off a race for as long as the queue really is, and 2.5 s more at most, once for each lease, and at the price of a forgery.
So that it cannot make a batch late, a job is still raced when only a copy could save its deadline.

In `coppice sim`, three rollups sealed 256 leaves every 30 s for 3 minutes, and 1.5% of leases stalled. Each cell has the p99 stretch and the extra work, over three seeds.

| load on the checkers | always race | **wait, but for the deadline** | always wait |
|---|---|---|---|
| 85% | 1.50 to 1.57, 0.7 to 1.4% | 1.51 to 1.58, 0.6 to 1.0% | the same |
| 85%, and 5% forgeries | 2.06 to 2.10, 5.7% | 2.09 to 2.17, 5.5 to 5.8% | the same |
| 300% | 10.4 to 10.7, 2.6 to 3.0% | 10.1 to 10.2, 1.5 to 2.2% | the same |
| 300%, windows of 3 minutes | 11.0 to 11.4, 3.2 to 3.8% | 10.4 to 10.6, 1.7 to 2.1% | 10.3 to 10.5, 1.5 to 1.8% |
| 300%, leaves of 90 s | 5.3 to 5.6, 0.3 to 0.4% | 5.4 to 5.6, 0.1 to 0.2% | 5.2 to 5.5, 0.1 to 0.2% |

## A wrong guess

I expected a large gain, since such races were most of the loss under overload in `21b9819`. Here the rule saves about 40% of the extra work under overload, and at most 6% of the time.
Offers are already paced by the checkers' rates, and measured paces include the wait for a check, so due times grow with the queue.

## The simulator's watermark

I first let `coppice sim` hold its watermark at each proof's arrival, as a coordinator does. That moves each slash by a moment, and `hoarding_does_not_pay` then failed: its twelve seeds took 52.7 s on average, and its bound is 50.7 s.
On seeds 13 to 36 the means were 50.7 s with that change and 50.9 s without, so the bound rests on the luck of its seeds. The simulator has no gaps, and keeps its simpler watermark.
