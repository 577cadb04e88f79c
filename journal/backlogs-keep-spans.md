# A backlog broke spans up, and that kept the backlog

**The problem.** In [the third run on separate machines](the-target-on-separate-machines.md#the-third-run) the calm minutes went well, at 60 offers a second. Then 30% of the provers went, and within a minute there were 260.
The extra proofs filled the workers' links, deliveries held their slots for longer, and the backlog grew.

**Causes,** from a count of every leaf's offer in the simulator, with lines of 1,500 Mbit/s. With stock lines the simulator does not collapse, even if it loses 58% of the provers.

- Proofs were priced as scarce only while the coordinators' rate of offers was the limit. A full fleet made *slots* dear, and so favoured short spans.
- A rollup that held under half of what it needed could take any gap between a server's leases. Among 200 rollups in a full fleet, that is nearly every rollup whose turn it is.
- A row that has lost one leaf goes in pieces of 1, 2, 4 and 8.

## Options

`half-the-cost.toml` for five minutes, with the outage from 90 s to 290 s, and one run of each. *Thin* has lines of 1,500 Mbit/s, too thin for `giant` alone. *Mid* has 2,300.
*Hard* has stock lines, round trips of 220 ms, and loses 45% of the provers. A *backlog* is more waiting jobs than a quarter of the slots, or than half where it says so.

| proofs a batch; `giant`'s median, s | thin | mid | hard | stock |
|---|--:|--:|--:|--:|
| Before | 55.9; 284 | 38.2; 74 | 22.3; 54 | 18.9; 28 |
| Starved rollups wait for room too | 48.4; 260 | | | 19.5; 29 |
| Rows of two wait for room, where it was eight | 55.8; 278 | | | 21.3; 35 |
| Both | 29.9; 228 | | 19.3; 66 | 20.6; 37 |
| Both, in a backlog of half only | 55.6; 282 | 52.4; 108 | | |
| A wait for witnesses of a whole window | 54.4; 280 | | | |
| Room is asked for four slots at once | 55.9; 284 | | | |
| A batch of mostly single jobs still counts on spans | 47.3; 277 | | | |
| In a backlog of half, a span may be too long to lose | 53.8; 279 | 37.2; 73 | | |
| In a backlog, proofs are scarce | 26.6; 187 | 28.1; 62 | 20.1; 63 | 17.5; 27 |
| That, starved rollups wait, and a span may be too long to lose | 21.0; 171 | 24.5; 60 | 16.8; 60 | 16.8; 27 |
| **In a backlog with a queue proofs are scarce, and starved rollups wait** | 22.4; 180 | 26.4; 59 | 19.2; 59 | 18.3; 28 |

Spans that are too long to lose would gain a little more. But anybody can make a backlog, and it must not put other rollups' deadlines at risk.
The cost is in the hard case, where only slots are short: `giant` had 13 late batches for 6. Tight batches keep their prices.

**Wrong guesses.** That the gaps were the whole cause: most of the small leases went to servers that had room. And that the room for blocks was, which changed nothing.

**That price was not enough,** and [rows](rows.md) have replaced it.

Test: `a_backlog_does_not_break_the_target_s_spans_up`.
