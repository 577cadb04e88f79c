# After a power cut, sound members waited for a dead newcomer

**How it showed.** All three members came back on sound disks, and served nobody. They waited for a newcomer that was
still learning, and whose machine stayed off.

**Cause.** The gate waited for every learner. It could not simply skip them: a newcomer may be the only node that holds
the entry which makes it a voter, and may be campaigning with a vote that somebody has forgotten.

**Fix.** A newcomer's seat in the membership says that it is *learning*. The leader commits a membership without that mark
before it writes the joint one, and the gate waits for the newcomer only from then on. A survey sees every committed
membership, so a newcomer that it skips cannot have campaigned before the survey.

**Cost.** One more entry for each change that adds a member. The mark is a new part of the log's format, and an answer to a
probe has a new field. A newcomer that dies after it is next to vote is still awaited.

**Test.** `a_cold_start_does_not_wait_for_a_newcomer_that_is_still_learning`. The model loses an entry if learners are
skipped with no mark: `without_the_mark_a_newcomer_that_alone_holds_its_promotion_counts_a_forgotten_vote`.
