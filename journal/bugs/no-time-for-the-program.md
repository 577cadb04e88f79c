# A daemon on a new disk had no time to fetch its rollup's program

**Found by** reading our own records, which called it a limit.

**How it showed.** A program took 40 s to fetch. The daemon was restarted on an empty disk just after its claim, and the lease expired.

**Cause.** A claim's extra time counted only the inputs, in the daemon and in the market's bound.

**Fix.** Both count the leaf's program too. The daemon goes by its largest download of a program, or by the slowest line if it found them all on its disk.

**Cost.** A rule of the market. A staller on a program's leaf can put off its slash by a second for each 8 kB of the program. The job is offered again as early as before.

**Test.** `a_daemon_on_a_new_disk_has_the_time_to_fetch_its_program_again`.
