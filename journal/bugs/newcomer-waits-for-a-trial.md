# A newcomer can wait for its first job without a bound

**Found by** the outside check: in seed 91010, on a busy machine, two new provers had no offer for a minute (P17). That run was not traced. What follows is from `coppice sim`, and would explain it.

**How it showed.** 100 provers are mostly idle, and a batch comes every 5 s. 50 faster ones join after three minutes.

| batches | newcomers paid within 3 minutes | within 57 minutes |
|---|--:|--:|
| 32 leaves | 50 | |
| 8 leaves | 0 | 50 |
| 1 leaf | 0 | 0 |
| 8 leaves, in a window that is too short | 0 | 0 |

**Cause.** While machines with better scores than a newcomer's prior are idle, its first job is a trial. There is one for eight leaves, and it goes to the machine that has been owed one for longest. Measured machines that have been idle for two minutes are in the same line, so a newcomer waits for a whole round of them.
A merge is no trial if it has no slack, or if the window has no time for it to fail. With only such windows the line never moves.

**Open.** No change was tried. To put newcomers first would let cheap names take every trial from the machines that have a record to mend. Trials with no slack cost deadlines.

**Tests.** `a_newcomer_gets_work_from_small_batches` and `a_newcomer_gets_work_where_every_window_is_too_short` are expected to fail.
