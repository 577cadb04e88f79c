# The tail of a tight batch

**The goal.** With 0.3% of leases stalling, a block's p99 is at most 0.75 of release 0.3.0's, for at most 25% of extra work. **It is missed, at 0.91.**

Each row is a mean over seeds 1 to 3 of `coppice sim scenarios/block-s03.toml --duration 1h`. The options ran with no regard for the racing budget. They are in `7a28d628`.

| | median | p99 | over 0.3.0 | extra work |
|---|--:|--:|--:|--:|
| Release 0.3.0 | 5.17 s | 6.83 s | | 0.5% |
| **A span is raced when it should be over.** Kept | 3.85 s | 6.25 s | 0.91 | 1.2% |
| Raced at 0.85 of its proving | 3.84 s | 5.88 s | 0.86 | 9.8% |
| At 0.7 | 3.83 s | 5.62 s | 0.82 | 23.6% |
| At 0.6 | 3.84 s | 5.57 s | 0.82 | 33.7% |
| At 0.5 | 3.83 s | 5.30 s | 0.78 | 44.2% |
| The crown is proved twice | 3.84 s | 6.03 s | 0.88 | 3.4% |
| That, and raced at 0.7 | 3.84 s | 5.64 s | 0.83 | 26.3% |
| Spares for two of the eight subtrees | 4.05 s | 6.08 s | 0.89 | 25.1% |
| Everything twice | 4.07 s | 5.58 s | 0.82 | 99.8% |

**Why none gets there.** 2.7% of blocks have a stall, and a prover that drags says all that an honest one says. So nothing shows until its proof is due, and a copy that starts sooner is waste in every other block.
A quarter of the work buys 0.6 s. Spares also slow the median, probably since a spare that wins the leftmost subtree voids the crown's notice.

**What is kept.** A batch spends on copies only where its deadline needs them. A window with no room for a stall has every span proved twice, from the last moment that helps, on [servers that are kept for it](whole-servers.md).
We did not give up a quarter of the work for blocks that are in time anyway, and for a figure that would still miss.

*A wrong guess.* We expected everything twice to have a p99 near the median. We did not trace why it has not.
Untried: a prover shows the proof of its first leaf, which would reveal a stall 1 s sooner and waste nothing.
