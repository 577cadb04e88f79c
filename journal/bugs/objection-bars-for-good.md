# One crash barred a machine from a sound batch for good

**Found by** an independent model, testing real proofs.

**How it showed.** A zkVM's child process was killed once. The rollup's only prover objected and idled, and the batch was shown as failing.

**Cause.** Only a proof of the leaf, an abandon or a restart lifted a bar. And one objection was enough for a panel of one.

**Fix.** `Scheduler::object` takes the bar's end, so none can lack one. A machine's failure starts a panel only when it is repeated, as with a give-back.

**Cost.** A false batch costs each prover one more execution every 85 minutes. A lone machine with too little memory tries about eight times in its first two hours, and its batch is failing 20 s later than before.

**Test.** `a_machine_that_failed_a_sound_leaf_once_is_tried_again_and_nothing_is_shown_as_failing` and `every_objector_is_tried_again_and_ever_more_seldom`.
The test of restarts asserted that no retry comes within a window. For lack of memory it now asserts that of the first 15 s.
