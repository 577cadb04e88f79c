# The runbook's restore with kept anchors never ended

**Who found it.** An independent model, testing restores on real processes.

**How it showed.** Every data directory was restored from before an addition, and the anchors were kept. After the runbook's first step, which stops the newcomer, no node served. 5 runs of 5.

**Cause.** The runbook was wrong. The anchors name the newcomer, so each boot gate waits for it. That is right, since only the newcomer has what was acknowledged after the backups.
To give that up takes `--trust-disk`. Our tests of this restore passed that flag, and the steps did not name it.

**Fix.** The first step names it. To do without the newcomer unasked would lose writes whenever a member is merely down.

**Test.** `crates/coordinator/tests/simulated/overruled.rs` and the outside case `restores` follow the steps as they now stand.

**What has no fix.** An independent model, testing these steps, found that no node serves if the restored members are no majority of the lost era, as after a growth from one to two. `a_restored_founder_that_is_no_majority_of_its_anchor_serves_on_its_operator_s_word` is expected to fail.
Take a founder that grew to three, has a disk from before that, is started with `--trust-disk`, and hears from nobody:

| run | the others | the founder must |
|---|---|---|
| A | are gone for good | serve |
| B | are about to be started with the same flag, since one has lost its disk. The other has the last copy of later payments | wait |

Its files, its flags and its messages are the same in both. So run A needs another word from the operator, one that gives up the change, and a rollback is that word.
`a_restored_founder_that_is_first_to_trust_its_disk_waits_for_the_last_copy` is run B.
