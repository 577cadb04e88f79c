# A daemon that was restarted during an outage gave up, and lost its bond

**How it showed.** `coppice prover run` started while no majority answered, and exited with 5 after 30 s. When the network was back,
the lease of its earlier run expired and was slashed.

**Cause.** Its first two reads, of the genesis file and of its own leases, had only a command's patience.

**Fix.** They wait as every later call does, and log "still trying" each time that the patience runs out.

That wait did not listen for signals, so the first process of a container ignored SIGTERM. Now a signal ends it, with status 0
(`a_daemon_that_waits_at_its_start_heeds_a_signal`).

**Cost.** A daemon with a wrong URL no longer exits. Its log says which URL fails.

**Test.** `a_daemon_that_starts_during_an_outage_waits_for_its_end`
