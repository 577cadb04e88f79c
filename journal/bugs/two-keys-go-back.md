# Two keys that moved together and went back together lost acknowledged writes

**How it showed.** In the gate's model, with five members. Two keys started on spare machines, and each told its incarnation
to the other and to two more. Both went back, and with the fifth node they served from old disks.

**Cause.** A start counted any majority of the others, also one that was itself just starting on a new machine. So neither
old machine knew of the other's move. This was first taken for a limit, since the three see just what three restarted
processes would. That is true, but the state need never arise.

**Fix.** `is_announced`: a majority of the others will do only if they are witnesses. Otherwise it takes every voter, or as many
as `old_disks` asks for. Of the keys that go back, one had finished telling first. A witness of that one is in every majority,
and was then on the machine that it is on now, or has merged since.

**Cost.** The gate has just needed the same nodes, for a barrier or a survey. They must now stay for two more round trips.

**Test.** `two_keys_that_leave_together_and_go_back_together_lose_nothing`, and in the model
`two_keys_that_leave_together_cannot_go_back_beside_a_node_that_missed_both`.
