# On slow disks a lost leader was not replaced

**Found by** two independent models, testing consensus and testing under stress, on real processes.

**How it showed.** With syncs of 700 ms on five nodes, a kill of the leader or a pause of 0.5 s left no node answering for over a minute. With 1.5 s on one
follower of three, half of the kills did. Terms climbed all the while.

**Cause.** An election took four syncs in a row, and Raft does nothing else during any of them: the candidate's vote, the voter's, and then each
one's note that the candidate has won. The timers were fixed: 1 s for a vote's answer, and a truce of 300 ms that began before the sync. So each candidate
was overtaken. A fence of the boot gate waited for a new sync at every repeat, under 1 s too. And since the quick failover, a stall of 0.3 s set all this off.

**Fix.**
- No pre-vote succeeds at a node while Raft waits for its disk, and the truce runs from the end of that wait (`consensus/src/raft/election.rs`).
  This needs no estimate: if a candidate lacks only slow voters, every rival's majority includes one of them.
- A vote's answer counts whenever it comes. Nothing waits for that call, so it has 30 s.
- That a candidate has won is written, but not waited for (`raft/log.rs`). It is no promise, and any later sync includes it.
- After an election that fails the truce doubles, up to 2.4 s, and each node waits a random time more before it stands.
- A repeated fence is answered at once if its vote is on disk. `Attest` already was, so both keep their 1 s.
- A leader that is merely silent gets Raft's 0.9 to 1.2 s again. Only one that refuses a ping is replaced sooner (`peers/failover.rs`).

**Wrong guesses.**
- That doubling alone would do. With `old_disks`, a voter votes only once in a campaign, and all truces ended together. Two candidates then set out
  within one sync of each other, and split the votes 14 times in 60 s. The random wait ended that.
- That the gate's calls should wait for as long as the peer answers pings. A round waits for every member, so one hung disk would have slowed each start. Not built.
- That the random wait was enough. In seed 9000096, five of six nodes with `old_disks` split their votes in four terms running, and the longer truces kept them idle for 8 s.
  Each later candidate had already granted the first one's pre-vote. So after a failed election a node now gives way to such a rival, for 300 ms and once in a term.

**Measured,** on the simulated clock, from the fault to the next acknowledged write. Each is the worst of 30 tries, over which disks are slow, kills and freezes.

| nodes, round trip | syncs of 700 ms, before | after | syncs of 1.5 s, after |
|---|--:|--:|--:|
| 3, 2 ms | 9.5 s | 3.9 s | 7.1 s |
| 3, 150 ms | | 4.6 s | 7.9 s |
| 5, 2 ms | | 4.7 s | 8.6 s |
| 5, 150 ms | | 5.3 s | 9.2 s |

Before, the first row wrote nothing in 120 s with syncs of 1.1 s. With 1.5 s on all five, the worst of 100 reboots took 14 s for one node, 10 s for all,
and 50 s for four of five with `old_disks = 1`.

**Cost.** A frozen leader, or one whose machine has died, cannot be told from a stalled one. The worst of 20 tries on the simulated clock:

| round trip | a kill or a freeze, before | a kill, now | a freeze, now |
|---|--:|--:|--:|
| 2 ms | 0.34 s | 0.13 s | 1.17 s |
| 30 ms | 0.47 s | 0.24 s | 1.18 s |
| 150 ms | 1.12 s | 0.68 s | 1.77 s |

A cut of 0.75 s used to cost one failover. Where it loses appends, as the simulated network does, it then [cost their timeout of 3 s](append-lost-in-a-short-cut.md).

After several failed elections in a row, the next may begin up to 4.5 s later, and up to 12.5 s on the slowest disks.

**Test.** `a_lost_leader_is_replaced_whichever_disks_are_slow`, `rebooted_nodes_pass_their_gates_though_every_disk_is_slow`,
`a_leader_that_is_isolated_for_three_quarters_of_a_second_keeps_the_lead`, `stalls_slow_disks_and_returning_nodes_cause_no_election`
