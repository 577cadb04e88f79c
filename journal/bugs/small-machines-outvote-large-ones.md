# A sound batch was shown as failing, since most machines were too small for it

**Found by** the survey: seed 610065 with `--conditions`.

**How it showed.** 88 of 110 provers, with 97.5% of the stake, cannot run a rollup's program, and the other 22 are enough for it. Two first batches were shown as failing, and their operators abandoned them.

**Cause.** A panel's 32 seats are sized against liars, who are a minority. But any majority can honestly lack the memory. All 32 draws fall on such provers once in 50 tries here, and a large machine that is busy is outvoted as a silent one.
Each overruled objection also draws a new panel, which hears the standing objections at once, so one batch has many tries.

**Fix.** An objection that does not call the inputs invalid speaks only for its machine. While most reports are such, the panel is a search: it needs 256 reports by head, or all provers, and outvotes no silent member. That lasts for its patience, so a staller has no veto. No state is added.

**Rejected.** To ask every prover makes each draw as dear as the fleet is large. To widen the search as fast as the vote would put 18 of the few large machines on one leaf.

**Cost.** A leaf that is too large for all is shown as failing later: at the end of the patience if a member is silent. Its operator still hears of the first objection at once. Up to 272 provers run it, not 32.

**Left.** The batch was still shown as failing if the large machines were busy or away for the whole patience, or very few, or if the job had no program. [A later rule](../panel-waits-for-its-members.md) closed those.

**Tests.** `a_leaf_is_not_failing_because_most_machines_are_too_small_for_it`, and `no_sound_batch_is_abandoned_because_most_machines_are_too_small_for_it`, whose four batches were all abandoned.
`a_leaf_that_is_too_large_for_all_is_failing_at_once_or_at_its_deadline_if_some_never_take_it` holds the other side.
