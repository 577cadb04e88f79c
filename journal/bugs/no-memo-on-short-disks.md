# While disks were short, a power cut made the coordinators forget a proof that they were checking

**How it showed.** Found by reading, and then shown by the test. All three had a valid proof in time, and lost power a second later. Its prover was slashed.

**Cause.** A node that has no space for a forgery stores a proof only after its check. The [memo](restart-forgets-a-proof.md) waited with it,
since nothing was reserved for memos.

**Fix.** Each job reserves 3 KiB for memos, and no lease's memos take more. On a short disk the memo is synced while the check runs. It waits 10 ms
first, so that a forgery which is found out at once still takes nothing. The further leases of a job that is raced draw on the margin, as their proofs do.

A full disk takes no memo at all, and that node has failed. While only a minority has, one holder has the memo, and its name saves the bond.

**Cost.** A batch reserves 3 KiB more for each job. Only about six requests of a lease get a memo, where an honest prover signs two or three.
A proof whose bytes [could not be stored](forgery-unchecked-after-a-restart.md) is paid only if it is sent again.

**Test.** `a_proof_that_is_being_checked_on_short_disks_is_remembered_through_a_power_cut`,
`forgeries_that_are_being_checked_take_only_what_their_job_has_reserved_for_memos`, `a_minority_s_full_disks_and_a_power_cut_of_all_cost_no_bond`
