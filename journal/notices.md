# A level in three round trips: pushed inputs, deliveries that claim, and notices

**The problem.** `one-block.toml` has 1.9 s of proving, and took 14.6 s at round trips of 150 ms. Each level spent about twelve round trips beyond its proving:
verdicts, the commit, the offer's confirmation, a fetch behind a barrier, and a claim for which the delivery then waited. [The manual](../docs/real-time.md) has the protocol.

## Options

The round trips of the first two were counted on paper. Only the last was built.

| for each level | round trips | why, or why not |
|---|---|---|
| Push the inputs, and let the delivery claim | 4.5, and then the proving | About 8.2 s, over the goal of 7.5 s |
| Also start on two certificates, and deliver when the offer comes | 4.5, proving included | About 6.5 s. It needs a new message between coordinators, and a prover that checks signatures against the members |
| **Start on the gateway's own check, and let the delivery wait at the gateway for its offer** | **3, proving included** | Chosen |

- **No certificates.** The merge's prover checks both children anyway, and its proof counts only over the accepted ones. So a certificate could only save work, and costs a round trip.
- **No lease ahead of time.** A delivery that names its task can be signed before its offer exists. That takes the confirmation and both hops to the prover off the path, and no clock has to start later.
- **The left child's machine has the notice.** A free choice of machine would need a count of each machine's notices, and an index of idle slots less those. This way a notice reserves nothing,
  and a prover has to win a job for each notice that it wants to drop. The price: in the simulated `real-time.toml` the small home provers won 877 jobs in place of 1,781, for the same rewards (3.0 and 2.9 million).
- **A majority's receipts make the offer a lease** that is never slashed for expiry. Keeping it an offer would have needed a second copy of the rules for resends, abstentions and races.
- **Every member gets a tight batch's proofs,** since the market does not know a machine's gateway. With five members that is twice the bytes between them, and up to five checks for three.
  So batches with long windows take none of these shortcuts. They keep their hedged downloads too.

## What each part gains

Four cores cannot play `one-block.toml`: its checks alone take 6 s of CPU for each batch, and it then took 11.6 s with all three parts. So these drills have proofs of 40 kB,
checks that cost nothing, and a batch every 14 s. Each is three batches, on a debug build and a busy machine, before the SDK's and the confirmations' round trips were cut. Parts were left out by temporary switches.

| seal to final, median and worst | first run | second run |
|---|--:|--:|
| Fetched inputs, and a claim for each job | 15.2, 15.9 s | 15.4, 15.9 s |
| Pushed inputs | 14.3, 15.9 s | 13.7, 14.2 s |
| And a delivery that is its claim | 11.1, 12.2 s | 11.0, 11.8 s |
| And notices | 7.2, 8.8 s | 7.4, 7.7 s |

Pushing gains little alone, because the delivery still waits for its claim. With those other cuts too, and a batch every 6 s, one run of four batches took 4.9 s, and 5.8 s at worst.

In `coppice sim`, `one-block.toml` went from 8.2 s to 5.1 s at p99, and `real-time.toml` from 84% of its worst rollup's batches on time to all. `stragglers.toml` has no tight batch: 48.9 s and 5.05% extra work, before and after.

## Attacks

`coppice attack scenarios/real-time.toml`, with the attacker's profit in thousands when it behaves and when it attacks, on three seeds, before offers were raced early:

| | seed 42 | seed 1 | seed 2 |
|---|--:|--:|--:|
| `dropping-notices` | 442, 297 | 369, 297 | 382, 291 |
| `forging-on-notice` | 442, -9,852 | 369, -8,823 | 382, -12,841 |
| `loafing` | 83, 91 | 62, 68 | 65, 61 |
| `trial-farming` | 217, 210 | 199, 218 | 211, 217 |

The last two fall on both sides of honest work, so they were played again at 0.3.0, on seeds 1 to 60 of `real-time.toml`.
`loafing` makes 8.2% less profit than honest work (standard error 1.4%). **`trial-farming` makes 7.3% more** (0.8%), and is ahead on 54 of the 60. That is open: `farming_trials_does_not_pay_in_short_windows` is expected to fail.

## Wrong guesses

- Dropping a notice was to be a miss by itself, since its offer lapses. That stopped being so when unanswered offers began to be raced early: a rival then won before the lapse.
  The droppers kept 7.9% of the offers, and the mean batch took 5.5 s in place of 4.7 s. An unanswered offer that had a notice is now a miss however it ends.
- A notice was void as soon as its child was overdue. But a child most often falls due while its valid proof is on its way through the log, when the merge has begun. Now only a proof that was held back voids it.
- A delivery was to claim a lapsed offer too. But a lapse pauses the machine, and a paused machine gets no lease. The daemon's ordinary claim lifts that pause, so the branch was deleted.
- Trials get no notices, since a head start would hide the time that they measure. One trial makes its batch about 0.6 s later. In a fleet's first batch that came on top of cold connections, so that batch has none.
- The history checker took three harmless things for violations: a machine that hears of its sibling's win, a claim that follows its own winning delivery, and a false notice of a job that does not exist.

## The whole files, as drills

Each drill had 20 cores, while the outside check ran on 12 others. Provers slept, eight to a process.

| run | median | p99 |
|---|--:|--:|
| `one-block.toml`, before the next row | 6.3 s | 6.8 s |
| The same on release 0.1.0 | 14.8 s | 15.1 s |
| `one-block.toml` again | 6.1 s | 7.3 s |
| `real-time.toml`, the rollup `block`. All 343 batches were on time | 7.6 s | 9.7 s |

The checked proof came 0.1 s after finality. [Over real TCP](real-tcp.md) a block takes longer.

## The round trips of one level, at release 0.4.0

| round trips | the later child | its merge |
|--:|---|---|
| 0 | Its gateway sends it to every member | |
| 0.5 | Each member syncs and checks it | The merge's gateway sends the notice, with both children |
| 1 | A majority's verdicts go to the leader | The prover checks both children, and starts |
| | | The prover delivers. Its gateway holds the proof |
| 3 | Every member has applied it, and the merge is offered | The gateway sends the proof to every member: this is 0 for the next level |

So a level takes 3 round trips, or 1.5 and its proving if that is longer.
