# Blocks that stay whole, and start early

**The problem.** At full size, blocks of 64 leaves with a window of 10 s [took 9.9 s in calm and 15 s in the outage](late-at-full-size.md). Their limit is 6.7 s.
Some of that is the wait of their bytes between workers. This entry is about the rest.

## Standby

| rule | before | now |
|---|---|---|
| Who else may take it | a rollup that is short of time, and any batch without spans | only a narrow rollup |
| Its size, for each leaf | 1 slot, or 2 if single jobs had no room for a stall | 2.4 slots |
| Slots that other rollups still hold | counted | come on top |
| Who takes turns | the best idle servers, of up to 1.1 times the usual pace | idle ones by lot, of up to 1.25 times |
| Who relieves a server | one with eight free slots | one that is wholly idle. In a full fleet one at a time is called early, to finish its leases |
| If a copy wins the first row | the crown has no notice | the copy's machine has it |

Simulated, with `examples/full_size.rs` on seed 45, and with the old rules for all other batches. Each row is one run, of a first version that could take a sixth of the fleet and had the old rule for who takes turns. Calm is the same in all, at 9.7 to 9.9 s.

| a block in the outage | leases that won: median; 90% | its root is proved, s | it is final: median; 90%; 99%, s | `giant` on time, of 80 |
|---|--:|--:|--:|--:|
| Before | 25; 68 | 18.0 | 19.7; 23.8; 28.1 | 32 |
| **That version, with the old rule for copies** | 9; 9 | 13.1 | 15.1; 17.5; 20.0 | 41 |
| And a tight span always goes out whole, whatever its price and its risk | 9; 9 | 12.7 | 14.6; 18.0; 26.7 | 37 |
| And every span gets a copy, even one that seems too late | 9; 9 | 12.7 | 14.2; 16.9; 19.3 | 34 |

So closed standby keeps a block whole, and what is left is the wait of its bytes. The six rules were not measured one by one.

We guessed that the price of shapes would break blocks up too, and built the rule of the third row. It changed nothing that noise does not: with shorter waits and tall rows for the others, 52 of 84 blocks were on time with it, and 58 without. To prefer servers on standby gave 57. Both were dropped, and so was the fourth row's rule.

Slots for copies are now always kept. The old test for them looked at single jobs, and the copies at spans. So a block of 32 leaves had one spare server, and its other copies went out in pairs of leaves.

Room, the reserve and standing were not touched, but that headroom and standby now share [one rule for how long they last](bugs/unproved-batch-kept-servers-idle.md).

At first only a server that was idle by chance could relieve another, and the table's runs had that rule. In a full fleet the same servers then stayed on standby, which the test of turns noticed.

### A turn costs pay

With that first version, `dropping-notices` paid in `real-time.toml`, which two tests noticed. The gang's servers are the fastest, so they had most of the turns, and missed the long jobs. A distrusted server leaves standby, so misses bought them those jobs.
The tests then passed again by chance, once [rows](rows.md) had changed the draws. So we played twelve seeds of their scenario.

| the bound; who takes turns | mean profit: honest; dropping | seeds on which dropping pays |
|---|--:|--:|
| No standby at all | 1.14; 0.90 | 1 |
| About the old rules | 1.00; 0.65 | 0 |
| A sixth; the best, up to 1.1 times the usual pace | 0.80; 0.72 | 4 |
| An eighth; the same | 0.85; 0.68 | 3 |
| A sixth; by lot, up to 1.1 | 0.88; 0.81 | 5 |
| A sixth; by lot, up to 1.25 | 0.98; 0.65 | 2 |
| An eighth; by lot, up to 1.1 | 0.88; 0.63 | 2 |
| An eighth; by lot, up to 1.17 | 0.95; 0.69 | 3 |
| **An eighth; by lot, up to 1.25** | 0.95; 0.67 | 0 |

One seed's figures vary by a fifth, and the choice was made on these same seeds. The bound stays an eighth, which in the target's outage is about 418 slots, for the 384 that its blocks need.
The price is slower servers on standby. Rows get the best of them, and copies the rest. In one simulated outage with tall rows, the three streams' medians were 12.1 s, against 12.3 to 12.7 s with the limit of 1.1.
**So the blocks are still late there,** while their bytes wait as they did.

## Leaves that start as their witnesses arrive

**This is not built.** Here is the way from the seal to a row's start as the code runs, with the hops of one run on separate machines, before the changes above. Times are medians and 90%, in seconds.

| step | round trips | waits for | calm | outage |
|---|--:|---|--:|--:|
| A witness goes to a gateway's worker | 0.5 | the operator's other witnesses | 0.42; 0.91 | 0.58; 1.38 |
| It is pushed to each other member | 0.5 | the machines' other bytes | 0.25; 0.68 | 0.52; 1.31 |
| A majority's verdicts are in, counted from the push's start | 1 | the slowest witness of its group of 16 MB, at the slowest member that is needed, and a sync | 0.42; 1.10 | 1.31; 2.66 |
| The leader appends them, and each member looks ahead | 0.5 | | | |
| The row's inputs go to its prover | 0.5 | all eight witnesses, which then leave together | | |
| **The slowest row has begun, since the seal** | 2.5 | | **2.1; 2.7** | **3.9; 5.9** |

A prover needs only the first two steps and the last. So a start on arrival would save one round trip, the wait for the rest of a group, and most of a row's download.
By the medians that is about 0.3 s in calm and 0.9 s in the outage, and the download besides. That is arithmetic, and no measurement. The waits for bytes are larger, and would stay.

What it takes, by our reading:

1. **The scheduler names each row's server as it accepts the batch.** `Batch::notices` can hold that, and placement already honours it. But a notice reserves nothing, and another block's copies take the best idle servers at just that moment. So those servers need an `Opening` of their own, for a short time, and only for a rollup that has earned standby.
2. **A gateway pushes each leaf's inputs as it stores the witness,** in `vote_on_upload`, with the row's notice. A line must then remember which leaves it has pushed, and not which rows, so that the offer brings the rest.
3. **Daemons need no change.** They take a row's inputs in any order, and claim only on the offer, which still follows the vetting. But they wait only 2.5 s for 8 MB before they suspend pushes, and 4 s for the offer. The outage would exceed both.
4. **A lease that had a notice teaches no pace.** A server on standby would then seldom be measured.

To offer the rows before their witnesses are stored would reserve the slots without a new state. But a daemon would then bond its stake on bytes that no majority has, and an operator could spoil records by holding them back.
