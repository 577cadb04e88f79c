# A daemon exited during the notice period of its backend

**Found by** an independent model, testing clients during amendments.

**How it showed.** `prover run` and `prover init` exited with 2 if they were given a backend whose `rules add` was agreed, and not yet in force.

**Cause.** A daemon's proof systems were fixed at its start, and it knew only of those in force.

**Fix.** Its executor can take up a system while it works. The daemon starts each awaited backend once the network has it, under the identity that is then in force, and announces it.
A system whose amendment was cancelled stays awaited. Only a name that no amendment ever had is bad input.

**Wrong guess.** [The first fix](clients-that-missed-an-amendment.md) drained the daemon and began again. All such daemons stopped at once, and one whose other system was cancelled exited.

**Cost.** A waiting daemon asks a majority every five seconds. A wrong path to the backend shows only when the period ends, or in `prover init`.

**Test.** `a_daemon_takes_up_a_proof_system_beside_its_work_though_another_is_cancelled`
