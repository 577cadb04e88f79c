# Output that nobody read froze its writer

**How it showed.** Two followers' log pipes were full, and the leader died. Both froze at the first line of the election, `/healthz` included.

**Cause.** Each line was written by the thread that logged it. `coppice dev` and the daemon also printed events that way, and a
backend shared its host's standard error, so it blocked and was killed for a missed deadline.

| option | why not |
|---|---|
| `O_NONBLOCK` on the stream | The flag is shared with the shell and with other writers, and lines are torn |
| `tracing-appender` | It bounds lines and not bytes, and a panic cannot wait for it to drain |
| A queue for every command | `coppice ledger list \| less` must lose nothing |
| **A queue of 4 MiB and a thread for each stream, in long-running commands** | |

Only the last was built.

**Fix.** `cli/streams.rs`. The log, events, errors and panics go through it, and an exit waits 4 s at most for each stream. A backend's
standard error is a pipe of its own, which its host reads into the log.

**Cost.** A SIGKILL loses the lines that are still queued. A backend's progress bar is no longer drawn on the terminal.

**Tests.** `a_node_a_daemon_and_their_backends_work_and_stop_though_nobody_reads_their_output`, `dev_goes_on_and_stops_though_nobody_reads_its_output`
