# After a power cut during a change, the members wait for an entry that only a learner holds

**How it showed.** Wide seed 9006051. A network grew from one member to two, and shrank back. Both machines rebooted just after the leaver had lost
its vote. The member stayed at "catching up" for ever.

**Cause.** The boot gate's floor must be a log that somebody can campaign with, so it leaves out learners. Two kinds slipped in.

- A roster with the voters of an earlier era may be old, so the gate also asks the present era's members. It counted them as voters for the floor too.
  But such a roster can be new, if a change returns to earlier members, and then one of them is a leaver.
- A newcomer counted as a voter by the newest roster, even if its own log lacked its promotion. This was found by reading, and the model confirmed it.

**Fix.** A log counts if its node is a voter both by the newest roster's own entry and by its own (`Floor::of_survey`). The model calls that function, and finds no loss.

**A third way,** also found by reading. Only a deposed leader holds the joint membership, and only the newcomer holds the next leader's first entry. The
deposed leader's log is then the floor, and the newcomer refuses it the vote that it needs. So a leader now sends a learner none of its own entries before
the first is committed (`raft/network.rs`). That is only a delay, which the model allows anyway. To wait for the leader's own sync would not do, since it may lose its disk.

**Cost.** After an election, learners wait for the first commit.

**Test.** `a_cold_start_does_not_wait_for_an_entry_that_only_a_leaver_holds`,
`an_entry_that_only_a_newcomer_without_its_promotion_holds_is_not_in_the_floor`,
`a_cold_start_elects_somebody_though_a_newcomer_was_the_first_to_hear_from_the_last_leader`, and with many seeds `a_change_of_members_ends_whoever_starts_again_during_it`
