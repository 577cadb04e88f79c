# What each attack on the market costs and buys

The full tables behind [the manual's conclusions](../docs/economics.md#does-cheating-pay), for provers of one slot. [An earlier entry](economics.md) has the attacks that worked at first, and what was changed.

## The attacks

```
coppice attack scenarios/stragglers.toml --duration 10m --seed 1
```

This adds each attacker to the scenario, and plays it twice in the simulator: behaving, and attacking
from a fifth of the way in. It takes any scenario, and `--only` picks attacks. Each is a short file
in [`crates/lab/src/attack/schemes`](../crates/lab/src/attack/schemes). The figures are means over seeds 1 to 3, and *longest* is over all three.
They are of commit `79ee08fe`, in virtual time: provers only wait out their proving.

Unless its row says otherwise, the attacker runs 100 provers, all faster than the fleet's 600, and
sees every offer made to anyone. Money is in millions over the 8 minutes of the attack, and profit
assumes that proving costs half of what it pays. **With no attacker, the mean batch takes 48.7 s,
the longest 51.4 s, and extra work is 5.3%.** On none of the three seeds did any attack with figures below make another rollup late or break a promise.
That is no proof: see [what is still open](../docs/economics.md#what-is-still-open).

| attack | what it does | profit if honest | profit attacking | slashed | mean batch | longest | extra work |
|---|---|--:|--:|--:|--:|--:|--:|
| `throwaways-claiming` | 400 new names a minute; each abandons its trial | 60.8 | −22.1 | 22.1 | 49.4 s | 53.0 s | 5.2% |
| `throwaways-declining` | the same, but they never claim | 60.8 | 0.0 | 0.0 | 49.3 s | 52.6 s | 5.0% |
| `hoarding` | 4 farms of 200 slots claim and prove nothing | 75.0 | −8.6 | 8.7 | 50.0 s | 67.0 s | 5.2% |
| `declining` | lets every offer lapse | 24.2 | 0.1 | 0.0 | 48.7 s | 51.1 s | 5.3% |
| `cherry-picking` | takes first offers, declines races | 24.2 | 4.8 | 0.0 | 47.9 s | 50.7 s | 5.1% |
| `sleepers` | perfect, except from level 6 up | 24.2 | −4.1 | 9.8 | 48.9 s | 56.1 s | 5.0% |
| `laundering` | sleepers that try to wash their records | 24.2 | −3.0 | 9.3 | 49.0 s | 55.8 s | 5.1% |
| `fake-progress` | heartbeats but no work, on one lease in five | 24.2 | −3.5 | 10.9 | 48.9 s | 54.2 s | 5.6% |
| `last-instant` | valid proofs at 95% of the time to expiry | 24.2 | −1.0 | 0.0 | 49.5 s | 52.7 s | 5.4% |
| `every-copy` | from level 4 up, withholds until an outsider would win | 24.2 | 15.4 | 0.0 | 52.4 s | 61.8 s | 5.5% |
| `self-rescue` | stalls, in the hope that an accomplice is the rescuer | 24.2 | 21.6 | 0.0 | 43.6 s | 46.2 s | 5.0% |
| `false-alarms` | goes silent, and delivers anyway | 24.2 | 23.9 | 0.0 | 40.5 s | 42.5 s | 4.9% |
| `absconding` | unbonds as it claims, forges just before expiry | 23.7 | −99.9 | 99.7 | 48.8 s | 50.3 s | 5.3% |
| `slow-claims` | claims late, to make the network look slow | 24.2 | 23.0 | 0.0 | 40.5 s | 42.8 s | 4.0% |
| `slow-proofs` | one proof in three runs long, to loosen due times | 24.2 | 19.9 | 0.0 | 47.3 s | 50.3 s | 5.7% |
| `loafing` | 20 provers run 6% slower, to be given fewer races | 4.5 | 4.4 | 0.0 | 48.2 s | 50.0 s | 5.2% |
| `declining-near-root` | lets offers from level 7 up lapse | 24.2 | 7.9 | 0.0 | 48.0 s | 51.6 s | 4.8% |
| `early-reports` | claims those, and gives them back while that is free | 24.2 | 4.5 | 0.0 | 47.9 s | 51.2 s | 5.1% |
| `out-of-time` | stalls on one job in four, and pleads lack of time just before expiry | 24.2 | −6.5 | 10.0 | 50.7 s | 55.9 s | 5.5% |
| `slow-winner` | the same, and an accomplice wins the job slowly, to save the bond | 24.2 | 1.3 | 4.3 | 49.5 s | 52.7 s | 5.4% |
| `hard-jobs` | the same, on leaves of its own rollup that take six times their declared work | 9.7 | −6.9 | 8.2 | 44.4 s | 50.6 s | 16.9% |
| `longest-leases` | 594 provers plead at once near the root, so that leases grow, and then stall | 82.3 | 53.2 | 0.0 | 41.9 s | 47.2 s | 3.2% |

`withheld-root` holds each finished root for four minutes past its expiry, and then makes good. It keeps its bonds, and earns a quarter less than honest work.

Machine names cost no stake, so six more attacks use them.

| attack | what it does | compare with |
|---|---|---|
| `renaming-stallers`, `renaming-decliners`, `renaming-sleepers` | take a new machine name after each miss | `fake-progress`, `declining`, `sleepers` |
| `stock-of-names` | sleepers whose next 1,000 names were announced before their first miss | `sleepers` |
| `name-flood` | 4 minimum stakes keep 1,000 new names each waiting for trials, and let every offer lapse | the newcomers' wait with no attacker |
| `trial-farming` | slow provers prove honestly, and take a new name after each job to be owed a trial | the same provers under one name |

Attackers that are rollups add load even when they behave, so here each cell reads *behaving →
attacking*, and the times are the other rollups'.

| attack | what it does | fees paid | mean batch, s | longest, s | extra work, % |
|---|---|--:|--:|--:|--:|
| `short-window` | declares a window of 1.2 critical paths | 59.7 → 61.4 | 55.0 → 55.0 | 71.1 → 64.6 | 3.3 → 3.8 |
| `understating` | its jobs take three times what it pays for | 59.7 → 21.6 | 55.0 → 53.8 | 71.1 → 61.9 | 3.3 → 3.8 |
| `dust` | 600 batches of 1 ms jobs in a minute (honest: two ordinary batches) | 7.5 → 85.6 | 48.9 → 57.4 | 62.0 → 63.1 | 5.2 → 1.9 |
| `many-rollups` | 60 batches under 30 names (honest: under one) | 221.8 → 222.9 | 61.0 → 353.4 | 68.3 → 444.7 | 1.9 → 2.8 |
| `long-job-flood` | one window's work for the whole fleet at once, in leaves of 0.3 windows | 59.7 → 387.3 | 55.0 → 63.5 | 71.1 → 88.5 | 3.3 → 6.3 |
| `overlong-job-flood` | the same, in leaves of 1.5 windows | 59.7 → 376.1 | 55.0 → 58.7 | 71.1 → 63.7 | 3.3 → 4.9 |
| `borrowing-flood` | the same, in ordinary leaves. All three have a window 5% shorter than everybody's | 59.7 → 369.8 | 55.0 → 62.5 | 71.1 → 80.6 | 3.3 → 2.0 |
| `huge-leaves` | puts each batch's work into 16 leaves, to get them all raced | 59.7 → 61.9 | 55.0 → 52.6 | 71.1 → 60.5 | 3.3 → 6.4 |

- The most delay that provers buy is 4 s on the mean batch, and 16 s on the longest.
  The rest mostly take away the speed that they would have brought.
- The last-instant prover is never slashed, and its share of the offers falls from 40% to 0.4%.
- The absconders lose 99 or all 100 of their stakes, although their leases outlast the unbonding delay. The test asks for all 100, on seed 2.
- A slow accomplice saves about half of a staller's bonds, and none of its record: its share of the offers falls from 40% to 1%.
- A window that is too short to keep borrows nothing, and its own batches are 3% faster. Understated work is 9% slower.
- **A flood can take most of the others' slack,** at full price. Under 30 names, it brings their mean batch
  from about a minute to about six, and the longest to 445 s of its 600. That time is lent: with windows of 2, 3 and 5 minutes, on seed 1, none was late either.

Nine more aim at lending, at uneven work, and at the premium that pays back lost races.

| attack | what it does |
|---|---|
| `tiny-job-flood` | `borrowing-flood` in leaves a tenth of the usual size |
| `steady-overload` | sends more than the fleet can prove, with a window of one critical path |
| `idle-room` | three rollups send one batch of 1 ms jobs every 10 minutes, with a window of 1 s, so that the others leave room |
| `overstating`, `overstating-names` | its jobs take a tenth of their declared work, so that machines look fast: gradually, or under 600 names |
| `declining-long-leaves`, `declining-short-leaves` | lets those offers lapse; play it on `uneven-leaves.toml` |
| `free-riding`, `careful-free-riding` | claims races and does no work: every race, or those that it would lose anyway |
| `dropping-notices`, `forging-on-notice` | in [tight batches](../docs/real-time.md), lets each noticed merge lapse, or answers it with a forgery that is its own claim. Play them on `real-time.toml` |

The tests hold that the provers among these gain nothing, and that the rollups make nobody else late. `overstating` and
`overstating-names` get nobody slashed.

## Honest provers and newcomers

`coppice attack FILE --only` plays a scenario with no attacker. Two fifths of the way in, five
newcomers join at the minimum stake, and five more that are half as fast as the fleet. Waits are
the longest of the five, on seed 1. *Never* means that some of the five had not been paid by the end,
as happens while faster machines are idle. While throwaway identities flood the trials, a newcomer in `stragglers` waits 102 s.

| scenario | honest groups' profit | first reward | at half speed |
|---|--:|--:|--:|
| `calm` | 257 | 5 s | never |
| `stragglers` | 223 | 11 s | never |
| `heavy` | 2,190 | 13 s | never |
| `sabotage` | 152 | 5 s | never |
| `storm` | 112 | 8 s | 32 s |
| `bare-majority` | 123 | 4 s | never |
| `overload` | 155, 7 and 356 | 12 s | 22 s |
| `real-bytes` | 613 | 5 s | never |

## Understated work

With `understating`, the rollup saves two thirds of its fees and muddles provers' records. Jobs that are far harder than their neighbours look like stalls until one copy is done,
so each is started about three times before it is left to one long lease: `hard-jobs` adds about 12 points of extra work, and no late batch.
From 40% of the window on, deadlines come first and such a job is raced like any other. Honest provers lose no stake by it, but that work is unpaid.

## Attacks by servers, at release 0.4.0

Means over seeds 1 to 3 of `coppice attack scenarios/servers.toml --duration 10m`. Profit is in millions, if proving costs half of what it pays. None made a batch late.

| attack | what it does | profit if honest | profit attacking | extra work |
|---|---|--:|--:|--:|
| `inflated-slots` | announces twice its slots | 21.8 | 7.8 | 7.2% |
| `posing-as-servers` | has one slot, and announces eight | 22.4 | −7.7 | 23.0% |
| `posing-as-small` | announces each slot as a machine | 21.8 | 22.3 | 3.7% |
| `hoarding-spans` | claims every span, and proves only single jobs | 21.8 | −17.1 | 8.1% |
| `withheld-subtree` | holds one finished subtree in ten past its expiry, and makes good | 21.8 | 16.2 | 3.8% |
| `withheld-crown` | the same with every crown | 21.8 | 2.9 | 7.2% |
| `only-subtrees` | declines all else | 21.8 | 3.1 | 4.6% |
| `only-singles` | declines every span | 21.8 | 0.7 | 4.9% |
| `trial-farming` | slow servers take a new name after each job, to be owed a trial | 1.6 | 0.4 | 5.8% |

`posing-as-small` gains 2% on these seeds, and 6% over six, since no slot of a single job idles during merges. That is still open.

With no attacker, in eight scenarios on seed 1, a newcomer as fast as the fleet had its first reward within 13 s. `calm.toml` has 3.2 trials a second.
