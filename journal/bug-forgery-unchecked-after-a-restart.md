# After a restart, junk from a revoked key saved a staller's bond

**How it showed.** On real processes. A hot key left junk with one coordinator and was revoked, and all restarted. The lease was excused minutes later.

**Cause.** A memo does not say what came of the check. A node checked a recalled proof only by sending it round again, which the revocation forbade.
So it named the junk, and never took that back.

**Fix.** A node checks by itself every proof that it holds and has no opinion of (`vetting/leftovers.rs`). After a start it does so, for up to 2 s,
before it tells its peers what it holds.

If that check was slower, the peers that started meanwhile were [in doubt](bug-withheld-proof-in-doubt.md) for good. So a doubt now says who its *witness* is: the
coordinator that had the request. Once the witness has cleared the expiry, it has named the request or found it void, and only a name that stands
still matters. A witness that has lost the request hears of it from the doubts, and logs one with itself as the witness. That one stays.

**What is left.** If the disk was too short for the bytes, and the holder restarts before the check, nobody can tell junk from a valid proof
that a majority had. It is the same if the holder goes down for good while the others doubt.

**Still open.** The holder may find the junk out, sweep it away `verdict_lifetime` later, and reboot again before the expiry. If the others doubt, the bond is then saved:
the memo is still on the disk, the bytes are not, and so the holder names the request. That could be fixed by keeping a forgery's bytes, or a note of the finding, until the lease ends.
`junk_that_its_holder_has_swept_away_saves_no_bond_though_that_reboots_again` shows it, and is expected to fail.

**Cost.** A node that starts may take 2 s longer to vouch for a proof of an expired lease. The format of a doubt.

**Test.** `a_revoked_key_s_forgery_that_one_node_has_saves_no_bond_though_all_restart`, `junk_saves_no_bond_though_all_reboot_and_its_check_is_slow`,
`a_doubt_is_lifted_once_its_witness_has_spoken_unless_that_has_lost_the_request_too`.
The limit is shown by `junk_that_a_short_disk_could_not_keep_saves_no_bond_though_all_reboot`, which is expected to fail.
