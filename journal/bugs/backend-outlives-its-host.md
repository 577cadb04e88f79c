# A backend that was starting outlived a clean stop

**How it showed.** A backend hung while it opened its device. Four clean stops of the daemon left four such processes.

**Cause.** A dropped supervisor killed only a process that had greeted. Before that it set a flag for its thread, and an exit waits for no thread.

**Fix.** `process/group.rs` lists every living process group, and the program kills them all as it exits. Joining the supervisor's thread in
`Drop` would not do: a cancelled proof's thread can hold the backend, and the exit does not wait for that thread either.

**Limit.** After a SIGKILL of the host, a backend ends only when it notices the end of its input. A systemd unit removes it.

**Test.** `a_backend_that_is_still_starting_ends_with_its_node_or_daemon`
