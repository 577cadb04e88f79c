# A batch in the custody of the new members waited for their next verdicts

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** A change of members completed, a majority had signed for a final proof, and its batch stayed open. Verdicts are renewed after 30 s.

**Cause.** Custody was counted when a verdict came, and not when the quorum changed.

**Fix.** It is counted then too.

**Cost.** None.

**Test.** `a_batch_that_the_new_members_have_in_custody_is_final_as_their_era_begins`.
