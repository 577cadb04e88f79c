# A backend's crash went unnoticed while its helper lived

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A backend with a pool of processes was killed during a job. The daemon waited until the lease ran out, and lost its bond.

**Cause.** Only the end of the pipes showed a death, and the backend's children had inherited them.

**Fix.** The thread for deadlines also asks the kernel whether the program has failed or been killed, without reaping it. A program that exits with 0 may be a launcher, so its pipes still decide.

**Test.** `a_crash_is_noticed_though_a_helper_of_the_program_keeps_its_pipes_open`.
