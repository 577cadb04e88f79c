# SIGHUP ended a node or a daemon that was starting

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A SIGHUP in the first second killed the process. As a container's first process, it also lost a SIGTERM of that second.

**Cause.** The handlers were set after the key had been unlocked.

**Fix.** SIGHUP is ignored from the start. The stop signals still have their default meaning until then, so that they end a prompt for the password. [A container's first process](first-process.md) needed more.

**Test.** `a_request_to_reload_ends_no_daemon_that_is_unlocking_its_key` holds a node and a daemon at their password files, which are pipes.
