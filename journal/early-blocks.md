# Blocks that stay whole, and start early

**The problem.** At full size, blocks of 64 leaves with a window of 10 s [took 9.9 s in calm and 15 s in the outage](late-at-full-size.md). Their limit is 6.7 s.
Some of that is the wait of their bytes between workers. This entry is about the rest.

## Standby

| rule | before | now |
|---|---|---|
| Who else may take it | a rollup that is short of time, and any batch without spans | only a narrow rollup |
| Its size, for each leaf | 1 slot, or 2 if single jobs had no room for a stall | 2.4 slots |
| Slots that other rollups still hold | counted | come on top |
| Its bound | an eighth of the fleet | a sixth |
| Who relieves a server | one with eight free slots | one that is wholly idle. In a full fleet one at a time is called early, to finish its leases |
| If a copy wins the first row | the crown has no notice | the copy's machine has it |

Simulated, with `examples/full_size.rs` on seed 45, and with the old rules for all other batches. Each row is one run. Calm is the same in all, at 9.7 to 9.9 s.

| a block in the outage | leases that won: median; 90% | its root is proved, s | it is final: median; 90%; 99%, s | `giant` on time, of 80 |
|---|--:|--:|--:|--:|
| Before | 25; 68 | 18.0 | 19.7; 23.8; 28.1 | 32 |
| **The table above, but with the old rule for copies** | 9; 9 | 13.1 | 15.1; 17.5; 20.0 | 41 |
| And a tight span always goes out whole, whatever its price and its risk | 9; 9 | 12.7 | 14.6; 18.0; 26.7 | 37 |
| And every span gets a copy, even one that seems too late | 9; 9 | 12.7 | 14.2; 16.9; 19.3 | 34 |

So closed standby keeps a block whole, and what is left is the wait of its bytes. The six rules were not measured one by one.

We guessed that the price of shapes would break blocks up too, and built the rule of the third row. It changed nothing that noise does not: with shorter waits and tall rows for the others, 52 of 84 blocks were on time with it, and 58 without. To prefer servers on standby gave 57. Both were dropped, and so was the fourth row's rule.

Slots for copies are now always kept. The old test for them looked at single jobs, and the copies at spans. So a block of 32 leaves had one spare server, and its other copies went out in pairs of leaves.

Room, the reserve and standing were not touched, but that headroom and standby now share [one rule for how long they last](bugs/unproved-batch-kept-servers-idle.md).

At first only a server that was idle by chance could relieve another, and the table's runs had that rule. In a full fleet the same servers then stayed on standby, which the test of turns noticed.
