# Attacking the market's money and records

**The problem.** The race policy was tuned against provers that misbehave at random. Nobody had
played one that misbehaves for profit. All figures are from the simulator, so a busy machine does
not touch them: `coppice attack scenarios/stragglers.toml --duration 15m`, money in millions.
"Before" is aa0e55b, seeds 1 to 3; "after" is 56f0070, seeds 1 and 2. `docs/economics.md` has today's.

**A command, not scenario keys.** A scenario gives each prover habits of its own, and every key must
work in a drill. These attacks need one owner who sees all the offers, and a second run in which it
behaves. `coppice attack` adds both to any scenario. The price is that they run only in the simulator.

## What worked against the market

| attack | before | cause | change | after |
|---|---|---|---|---|
| `dust` | others' mean batch 236 s, for fees of 0.3 | turns were counted in work, and a 1 ms job is all round trips | count slot time; bill at least 200 ms | 72 s, like any flood, for 77 |
| `throwaways-claiming` | a newcomer was never paid; 57 s | the lowest ticket got the trial, so a high one waited for ever | first trials in order of joining; race a trial at 60% of its due time while newcomers mostly fail | paid in 101 s; 52 s |
| `false-alarms` | 10% extra work, and 27% in `heavy` | silence was free and always believed | after a false alarm, ignore that prover's silence for 32 proofs | 5.5% |
| `slow-claims` | 20.9 against 19.2 honestly | the mean claim delay took any sample | cap a sample near the mean | 31.0 against 30.9 |
| `slow-proofs` | 21.0 against 19.2 | the reserve, below | below | 25.7 against 30.9 |
| `cherry-picking` | 19.8 against 19.2 | the same | below | 22.3 against 30.9 |

Lowering the score for a false alarm would have been simpler, but one coordinator can invent a
silence, and must not be able to hurt a prover.

## It paid to be slower

I expected the premium on contested jobs to be the weak point, through self-rescue. That only broke
even (19.0 against 19.2). The real fault showed when the fleet of `stragglers.toml` was split into
groups by speed. Profit for each prover, in thousands over 24 minutes, on one seed:

| rank by speed | 1–10 | 21–30 | 46–60 | 61–80 | 111–160 | 401–600 |
|---|--:|--:|--:|--:|--:|--:|
| premium for contested jobs | 416 | 255 | 130 | 141 | 512 | 315 |
| no premium | 213 | 113 | 57 | 91 | 509 | 294 |
| premium for later offers only | 308 | 169 | 115 | 99 | 498 | 304 |
| premium for the reserve | 397 | 368 | 138 | 139 | 471 | 308 |
| and one leaf in 12 for it | 532 | 325 | 339 | 308 | 503 | 285 |
| and one leaf in 8 | 524 | 482 | 371 | 417 | 521 | 268 |
| **and a premium of a half** | 753 | 694 | 546 | 531 | 536 | 287 |

The back of the reserve was too good for leaves and never the best for a race, so it earned a
quarter of what slower provers did. Any trick that spoilt a record slightly was a promotion. No
premium alone mends that, since an idle prover wins nothing to add it to. Giving the reserve one leaf
in eight cost no stretch (1.197 against 1.199, means of ten seeds).

With a premium of a quarter, `loafing` aimed at the worst rank still gained 4% in `stragglers` and
10% in `calm`. A third, a smaller reserve, or more leaves for it each left 3 to 12% in `calm`. A half
closed it. Operators pay for that: premiums add 9% to fees in `stragglers`, where they added 4%, and
26% with a fourth rollup, where they added 3%. The price is the network's to set, but only the premium
decides whether speed pays.

## Wrong guesses

- *My first loafer was too fast.* It gave up the very top rank, lost more than half its profit, and
  seemed to clear the market. An attack must be aimed at the worst spot.
- *Dust is round trips.* Charging work plus the network's overhead left the others at 151 s, and
  keeping tiny jobs out of provers' paces at 146 s. Most of the slot time was stalls: 3% of leases
  held a slot for ten seconds. Measuring how long slots are really held fixed it.
- *Throwaways delay batches by inflating the miss rate.* Leaving them out of it gave 55.1 s for 55.4.
- *Rotate the reserve by time since the last offer.* The idle ranks do get offers: twins that are
  cancelled. Time since the last leaf worked, and drawing lots works as well with no state.
- *Sleepers can launder their records*, since a record keeps only the level of its latest miss. They
  can, and stay chosen a little longer, but pay more bonds for it and buy no more delay.

## Left open

Many names for one rollup: sharing by operator fails because accounts are free, and weighting by
past fees rewards the flood. Neither was built. [Standing](bugs/flood-under-many-names.md) came later. The 2% that declining races gains in a fleet with no
stalls would need pay for lost races, and work that was never delivered cannot be checked.

## Measured again for 0.2.0

The tables of `docs/economics.md` were played again at `79ee08fe`, and they differ little from those of `90e40f5`. No attack pays, or makes another rollup late.
The longest batch under `hoarding` rose from 62.5 s to 67.0 s. `scale.toml` was not played again: at `90e40f5` its honest groups made 625 and 1,908, and a newcomer was paid after 6 s.
