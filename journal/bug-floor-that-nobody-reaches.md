# After a power cut during a change, the members wait for an entry that only a learner holds

**How it showed.** Wide seed 9006051. A network grew from one member to two, and shrank back. Both machines rebooted just after the leaver had lost
its vote. The member stayed at "catching up" for ever.

**Cause.** The boot gate's floor must be a log that somebody can campaign with, so it leaves out learners. Two kinds slipped in.

- A roster with the voters of an earlier era may be old, so the gate also asks the present era's members. It counted them as voters for the floor too.
  But such a roster can be new, if a change returns to earlier members, and then one of them is a leaver.
- A newcomer counted as a voter by the newest roster, even if its own log lacked its promotion. This was found by reading, and the model confirmed it.

**Fix.** A log counts if its node is a voter both by the newest roster's own entry and by its own (`Floor::of_survey`). The model calls that function, and finds no loss.

**Cost.** None.

**Test.** `a_cold_start_does_not_wait_for_an_entry_that_only_a_leaver_holds`,
`an_entry_that_only_a_newcomer_without_its_promotion_holds_is_not_in_the_floor`, and with many seeds `a_change_of_members_ends_whoever_starts_again_during_it`
