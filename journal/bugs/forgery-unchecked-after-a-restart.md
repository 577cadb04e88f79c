# After a restart, junk from a revoked key saved a staller's bond

**How it showed.** On real processes. A hot key left junk with one coordinator and was revoked, and all restarted. The lease was excused minutes later.

**Cause.** A memo does not say what came of the check. A node checked a recalled proof only by sending it round again, which the revocation forbade.
So it named the junk, and never took that back.

**Fix.** A node checks by itself every proof that it holds and has no opinion of (`vetting/leftovers.rs`). After a start it does so, for up to 2 s,
before it tells its peers what it holds.

If that check was slower, the peers that started meanwhile were [in doubt](withheld-proof-in-doubt.md) for good. So a doubt now says who its *witness* is: the
coordinator that had the request. Once the witness has cleared the expiry, it has named the request or found it void, and only a name that stands
still matters. A witness that has lost the request hears of it from the doubts, and logs one with itself as the witness. That one stays.

A memo could also outlast its bytes. They were swept `verdict_lifetime` after the check, or a short disk never stored them. After a reboot the holder then named the junk again.
So junk that has a memo now gets a *refutation*: a stamp of 32 bytes, which stays until the lease ends. Its bytes are not swept before that is synced. And a short disk stores a proof
whose check is not quick, if that leaves what the open batches need and half of a small margin.

**The limit.** A disk is finite, and proofs can come faster than they are checked. So some proof finds no space, wherever the line is drawn. To lend it what the open batches have reserved would
only move that line, and let junk stop those batches. Take two runs. In each, A gets such a proof, syncs its memo and restarts before the check, and B reboots.

1. The proof is valid. B had it too, and is back on an old disk. The prover has stopped.
2. It is junk, and only A had it. The prover says no more.

Only a digest is left, which does not show validity. A majority had the proof in the first run, so the second cannot be slashed. Without the memo both would be slashed.
A holder that has the bytes, and goes down for good before anybody has checked them, leaves the others [with as little](withheld-proof-in-doubt.md).

**Since then.** A holder that found the junk out, and went down before the expiry, left the others' doubts standing. [Receipts](../receipts.md) replaced doubts and refutations,
and a withdrawal in the log closes that case: `junk_that_its_holder_has_found_out_saves_no_bond_though_that_then_goes_down`.

**Cost.** A node that starts may take 2 s longer to vouch for a proof of an expired lease. The format of a doubt. Junk may take a short disk's unreserved space for `verdict_lifetime`,
and a forgery that comes meanwhile may then [cost only its bond](forgery-on-short-disks.md). Two refutations take 192 bytes of a job's 3 KiB for memos.

**Test.** `a_revoked_key_s_forgery_that_one_node_has_saves_no_bond_though_all_restart`, `junk_saves_no_bond_though_all_reboot_and_its_check_is_slow`,
`a_doubt_is_lifted_once_its_witness_has_spoken_unless_that_has_lost_the_request_too`, `junk_that_its_holder_has_swept_away_saves_no_bond_though_that_reboots_again`,
`junk_that_a_short_disk_could_not_keep_saves_no_bond_though_all_reboot`, `junk_that_was_checked_and_never_stored_saves_no_bond_though_all_reboot`.
The limit is shown by `junk_that_was_neither_checked_nor_stored_saves_no_bond_though_all_reboot`, which is expected to fail.
