# A daemon that was stopped just after a restart left its lease

**How we knew.** An independent model, testing the clients, killed a daemon under a lease, started it, and sent SIGTERM at once. It said "no lease open", exited with 0, and lost 3,000.

**Cause.** An empty book counted as drained, though no coordinator had yet listed the leases. A signal a moment earlier, during the start, ended the process likewise.

**Fix.** A session ends only after its welcome. If none comes within 20 s of the signal, it fails and says so. A signal during the start leaves that 20 s to finish, and then drains.
At first it left 5 s, and then exited with 0. An independent model, testing the fix, paused all coordinators for 7 s and lost the bond.
An unanswered start now exits with 1. At first an empty home was excused, but a container loses its home at each restart.
`a_daemon_that_waits_at_its_start_heeds_a_signal` asserted that 0, and now asserts 1 and the reason.

**Cost.** A daemon that has never reached the network takes up to 20 s to stop. A second signal ends that.

**Test.** `a_daemon_that_is_stopped_as_it_restarts_finishes_its_lease_or_says_that_it_could_not`.
`a_restarted_daemon_finds_its_network_without_its_url_or_says_that_leases_may_be_left`.
