# systemd stopped a unit for its backend's memory, and did not wait for the disk

**How it showed.** By reading `systemd.service(5)` and `systemd.exec(5)`. Neither fault was staged under systemd.

**Cause.** `OOMPolicy` defaults to `stop`, which ends a unit when the kernel kills any of its processes. So one proof that exhausts a
checker could stop every coordinator, and for good after five starts. And `StateDirectory` requires only the mounts down to
`/var/lib/coppice`, while the data's disk is mounted below that.

**Fix.** `OOMPolicy=continue` and `RequiresMountsFor`. A backend's `oom_score_adj` is also raised by 500, so that the kernel prefers it to
its host. With 1,000 an idle checker of 10 MB would be killed, again and again, before a process that has nearly all of the memory.
Setting the score between fork and exec needs `unsafe`. So the host sets it for the whole process group, after the start and again after
the greeting, which covers a wrapper that forks at once.

**Tests.** `a_unit_outlives_a_backend_that_runs_out_of_memory` and `the_node_s_unit_waits_for_the_data_directory_that_init_chooses`, which only
read the units, and `the_kernel_kills_a_backend_before_its_host_when_memory_runs_out`, which reads the score.
