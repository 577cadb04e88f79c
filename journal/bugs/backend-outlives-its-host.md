# A backend that was starting outlived a clean stop

**How it showed.** A backend hung while it opened its device. Four clean stops of the daemon left four such processes.

**Cause.** A dropped supervisor killed only a process that had greeted. Before that it set a flag for its thread, and an exit waits for no thread.

**Fix.** `process/group.rs` lists every living process group, and the program kills them all as it exits. Joining the supervisor's thread in
`Drop` would not do: a cancelled proof's thread can hold the backend, and the exit does not wait for that thread either.

**After a SIGKILL of the host** a backend still lived until it noticed the end of its input, and held its memory against the next run's. Our own records listed that as a limit.
Linux's parent-death signal needs unsafe code, follows the thread that spawned, and reaches only a wrapper script. A watchdog in each group would leave a zombie at each restart where the host is a container's first process.
So each host has one watchdog, a shell that reads the list of groups from a pipe and kills them when the pipe closes.

**Cost.** One idle shell for each host that runs a backend. A kill in the instant between a backend's start and that write still leaves it, as does a kill of the watchdog too.

**Test.** `a_backend_that_is_still_starting_ends_with_its_node_or_daemon`, `a_backend_that_reads_nothing_ends_with_all_its_processes_when_its_host_is_killed`.
