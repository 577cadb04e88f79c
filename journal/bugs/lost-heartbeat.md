# One lost heartbeat could cost an election

**How it showed.** `stalls_slow_disks_and_returning_nodes_cause_no_election` began to fail after a change to the boot gate, which only dealt its
random draws anew. Our first guess was that change, or the slow disks. On 40 other seeds, at least 17 had an election, about 200 ms after the leader's stall of 750 ms.

**Cause.** openraft keeps one heartbeat in flight to each follower, and ours waits a second for its answer. A follower campaigns after 0.9 to 1.2 s of silence.
So one lost heartbeat was a race, which the test's one seed happened to win.

| option | against |
|---|---|
| A shorter timeout | A slow link or a busy follower would count as silent |
| Send heartbeats regardless | [A leader that cannot hear](deaf-leader.md) would hold off its replacement for longer |
| **After 600 ms, probe every 50 ms, and send the heartbeat again once a probe is answered** | Up to eight more small messages when a follower dies |

Only the last was built. A probe delays no election. None of the 40 seeds now has an election, and the tests of failover times are unchanged.
