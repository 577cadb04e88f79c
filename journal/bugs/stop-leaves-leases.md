# A daemon's stop left leases that it could have given back

**Found by** an independent model, testing daemons on real processes.

**How it showed.** At a second signal, a job whose proof was still on a thin line was not given back, though that was free. And a daemon that was restarted without its lease's backend kept the lease, and said "Stopped with no lease open". Both were slashed.

**Cause.** The interruption looked only at jobs that were being proved. A job of an unknown system was dropped in silence, and the last words counted only bonds of leases that were over.

**Fix.** An interruption gives back every lease in progress for which that is free. So does a daemon that lacks the system. The last words count open leases too.

**Cost.** A proof that would have arrived in the last moment can lose its reward.

**Tests.** `an_interrupted_daemon_gives_back_a_job_whose_proof_is_still_on_its_way` and `a_lease_of_a_dropped_system_is_given_back_if_that_is_free_and_else_named_at_the_stop`.
