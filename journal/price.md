# The price follows the load

## The problem

The price was a rule, and only an amendment moved it. A farm with a floor of 1,200 against a price of 1,000 just idled, however scarce provers were.

## The decision

Each proof system has a posted price, worked out once a minute by one pure function in `market/src/price.rs`:

```text
load  = work of the jobs won / capacity of the willing machines    (means over 15 minutes)
floor = the least price that half of the working stake accepts
price = max(rules.price x load / 0.6, floor), kept between 1 and price_ceiling times rules.price
```

The ceiling is 5/3, which is what a full fleet gives. It is 1 on a network that began under an earlier release, until that is amended.

The rule was chosen in a fluid model of a day at 60% load. Only the first was then built.

| | this rule | a price that compounds, as in EIP-1559, up to 4x |
|---|---|---|
| Half of the fleet leaves | 1.20x; short for 1 min | 1.29x; 17 min |
| Every floor rises to 1.3x | no prover for 1 min | 498 min |
| One name floods without limit | 1.67x | 4x |
| A third's best of 92 plans | gains at most 1% | gains 504% |
| A third sends work that costs it nothing | gains 66% | gains 407% |

A band that floats on the median floor ratcheted to 4x. Auctions were left out, since they cost a batch time.

## What the model did not say

| question | chosen | rejected, and why |
|---|---|---|
| When is capacity counted? | At each reading, from the scheduler's running total | At the posting: a machine could leave for just that second |
| What is stored? | The sums and the floor. The price is a function of those and the rules | The price: after an amendment it would be stale for a minute |
| A floor above the ceiling? | Its stake is left out | Clamping it: operators would pay the most for machines that still do not work |
| A farm with several floors? | Its lowest, for all its stake | Splitting stake among machines, whose names are free |
| A network's first minutes? | The fleet counts as idle before | A mean over one minute: the first burst would reach the ceiling |
| How does the audit know a batch's price? | It searches the band for the price that gives the batch's fee. No reward falls as the price rises, so that fixes each reward | A new field in a frozen record |
| The SDK's default `max_fee`? | None, as before. The ceiling is the cap, and no rise refuses a funded batch | A quote's `highest_fee`: it adds a read to each batch, and guards only against amendments, which give notice |

An operator that cannot pay for the largest batch is cleared ahead of time only if its balance and its cap cover `highest_fee`. Otherwise each batch takes its own look, so a refusal still leaves no signature.

A command costs one addition for a win, and one for each system at a reading. Every machine is read once a minute, and again when the highest price of any job changes. That was not timed.

## Measured in the simulator

123 provers, and three rollups that load them to 60%. The tests are in `lab/src/sim/tests/prices.rs`.

| case | result |
|---|---|
| A flood of twice the fleet under one name, for 45 min | the price reaches 1.52x. No other batch is late or refused |
| The same under 30 names, which start with the others | 1.52x. 297 others are late or refused: new names share equally |
| Half the fleet leaves, and 120 wait with floors from 1.05x to 1.5x | 1.15x at once, which takes the load from 120% to 75.5%. It is first under 75% after 35 min, at 1.20x. **The aim was 30 min** |
| The same with only 60 waiting | 80% after 30 min, at 1.30x. No batch is late |
| A third withholds 10%, 25% or 50% of its machines, for 2 h | its profit falls by 4%, 10% and 25% |
| A third sets a floor of 1.05x, 1.2x or 1.45x | it falls by 37%, 62% and 94% |
| A third adds 200 slots and free work for them, all paid to itself | **it gains 29% in the first hour,** before handling fees, and the price is then 1.30x. At the ceiling that would be 133% |

A wrong guess: that the rule brings the load back to 60%. It settles at 0.6 times the price's multiple, so it is under 75% only if enough provers come for 1.25x.

The seeded runs of whole coordinators last a minute, in which no price moves. So 18 seeds with spans or amendments, and the market's fuzzer, also ran on a build that posted an arbitrary price
in the band every 2 s. They found nothing.

## Limits

- False work raises the price, and only the ceiling bounds that.
- False slots lower the load. That can hold the price at its least, which is what it was before.
- A batch keeps its price. If every floor is above that, it waits until its operator abandons it and submits it again.
- The audit holds a batch's price to the band. It cannot recompute the load.
