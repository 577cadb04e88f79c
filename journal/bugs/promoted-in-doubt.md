# A newcomer became a member before it could answer clients

**How it showed.** In wide seeds of the simulation, a network of one grew to two while the newcomer was not ready. Its disk was
lost in that moment, and the network never served again.

**Cause.** Since [a node in doubt says that it is not ready](ready-while-in-doubt.md), a newcomer that has taken a snapshot counts as failed
for a few seconds more. But it told the market that it could vote as soon as it was in service.

**Fix.** A newcomer says so only once it is ready. Present members do not wait, or a liar could prevent its own removal.

**Cost.** A change of members takes longer if the newcomer needs a snapshot, by the time that [its confirmation](diverged-replica-serves.md) takes.

**Test.** `a_newcomer_gets_no_vote_while_its_snapshot_is_in_doubt`
