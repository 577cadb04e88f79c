# A batch became final though its proof could never be read

**Found by** two independent models, one testing the data plane and one the operator's tools.

**How it showed.** A batch was proved, and waited for the one before it. Each coordinator's worker lost its disk, and the batch then became final with no proof. So did a batch that was open
at the runbook's restore from one backup. It could not be abandoned, every node showed `repairing` for good, and no member could be replaced.
After the same restore, a backend's pruned final proof stayed at one copy, since nothing could check a single peer's.

**Cause.** The root's verdicts made a batch final, and vouched for the root alone, on any worker. The final proof was assembled afterwards, and the log never named it.

| option | verdict |
|---|---|
| Hold finality back while a part is reported missing | Not built. A report comes seconds after the loss, and finality need not wait for it |
| Let the verdict on a root cover the final proof | Not built. It would save a commit. But a root that waits its turn needs a second rule, as its verdicts are stale by then, and so does one that 0.2.0 accepted. And a prover with a valid root would get no verdict, for parts that are not its own |
| **A step of its own: custody** | Chosen. When a proved batch's turn comes, each member assembles the final proof, syncs it on its own disk and signs its digest. A majority's live verdicts make the batch final. One rule covers every root, and the prover has been paid before |
| Put that copy straight into the archive | Not built. It would save a write, but an abandoned batch would leave its rows for good. A blob goes by itself when its verdict expires |

**Fix.** `market/commands/custody.rs` and `coordinator/chores/custody.rs`. History keeps the digest, so one peer's copy is enough. A member that cannot get the parts reports the root's inputs as missing,
so the batch is failing after a minute. The stand-in's final proof is now also assembled without its batch's data, from parts that match their digests.

**Cost.** Finality comes one fetch of the parts, one sync and one commit later. A reader who wanted the proof waited for the fetch before, too. The drills of one block were not run again.
The log has up to one more record for each member and batch, and each final proof is written twice. The answer to a root's delivery waits up to 1 s, so that its client still finds the batch final.
The lab's model takes custody at once (`Market::ideal_custody`), so its latencies leave that commit out.

**Tests.** `tests/simulated/custody.rs` and the market's `custody.rs`. The simulation looks at the disks at each finality (`final_is_safe`), and the fuzzer counts the verdicts.
The planted bugs are `final-proof-not-stored` and `final-on-one-copy`.

**Two tests changed.** `a_coordinator_is_repairing_while_a_lost_root_is_in_no_archive` needed a final batch with no proof. Its assertions are now in
`a_batch_that_loses_its_root_while_it_waits_its_turn_is_failing_and_never_final`. `a_resent_proof_travels_again_only_to_those_who_lack_it` resends a leaf, since every member now fetches a root before the answer.
