# A daemon that was stopped just after a restart left its lease

**How we knew.** An independent model, testing the clients, killed a daemon under a lease, started it, and sent SIGTERM at once. It said "no lease open", exited with 0, and lost 3,000.

**Cause.** An empty book counted as drained, though no coordinator had yet listed the leases. A signal a moment earlier, during the start, ended the process likewise.

**Fix.** A session ends only after its welcome. If none comes within 20 s of the signal, it fails and says so. A signal during the start leaves that 5 s to finish, and then drains.

**Cost.** A daemon that has never reached the network takes up to 20 s to stop. A second signal ends that.

**Test.** `a_daemon_that_is_stopped_as_it_restarts_finishes_its_lease_or_says_that_it_could_not`.
