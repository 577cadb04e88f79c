# Two daemons of one host swapped their names at a restart

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** One ran a backend and one the stand-in. Both were killed and started in the other order. The lease went to the daemon that could not prove it, and was slashed.
A daemon that restarted on a frozen home was slashed too.

**Cause.** Both had noted their names in one home, so the first to start took the one with a lease. And it wrote that note before it took up any lease.

**Fix.** A name with a lease in a proof system that the daemon does not run is left alone. That did not do for daemons whose systems overlap, as another model showed. So a note also lists its daemon's systems, and counts only for a daemon with the same. One with no note still takes a name of whose leases it can save some, since it may only have dropped a backend. Notes are written on a thread of their own.

**Test.** `a_crashed_daemon_s_name_is_not_taken_by_one_that_lacks_its_proof_system`, and `crates/cli/tests/binary/names.rs` for the overlap, the dropped backend and the frozen home. A pipe stands in for the frozen note, so no test freezes the home's other files.

**Then an added backend voided the note,** as an independent model read in the code. The daemon chose as if it had no note, and so could take another's name and leave its own leases.
Now a note counts if the daemon runs all that it lists, and the one that lists most comes first. The test is `a_daemon_that_is_given_another_backend_keeps_its_name`.
If two daemons of one home are down, and one is given the other's only backend, their notes still fit it equally.
