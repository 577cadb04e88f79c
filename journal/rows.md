# A crowded fleet keeps its rows whole

**The problem.** [At full size](late-at-full-size.md) any backlog broke the spans up, which trebled the proofs, which kept the backlog. A leaf holds 4.8 slot-seconds as 16 on 4 slots, and 8.1 as 4 on 4.
[Pricing proofs as scarce](backlogs-keep-spans.md) had not cured it. A first prototype did, but it slowed `servers.toml` from 33 to 48 s, and cut small provers' pay from 12% to 3%.

**The choice.** [`rows.rs`](../crates/scheduler/src/placement/rows.rs) says when a fleet is crowded, and what a row then gets. [`dealing.rs`](../crates/scheduler/src/placement/dealing.rs) gives small provers whole rows of their own. [The rules](scheduler-rules.md#5-which-other-jobs-go-with-it) have each number.
All figures here are simulated, with [the waits between workers](waits-between-workers.md).

## What each rule gains

`half-the-cost.toml` for 280 s, with the outage from 60 s on. Each row is one run of seed 45, and adds to the one above unless it says "instead".

| | `giant`: late of 90; median, s | offers a second | the homes' pay | extra work |
|---|--:|--:|--:|--:|
| Before | 24; 71 | 236 | 7.5% | 4.7% |
| The tallest span, with the room of single jobs, and no price of a backlog | 0; 42 | 167 | 5.3% | 5.5% |
| Instead, with the room of its own length | 0; 51 | 186 | 6.4% | 5.3% |
| The fewest slots, also with no queue | 0; 40 | 112 | 2.8% | 5.6% |
| Homes and gaps keep off rows, and a dealt row is dealt whole | 0; 42 | 88 | 2.9% | 6.0% |
| Copies wait for a server too, and are tall | 0; 33 | 72 | 1.9% | 6.2% |
| A row is never too long to lose (the rows above waived that behind the rollup's own queue) | 0; 40 | 73 | 1.9% | 5.7% |
| **Homes may be 1.5 times slower than the server** | 0; 41 | 98 | 5.5% | 5.7% |
| Instead, only behind a queue | 0; 38 | 183 | 5.7% | 5.8% |

**The trade-off is in the last step.** Each 1% of the pay that goes to machines of one slot costs about 7 offers a second. These homes are slower than every server, so their 7.5% came from the collapse.
Small provers were to keep 70% of their pay, and that wins over offers. With no margin for them, there are 73.

## When is a fleet crowded?

| crowded while | the target: offers a second | `servers.toml`: median, 99%, s |
|---|--:|--:|
| Never | 236 | 32.8, 37.6 |
| Batches queue | 183 | 33.0, 49.3, and over its limit of extra work |
| That, or 90% is busy | | 58.3, 76.1 |
| That, or 80% | 90, with 3.2% for the homes | 57.8, 80.9 |
| That, or 66% | 98 | 58.0, 76.7 |
| **That in a large fleet. In any other, a backlog of a whole wave** | 97 | 32.8, 37.6 |

A queue comes and goes, and the rows that break meanwhile bring it back. So the rule has to hold while the fleet is merely busy.
But one batch of `servers.toml` fills 40% of its fleet, so no threshold tells its bursts from a backlog. What does is the number of leases that end within one overhead: about 65 there, and 800 in the target. Only the second makes enough proofs to slow deliveries.

## On seeds that it was not tuned on

Seeds 101 to 104 showed three more faults, and had [standby for tight batches](../crates/scheduler/src/standby.rs) closed to others.

| fault | rule | offers a second: before, after |
|---|---|--:|
| On seed 101 the usual server has 16 slots, so those of 8 were dealt single leaves | Only machines without spans are dealt to | 158, 94 |
| A small batch's row fits no crown, so dealing it costs more proofs | It needs more idle machines | 107, 101 |
| On seed 104 `giant` aged until it could not lose 16 leaves, and went in rows of 8 for good | Ahead of its own queue, a row need only be in time | 129, 111 |

With all rules, in one run each:

| | seed | `giant`: late; median, s | offers a second in the outage | the homes' pay | MB a leaf |
|---|--:|--:|--:|--:|--:|
| 280 s, before | 104 | 42 of 90; 81 | 241 | 7.8% | 5.96 |
| After | 104 | 0; 49 | 111 | 6.4% | 4.88 |
| Before | 105 | 38 of 90; 72 | 256 | 7.9% | 6.93 |
| After | 105 | 0; 41 | 98 | 5.8% | 4.81 |
| After | 106 | 0; 35 | 84 | 4.7% | 4.75 |
| With `backlog` a fifth higher | 302 | 0; 37 | 86 | 4.8% | 4.76 |
| **All 40 minutes** | 301 | 0 of 797; 33 | 86 | 4.6% | 4.74 |

In that long run only 449 of 18,215 batches are late, nothing is refused, and extra work is 3.5%. One stream of blocks alone has 151 of them: rows do not cure the blocks. The homes' pay before, over 40 minutes, was not measured. If it is as in the short runs, they keep only 60%.

**Draining,** on seed 302, by the longest wait of a leaf for its first offer, which is 2 to 4 s in calm. After 45 s without the region it is that at once. After the leader and half of the provers were cut off for 45 s it is 42 s at first, 7 s after 20 s, and 3 s after 30 s.

## What it costs

- **A crowded fleet's slowest batches are slower.** In `gigagas-mixed.toml` the 99th percentile went from 22.8 to 28.1 s, and extra work from 1.3 to 2.4%. Proofs fell from 20.4 to 17.6 a batch, and the homes' pay rose from 11.9 to 13.1%.
- **A lost row costs more.** Extra work in the short runs went from about 4.8% to between 4.8 and 6.8%.
- **Not measured:** `coppice bench`, and what posing as small machines gains in a crowded fleet, where they are now always busy.

## Wrong guesses

- **That an ageing batch can keep time to lose its rows.** Seed 45 said so, and seed 104 did not. Only a rollup's own queue lifts that rule, since anybody can make a backlog for others.
- **That spans must keep no room at all.** Leaving the room of as many single jobs gave the very same run.
- **That homes broke rows because they were dealt too many.** A batch was passed over whenever no server was idle, so the rest of its dealt row waited for servers, which took it in pieces.

## Short windows in a small fleet

At first `late/short-window-just-started.toml` had 13 to 16 late batches on each of eight seeds. Its window has 11 leaves' time, so we infer that its only rows were wide ones, which waste the little room that long jobs leave it.
A small fleet is now crowded only for a batch whose window has time for rows of four waves, and then none is late. More headroom, full room for spans, and no rows for long leaves each changed nothing.
