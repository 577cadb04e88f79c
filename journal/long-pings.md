# A leader is alive only if long packets pass

**The problem.** The leader's path dropped packets of over 1,400 bytes, as a tunnel with a wrong MTU does. In 4 runs of 6 on five real coordinators, no batch became final for as long as that lasted, and no election came.
Once three nodes said `ready` throughout. Every sign of life was short: heartbeats, the leader's probes and the followers' pings.

**The choice.** Both existing signs can now be long: 10 KiB, which is more than a jumbo frame and fits into TCP's first window. Release 0.3.0 already answers such a ping, so the wire is unchanged.

| what is dropped | who notices | then |
|---|---|---|
| What the leader sends | The leader. Appends to a follower have failed twice, 2 s apart, and it has taken no entries between | The follower gets no heartbeat until it has answered a long ping. If that is a majority, it elects another leader |
| What the leader is sent | Each follower, whose ping in the log's lane is long once in 5 s | It complains, as of any leader that cannot be called, and is not ready. A barred candidate must answer a long ping too |

In three runs on five real coordinators, payments paused for 6.5 to 8.2 s, and the slowest batch took 16 to 18 s in place of 7.

**Cost.** Each follower sends 2 kB a second more. After two failed appends, heartbeats wait for 10 KiB in place of a few bytes.

**Rejected.**

- Every ping long: 40 kB a second for each follower, which is more than a thin line has.
- A long probe after the first failure, or in the log's lane. A full line fails single appends, and its log's lane is the jammed one, so heartbeats would stop just when elections do most harm.
- No heartbeats until the entries themselves pass. A long entry on a thin line takes minutes.
- A follower complains when it gets heartbeats and no entries. An idle log looks the same, and a stuck one has no commit point that moves.

**A wrong guess.** Any answer in the log's lane seemed to show that it was sound. But an empty append passes, and so does the refusal of a short one that has overtaken the lost one.
Seed 170000013 of the simulation then stood still for over 8 s. Only entries that the follower takes count.

**Snapshots were overlooked.** In seed 300000069 a leader of seven had a bare majority, and its path narrowed 1.6 s before the partition healed. One follower missed a long append and was given up.
Two went on taking short ones. The three that returned needed snapshots, so no append to them failed, and they got heartbeats. Nothing was committed, and nobody could be elected.
Now a long ping goes before each snapshot, and a follower that misses it is stuck at once. That costs a snapshot one round trip and 10 KiB. It is sent even so, since the line may only be jammed.
Two other ways were argued. Lost pieces could count as failures, but where the transport notices no silence the second comes after 20 s. Pings could go beside the transfer, but on a thin line they would compete with it.

**Tests.** `crates/consensus/tests/cluster/long_packets.rs`, and the simulation's seeds from 170000000.
