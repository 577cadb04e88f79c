# A node or a daemon crashed when its log could not be written

**How it showed.** With standard error on a full disk, or on a pipe whose reader had gone, both panicked at their first line of log.

**Cause.** The logging library reports a failed write with `eprintln!`, which panics when it fails too.

**Fix.** That report is turned off. A drill's lines of progress ignore a failed write as well, and so does the line
with which a daemon starts.

**Cost.** Lines that cannot be written are lost in silence.

**Test.** `a_node_and_a_daemon_go_on_though_their_logs_cannot_be_written`
