# After restarts of most coordinators, a late proof at a lagging one saved its bond

**How it showed.** On real processes, three of five coordinators restarted during a lease. Its proof was sent after the expiry, to a coordinator
that had stalled, and which named it. The lease was excused after 228 s. Nobody had the proof in time and nobody was down.

**Cause.** There were two. A coordinator that had restarted at any time during a lease could deny nothing. And the stalled one dated the proof by its
stale copy of the lease clock.

**Fix.** The market no longer counts boots. A node is in doubt [only about what a peer held](slash-on-a-forgetful-word.md) when it started,
and only if its disk may have lost something. Memos are numbered, and the watermark lists those that matter. So a process that restarts and finds them
all is in no doubt. After a reboot an old disk looks like any other, and [a doubt may remain](withheld-proof-in-doubt.md).

A node that catches up dates anew what came meanwhile, and takes back a name that it gave too soon (`replica/hindsight.rs`). It cannot go by its own clock,
since the lease clock stands still in an outage and then leaps. So it counts the others' readings, which are an interval apart. That gives a time which
the lease clock had surely reached, and so makes no punctual proof late. A proof that is late by less than about three intervals may still be named.

**Cost.** The formats of a memo and of the watermark, which is now also updated for each memo.

**Test.** `a_late_proof_with_one_receipt_costs_its_bond_though_most_have_restarted`, `a_proof_that_one_node_has_saves_no_bond_though_all_have_restarted_before`,
`a_process_that_restarts_can_deny_a_proof_unless_its_disk_has_lost_a_memo`,
`a_node_that_has_stalled_does_not_vouch_for_a_late_proof`, `neither_a_stall_nor_an_outage_makes_a_punctual_proof_late`
