# A leaver that stalled for three seconds barred growth to five

**Found by** an independent model, testing [the rule on informed members](absent-member-and-restores.md) on real processes.

**How it showed.** One of three was replaced while it ran, and stalled as the change became joint. The next growth was refused with `bad_members`. 2 runs of 2.

**Cause.** The change completed without its endorsement, so it counted as uninformed for good. The wait for a leaver ended after 3 s of silence.

**Fix.** That wait outlasts 8 s of silence.

**Cost.** A member that dies just before its removal delays that by up to 8 s. One that stalls for longer still counts as down.

**Test.** `a_leaver_that_stalls_as_its_replacement_goes_joint_bars_no_growth`
