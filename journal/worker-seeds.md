# Workers in the seeded simulation

## The problem

No seed had a remote worker. The whole-node tests of [the data plane](../docs/data-plane.md) stage their faults by hand.

## The options

| option | outcome |
|---|---|
| Attach a `LocalWorker` inside the coordinator's process, as the whole-node tests do | Not built. Such a worker freezes and dies with its coordinator, and has no link and no port. |
| Give each worker a simulated process, with the real link, transfers and public port | Chosen. Only TLS is left out. |

Seeds from 50,000,000 have proofs of 10 kB, and one to three workers for each coordinator. A worker shares the network faults of its coordinator.
A power cut, pause, wipe or hung disk of a worker makes its coordinator count as failed, until that coordinator says that it is whole.
Only a wipe excuses a missing copy. A drained worker's disk is thrown away, and that excuses nothing.

## The results

The first 20 seeds pass, in 363 s of CPU time in a debug build. Their workers had 16 power cuts, 32 pauses, 40 wipes, 20 hung disks, 64 drains and 38 additions.

Seven bugs were planted in one build, and switched on one at a time.

| invariant | planted bug | first caught by |
|---|---|---|
| 2 | `verdict-before-worker-syncs` | seed 50000000 |
| 6 | `sweep-omits-placed` | seed 50000001 |
| 6 | `drain-ends-early` | seed 50000001 |
| 7 | `lost-worker-not-repaired` | seed 50000001 |
| 7 | `repairing` shows only at the next survey | not caught |
| 10 | A remote worker abstains on a forgery | not caught |
| 10 | A forgery is not copied from its worker before the verdict | not caught |

The last three were stopped after about two minutes of CPU time each, which is a third of the 20 seeds. They are not in `testing/mutants`.
No seed makes a worker's disk short, and no check watches the last call. So the other invariants have planted bugs that staged tests catch. The seeds were not tried on them.
[Later checks](planted-bugs.md#forty-bugs-in-one-build) let the seeds catch a bug for each invariant.

| invariant | planted bug | caught by |
|---|---|---|
| 1 | `workers-vote-apart` | `a_minority_is_not_enough_however_often_it_signs` |
| 5 | `no-last-call` | `holders_offer_an_undecided_proof_to_every_member_before_its_expiry` |
| 8 | `space-for-a-share` | `each_coordinator_reserves_space_for_all_the_proofs_of_an_open_batch`, written for it |
| 9 | `worker-told-unconfirmed` | `a_worker_gets_no_receipt_that_a_majority_has_not_confirmed`, written for it |
| 10 | `remote-worker-spares-forgery` | `a_forgery_outlives_every_worker` |

## What went wrong

- At first the workers' disks had no size, and each reported half of `u64::MAX` as free. Their sum [overflowed](bugs/absurd-worker-space.md) in `replica/reservations.rs`. They now have 1 TiB each.
- Digests could not show that older seeds play as before. Without this change, two runs of seed 9000000 already had different digests, and so had two of 80000000.
  The printed traces of 30000000 and 80000000 were the same before and after it. The lab's provers [did not seed their order ids](bugs/seeds-did-not-replay.md).
