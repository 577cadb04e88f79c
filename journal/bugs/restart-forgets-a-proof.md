# Coordinators that restarted forgot a proof, and its prover was slashed

**How it showed.** Found by reading, and then shown by the test. All three had a proof half a second before its expiry, and lost power.

**Cause.** When a request came was known only in memory. After a restart a node said that it had nothing for that lease.

**Fix.** A node syncs a *memo* beside each punctual proof or give-back: the signed request, and when it came (`receipts/journal.rs`). After a
restart it reads its memos back, and sends those requests again, before it clears any further expiry or calls any proof late. A memo is a blob, so it shares
its proof's sync and is swept like any other. It is stamped with the node's key, since clients choose the bytes of other blobs.

A disk may also come back old or empty. So a coordinator that has rebooted [does not deny](slash-on-a-forgetful-word.md) what another had by then.

**What is left.** A request that a crash caught before its sync was never received, as far as anybody can know.

**Cost.** About 400 bytes are written for each proof, and kept until it is logged. A proof that a minority had in time is
[in doubt](withheld-proof-in-doubt.md) after restarts, where it used to be slashed.

**Test.** `a_proof_that_all_had_in_time_is_paid_though_all_lose_power_at_the_expiry`, `a_coordinator_that_has_restarted_does_not_deny_what_others_had`,
`a_proof_that_is_sent_again_to_a_node_that_is_starting_is_not_called_late`
