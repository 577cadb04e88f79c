# Three tests of whole clusters failed on a slow disk

**How it showed.** One run of `.ci/run` failed `a_node_left_alone_fails_its_reads_and_ends_its_streams`, `batches_finish_while_the_leader_and_a_follower_are_dead` and `restarted_processes_serve_while_a_minority_is_dead`. Their messages were not kept.
In that run, a test of one coordinator that restarts took over a minute.

**What was tried,** on the same commit. The delays came from a library that made each `fsync` sleep.

| condition | result |
|---|---|
| The three tests, 16 times at once; all 72 tests on 8 cores | All pass |
| Stalls of the disk of 2 to 12 s; syncs of up to 300 ms | All pass |
| 32 tests on one core | No cluster ever serves. The first test then fails after two minutes, and it had failed within one |
| Syncs of 0.4 s | All pass, and the two tests of restarts take up to four minutes |
| Syncs of 1.7 s and 2.1 s | The second test fails: no batch is accepted within two minutes. At 2.1 s the third fails alike |
| Syncs of 1.8 s | The first test fails, twice of two times: its call for a stream gets `unavailable` |

**Cause,** which is inferred from that. A node syncs about forty times a second, and 32 tests ran over a hundred nodes on one disk. Where that disk is slow, a sync waits behind the others for seconds.
The leader then comes and goes. The first test assumed that a node which had served still did. The other two need every one of three survivors.

**Fix.** The tests of one process run at most 36 founders at once. The first test waits for its stream. Their limits, loads and assertions are the same.

**Rejected.** Keeping the nodes' files in memory would end the syncs, but a node treats such a volume differently at a restart.
