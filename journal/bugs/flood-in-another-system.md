# A flood in one proof system made another's rollup late

**How we knew.** An independent model, testing the market's features in pairs, ran four daemons of four slots with two systems each. A small rollup used a tenth of them, and another flooded the other system with jobs of 60 s.
Of the small rollup's 16 batches, 11 were late, by up to 31 s. With both in one system none took over 3.7 s.

**Cause.** Room, the reserve and the limit on overtime were kept in each system's pool, though a slot holds a job of any. Systems took turns at free slots, but a turn is no use while long jobs hold them all.

**Fix.** A pool with work knows its *neighbours*: the systems with which it shares machines. On those machines its long jobs leave the neighbour's room and reserve, by the rule that a narrow rollup's room already had.
Long jobs of every system count against that room, as they start and end. A neighbour's overtime counts as the pool's own.

| option | why not |
|---|---|
| One set of shares for all systems | Work and capacity have other units in each system, and the fleets differ. It would also change networks of one system |
| Room on the shared machines whatever else the neighbour has | Tried first. Another model found one slot of two idle, and every batch late, beside 16 idle slots of the neighbour's own |
| Keep all that the neighbour uses | A flood of short jobs uses the whole fleet, and would keep it. So the room is at most an equal part for each system |
| Count an ended job until the next refresh, as narrow rooms do | Its own pool sees the slot free at once, and would always take it back |

**Cost.** Some slots stay idle beside a flood, as they do within one system. A pool with work reads the other systems' fleets every 250 ms. A network of one system has no neighbours, and decides as before.
Systems still do not lend to each other, and a quote does not count another system's queue.

**Tests.** `crates/market/tests/market/shared_machines.rs`, `crates/scheduler/tests/overtime.rs`
