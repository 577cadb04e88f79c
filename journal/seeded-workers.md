# Workers in the seeded simulation

**Problem.** Proofs and witnesses moved to workers, and the code that places, prunes and repairs them had met few faults.
The simulation's check on copies still looked for every open blob on the coordinators' own disks.

## How it is built

Half of all seeds give each coordinator 0 to 3 remote workers, which run the shipped `Process` over simulated streams.
A quarter of the clients send one copy. Workers get a second series of faults, drawn apart from the coordinators', so
neither series thins out the other. A worker that loses data or lies counts as its coordinator's failure.

| choice | instead of | why |
|---|---|---|
| A liar is an honest process whose link is tampered with | a second implementation of a worker | Five lies take one file, and the port and the link stay the shipped ones. |
| A drained worker's disk is scrapped at once | keeping it | That holds the drain to its word. |
| Copies are counted on the disks, and a blob's middle must not be a hole | asking a store's index | The index may be what is wrong. Only blobs of 42 kB leave a hole when pruned, so three in seven of these seeds have such proofs. |
| A coordinator is whole again when it says so, after 3.5 s in service | when the disks show it | The next loss then tests what it says. |

| what must hold | its check | its planted bug |
|---|---|---|
| A decision takes a majority's matching votes | `redundancy`, and the history checker under false findings | `one-verdict`, `vote-outlives-boot`, `witness-with-one-vote` |
| A vote follows the sync | `redundancy`, for every vote that counts | `vote-without-bytes`, `blob-not-synced` |
| No blob is dropped while it is needed | `redundancy`, for the inputs of every job | `child-pruned-early`, `short-witness-on-a-worker` |
| A holder that lacks a blob says so within 3.5 s, and has it within 30 s | `repair`, `redundancy` | `lost-worker-unnoticed` |
| A merge is offered only over accepted children | `redundancy` | `merge-over-one-child` |
| No honest prover that reaches the coordinators is slashed | `honest_stake` | |

Seeds 1000 to 1039 took 354 CPU-seconds, against 313 before (`opt-level = 1`, a busy machine, and two of the old runs ended early).

## What was found

By reading the code, while deciding what to check:

- **A short witness could be lost with no fault at all.** If its system's checks are costly it went to a remote worker, which is
  not told to keep short blobs. The simulation's checks had all been free, so now some seeds declare one of 1 ms.
- **`GetInputs` gave a proved leaf an empty witness,** and a proved merge an error that says to retry. Both are `pruned` now.
- **Restarting the workers of a majority could slash an honest prover.** See [missing inputs](missing-inputs.md).
- **One silent holder of three held a witness upload for ever,** since the SDK waited for a second answer.
- **A worker served no stranger's read for 5 s after its coordinator died,** while it asked who the reader was.

By seeds:

- **A daemon dropped a lease in its margin** if it changed gateway just after the expiry, since a welcome lists no expired
  lease. *Wrong guesses:* the slow read above, and then the SDK's hedging. Three builds with more logging showed that the call had been dropped.
- **A panel waited ten minutes for a prover that could be offered nothing.** Two workers were killed after their coordinators'
  receipts, and the prover's machine left, so its lease was stuck. A prover whose stuck lease has been overtaken is now not drawn.
  Leaving out every prover with a stuck lease would be simpler, but in an outage of the checkers only liars would be left.
- **A claim waited 8 s for a dead coordinator.** Quick answers to other calls had brought its hedge forward, which the SDK took
  for a late timer, and so for a shortage of CPU. Lateness is now measured against the timer that was set.
- **After an outage of 30 s the SDK took over 4 s to get a proof through,** with a `slash_delay` of 3 s. That was left: its timeouts
  are made for the default of 10 s. A third of the seeds with workers now have the default, and only there must it outlast an outage.

*A check that was too lax:* it first allowed a coordinator 10 s to say that it lacks a lost worker's blobs, because that is
what the code took. A check from outside then lost 11 of 12 proofs by following the runbook: `status --wait` returned during
those seconds. A coordinator now shows `repairing` from the moment that it drops a link until two surveys have counted the loss.

*A planted bug that was withdrawn:* a drain that does not wait for its blobs to move. Sixty seeds missed it, most likely because
repair takes about as long as the 3 s that a drain lasts in any case.

## What is left

- A worker whose disk hangs while its link lives is never dropped, and its coordinator's repair waits for it.
- A prover whose proof was received, lost by a majority and never sent again gets no jobs of that system until its lease is excused.
