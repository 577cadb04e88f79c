# Proof systems declare their costs

## The problem

The market read the stand-in's settings for sizes in five places, and knew nothing of any other proof system.
By the default rules, for a Plonky2 batch of 511 jobs:

| | before | true | now |
|---|--:|--:|--:|
| billed for each proof | 1 KiB, and no check | 129 or 135 kB, and 6 or 11 ms | 132 kB, and 8.5 ms |
| reserved on each disk | 2.15 GB | 67 MB | 74 MB |
| deposit | 20,440,000 | | 38,986 |
| burnt for proofs and checks | 4,990 | | 1,338,232 |
| longest forgery that is kept for good | 4 MiB | | 156 kB |

These follow from the formulas. Plonky2's sizes and times are in [its README](../backends/plonky2/README.md).

## Options

| | for | against |
|---|---|---|
| Constants in the genesis file | nothing to agree on | the genesis is frozen, and costs may follow a rollup's settings |
| The operator states them | no new record | it would state 1 KiB |
| In each batch's finding | a majority already signs that | quotes would guess, and batches would find no majority while the coordinators' backends are half upgraded |
| Register first, then count votes in the market | no call between peers | a rollup with no prices is a new state for every read |
| **Votes in the order's record** | one atomic step, and a refusal costs nothing | one more call between peers |

Only the last was built. The gateway asks every member, and the market counts the votes. "Declares nothing" needs a majority too,
or one gateway could leave the votes out and give a friend the old price. Any majority decides, so a gateway with an odd backend
can still register a rollup. The stand-in needs no votes, since the market can read its settings.

## Decisions

- `declare` is a new method with a default, and the request for it is a new field of `validate`. So a backend of 0.1.0 compiles and answers
  as before, and a new backend still answers `done` to a host of 0.1.0.
- A backend that declares nothing keeps its old terms exactly. Commit 21b98197 assumed 256 KiB and 20 ms for it, which would change the fees of running rollups.
- `check_price` stays a price for hashes, because genesis files state it. A microsecond counts as 16.
- Pacing still goes by measured rates, since only those know the hardware. The declared cost scales one rollup's checks against the
  mean, and stands in for the rate until the first check. Before, a first batch was offered all at once, whatever its checks cost.
