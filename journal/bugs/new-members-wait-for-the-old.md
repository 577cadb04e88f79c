# Just after a change of members, a majority of the new ones cannot start without the old

**How it showed.** In seed 9001007 of the simulation. A change was reported complete, and processes restarted before any had renewed its
anchor. A majority of the new members was up, and nobody served. The simulation's check was then relaxed to excuse that.

**Cause.** A node starts only when a majority of its anchor's members confirms it, and an anchor was renewed a moment after the change.

**Fix.** An anchor also holds the change under way, from when its newcomers are [promoted](learner-s-false-anchor.md). A majority of the
members to come can confirm such an anchor. A member saves it before it says that the change may be completed, so every majority of the
new members has one that knows. The check is as it first was.

**Cost.** The anchor is saved twice for each change. A change stays joint while most of the new members cannot save theirs.

**Test.** `the_new_members_start_without_the_old_though_no_anchor_shows_the_change_complete`
