# While disks were short, a power cut makes the coordinators forget a proof that they are checking (open)

**How it showed.** Found by reading, and then shown by the test. All three had a valid proof in time, and lost power a second later. Its prover was slashed.

**Cause.** A node that has no space for a forgery stores a proof only after its check. The [memo](bug-restart-forgets-a-proof.md) waits with it.

**Fix.** None yet. Syncing the memo as the check begins (`Examiner::examine_one`) makes the test pass. But forgeries then get memos too, some 400 bytes each
with no regard to what is reserved, and `forgeries_get_no_space_that_open_batches_need` fails. So that was taken out. Each open lease needs space reserved for its memos first.

A full disk takes no memo at all, and that node has failed. While only a minority has, one holder has the memo, and its name saves the bond.
A majority of full disks that then restarts can still forget a proof. That is outside the fault model.

**Cost.** None.

**Test.** `a_proof_that_is_being_checked_on_short_disks_is_remembered_through_a_power_cut`, which is expected to fail.
`a_minority_s_full_disks_and_a_power_cut_of_all_cost_no_bond`
