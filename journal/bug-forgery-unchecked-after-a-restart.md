# After a restart, junk from a revoked key saved a staller's bond

**How it showed.** On real processes. A hot key left junk with one coordinator and was revoked, and all restarted. The lease was excused minutes later.

**Cause.** A memo does not say what came of the check. A node checked a recalled proof only by sending it round again, which the revocation forbade.
So it named the junk, and never took that back.

**Fix.** A node checks by itself every proof that it holds and has no opinion of (`vetting/leftovers.rs`). After a start it does so, for up to 2 s,
before it tells its peers what it holds.

**What is left.** If that check is slower, or the bytes were never stored because the disk was short, the peers that start meanwhile are
[in doubt](bug-withheld-proof-in-doubt.md), and stay so.

**Cost.** A node that starts may take 2 s longer to vouch for a proof of an expired lease.

**Test.** `a_revoked_key_s_forgery_that_one_node_has_saves_no_bond_though_all_restart`
