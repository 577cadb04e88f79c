# A restore that lost a change of members slashed honest provers

**Found by** an independent model, testing the runbook's procedures in random order. It saw one slash.

**How it showed.** A backup had two open leases, which their daemon then won. The members changed, and every node was restored. Both leases were slashed, after a rollback and after a restore that kept the anchors.

**Cause.** A daemon that has seen the lost change rightly takes no answer from the restored network, until its owner accepts the rollback. The leases ran out meanwhile.
The slash rule took the lack of a receipt for a denial. That holds only while a minority has lost data.

**Fix.** No lease is slashed for a time of which a majority is known to have lost data. A node also knows that if it serves with a log that lacks its anchor's era.
Whole machines that are restored know nothing, so the rollback itself excuses every open lease.

**Tried first.** Any losses of a majority during the lease. Seed 50000013 then let a staller off after three nodes had lost their disks in turn. The losses must now overlap.

**Cost.** A staller whose lease is in the backup keeps its bond. After a rollback, the jobs in hand are proved again.

**Tests.** `a_staller_is_slashed_though_a_majority_has_lost_its_data_in_turn`, `nobody_is_slashed_for_a_time_of_which_a_majority_has_lost_its_data`, `a_rollback_excuses_the_leases_of_its_backup_and_no_other_change_does`, `a_lease_in_the_backup_is_not_slashed_after_a_restore_that_kept_only_the_anchors`
