# A sole coordinator that moved straight after its consent stranded its clients

**Found by** an independent model, testing clients that wait during a change of members.

**How it showed.** The operator consented without `--wait`, and restarted the node at its new port. Seven to ten of ten clients went on calling the old one.

**Cause.** Clients can hear of a new place only at an old one. The change waited three seconds for that, but nothing made the node stay.

**Fix.** A mover that is told to stop serves until that notice is over. If the movers are a majority, the command that consents also waits for the change and a second notice, for 20 s at most. A kill may then follow.

**Wrong guess.** The first notice alone saved this release's five clients, and none of 0.2.0, which follows only a complete change.

**Cost.** Up to three seconds for the stop, and about eight for that command.

**Left.** If the only node dies while that command runs, and comes back elsewhere, nobody can tell its clients. Start it at its old place first.

**Tests.** `a_mover_that_is_told_to_stop_serves_until_its_clients_have_had_a_look`, `a_client_follows_a_sole_coordinator_that_is_moved_straight_after_its_consent`
