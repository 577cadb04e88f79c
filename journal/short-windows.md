# What short windows change in racing

**The problem.** Two waits were fixed times, chosen for windows of minutes: 2 s for an offer to lapse, and 3 s of grace after an outage. A window of 10 s at round
trips of 150 ms has about 2 s to spare. I traced the critical path of each slow batch in `coppice sim`, on a scenario with 64 leaves of 0.7 s, merges of 0.2 s, stallers and a dead leader.

Means of 32 seeds, before merges could start ahead of their offers:

| | worst rollup on time | its slowest batch | extra work |
|---|--:|--:|--:|
| As it was | 91.1% | 10.8 s | 0.66% |
| **An unanswered offer is raced when its claim is overdue** | 93.7% | 11.2 s | 0.67% |
| That, and no grace after an outage | 93.7% | 10.3 s | 0.77% |
| That first rule, and a target at 95% of the window even if no machine could meet it | 92.8% | 11.1 s | 0.68% |

**The choices.**

- An offer counts for the mean claim delay, 0.3 s in which a daemon would renew it, and the network's margin. That is 0.9 s where claims take 0.5 s.
  [An earlier try](early-races.md) did this in every window, and gained nothing in long ones. So the wait is at least 2% of the window, and from 100 s on the lapse comes first.
  The offer stays open and its machine's record is not touched, so a false alarm costs one copy.
- The grace after an outage ends a tenth of the window after the lease's expected end. To drop it altogether would bring back [wasted proofs](bugs/outage-starts-races.md) in long windows.
- The last row was my first guess, since so little of the budget for races was used. The traces showed why it gains nothing: every level after a stall is raced already.

**With notices,** every batch of 24 seeds was on time.

**Not kept.** A noticed merge neither fetches nor waits for its claim, so `e5b6b4eb` raced it half of the overhead sooner. That took the median from 5.50 to 5.42 s and the slowest batch from 8.12 to 7.76 s.
In one run, 21 failed merges got their second offer after 0.64 to 1.25 s. It was set aside because provers that drop notices kept 6.6% of the work, where honest work got 8.6%.
That was a wrong guess: without the rule, the same build gave 7.2% and 10.4%. So the rule is worth another try, with the full tests.

**What remains.** A claimed job that stalls looks like a sound one until its proof is due. Without a notice, a merge of 0.2 s takes 0.9 to 1.0 s at these round trips, and is raced after 1.2 to 1.4 s.
