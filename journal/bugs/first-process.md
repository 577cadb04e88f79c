# A container's first process lost a SIGTERM, and left zombies

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A node or daemon that got SIGTERM while it unlocked its key went on running. Each killed backend's children stayed as zombies.

**Cause.** Linux gives process 1 no signal for which it does not listen, and makes it the parent of every orphan.

**Fix.** As process 1, `coppice` runs the command as its child, passes SIGTERM and SIGINT on, and reaps (`cli/first_process.rs`). That covers every command, and the earlier releases that a node executes.

**Rejected.** `tini` in our image leaves out everybody's own image. To reap in the working process would take the exit statuses that its own threads wait for.

**Cost.** One more process in a container. A SIGSTOP to its first process no longer pauses the work, and a signal to all its processes counts twice.

**Test.** `binary/first_process.rs`.
