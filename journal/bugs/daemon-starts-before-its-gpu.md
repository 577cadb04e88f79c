# A daemon that started before its GPU stayed down

**Found by** an independent model, testing the clients, and by another, testing incidents.

**How it showed.** A server rebooted under a lease, and its driver was ready some seconds after the daemon. That exited with 2, which its unit never restarts, and the lease was slashed.

**Cause.** `prover run` asked the backend for its GPUs once, and called any failure bad input.

**Fix.** It asks again each second, says why in its log and in `/readyz`, and heeds signals meanwhile. Status 2 stays for `gpus` with no backend, and for `prover init`.

**Rejected.** To exit with 1. That leaves the wait to a supervisor, which may give up, or not be there.

**Cost.** A mistyped backend with `--gpus` now waits, as it does without. Leases in the daemon's other proof systems wait for the GPU too.

**Test.** `a_daemon_that_is_told_to_use_gpus_and_finds_none_says_why_and_waits_for_them`. The scripts were `restart_before_the_gpu` and `late_driver_ends_the_prover`.
