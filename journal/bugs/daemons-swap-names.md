# Two daemons of one host swapped their names at a restart

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** One ran a backend and one the stand-in. Both were killed and started in the other order. The lease went to the daemon that could not prove it, and was slashed.
A daemon that restarted on a frozen home was slashed too.

**Cause.** Both had noted their names in one home, so the first to start took the one with a lease. And it wrote that note before it took up any lease.

**Fix.** A name with a lease in a proof system that the daemon does not run is left alone. Notes are written on a thread of their own.

**Test.** `a_crashed_daemon_s_name_is_not_taken_by_one_that_lacks_its_proof_system`. Only the finder's script shows the frozen home.
