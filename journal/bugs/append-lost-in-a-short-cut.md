# A cut of 0.75 s paused writes for 3 s

**Who found it.** A test of the gap in writes, after [our own fix for slow disks](elections-on-slow-disks.md).

**How it showed.** A leader that was cut off for 0.75 s kept the lead, and acknowledged nothing for 3 s. It was seen only on simulated networks, which lose calls without a sign.

**Cause.** An append's answer waits for a sync, so it has 3 s. A lost one held up all that followed it for that long. The quick failover used to hide that.

**Fix.** Such an append is treated as a heartbeat already was. After 600 ms it is sent once more, when a probe has been answered. The first call stays open, so a slow sync still counts.

**Options.** A shorter timeout would fail every append at syncs of 1.5 s. The real transport gets no second copy: TCP sends lost bytes again by itself, and a copy would queue behind them.

**Cost.** On a transport that loses calls, a follower whose syncs take over 600 ms gets each append twice.

**Test.** `writes_go_on_soon_after_the_leader_was_isolated_for_three_quarters_of_a_second`.
