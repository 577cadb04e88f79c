# The simulator runs the real market and models the rest

**The problem.** Tuning the race policy takes thousands of runs, and a drill of `stragglers.toml`
takes half an hour. A simulator is only worth having if what it says about a policy is also true of
the real network: within 15% on p99.

**The options.** Only the last was built for this job.

| option | what is real | why not |
|---|---|---|
| A model of the market too | nothing | Every change of policy would be written twice, and the copies would drift |
| Whole coordinators on a paused clock | everything | Five nodes sign, check and store every job. A real cluster spends about 1.8 ms of CPU a job (`coppice bench`), so `scale.toml`'s million jobs would take half an hour. It is the right tool for testing Raft and the gate, and is kept for that |
| **One real `Market`, with modelled surroundings** | matching, racing, money, time | It cannot find a bug in a coordinator |

A command is applied at the moment when a cluster would commit it. The delay until then is drawn hop
by hop: to the gateway, to a majority for vetting, to the leader, to a majority again. A lease costs
six events. Heartbeats are not events at all: the simulator works out when a gateway would miss them
and schedules only the hint. Readings are real commands, because the lease clock's coarseness is
part of what a policy has to live with. A fault changes who serves and who leads; a client whose
gateway stops serving loses whatever was in flight, and redials after the time it takes to notice.

**Does it agree with the drill?** At 2bbf39d, with the first, untuned race policy. The drills ran in
real time with `--provers-per-process 50`, on a machine with a load average of 100 to 240 on 32
cores. The simulator's constants were set beforehand, and not fitted to these runs.

| `stragglers.toml --duration 5m` | p50 | p99 | extra work | slashed |
|---|---|---|---|---|
| drill | 62.2 s | 77.5 s | 0.04% | 6,445,000 |
| sim, same seed | 62.2 s | 74.3 s | 0.04% | 6,450,000 |
| sim, seeds 1 to 5 | 60.1 to 63.6 s | 70.6 to 78.7 s | | |

The second scenario had 16 batches, 300 provers that come and go, an 80 ms round trip, 50 kB proofs
and five faults in four minutes.

| | p50 | p99 | extra work | gaps: partition, kill, pause, kill a follower, kill all for 10 s |
|---|---|---|---|---|
| drill | 43.3 s | 60.5 s | 0.67% | 3.7, 1.4, 1.8, 0.11, 16.4 s |
| sim, same seed | 39.2 s | 52.0 s | 0.66% | 1.3, 1.4, 1.4, 0.05, 11.8 s |

That is 4% and 14% on p99. The simulator is optimistic about recovery: its nodes restart in half a
second whatever the machine is doing. The same seed gives the same cast, but not the same run, since
a millisecond's difference hands a job to another prover.

**Speed.** Release build, same busy machine.

| | time | memory |
|---|---|---|
| `coppice sim scenarios/stragglers.toml` | 0.9 s | 19 MB |
| the same with `--duration 28h` (5.15 million jobs) | 78 s | 57 MB |
| `coppice sim scenarios/scale.toml` (1.02 million jobs) | 27 s | 260 MB |

The first version took 70 s over `scale.toml`, with three such runs at once. I expected the event queue
to be the cost, and `perf` gave its `pop` 5%. The profile is flat: cache misses in maps, over 20,000
provers. Side by side, moving the judge to its own thread took 40.6 s to 37.6 s, and comparing
addresses as integers instead of by `memcmp` took that to 34.7 s (7ce675c).

**What it leaves out.** A rollback is a kill, so rolling back or wiping a majority loses nothing
here, though it would for real. Wiping every node ends the network. Coordinators have eight cores
for checks, and no limit on bandwidth beyond a fixed cost per byte.

**What it found.** Of 200 random scenarios that mixed every key, five wiped a lone coordinator and
rightly never finished. Six others had `check = "100ms"` and thousands of slots, which is more than
the 80 checks a second that eight cores do. Nothing slows offers when checking is the bottleneck.
In four of the six, honest proofs waited longer than the slash delay and were slashed; in the other
two the run did not finish. This has been seen only in the simulator, whose queue of checks has no
bound. It was fixed later: see [the backlog of checks](check-backlog.md).

## Long links

The simulator was far too hopeful across continents. It lacked three steps, which are now modelled with the product's own numbers.

| step | how it showed |
|---|---|
| No answer leaves before a majority's digests. Short inputs come with the offer, and long ones cost a read barrier | By reading the code |
| No member signs while the market's time trails its clock by 0.7 s. That time trails by two to four round trips | With four leaves, a drill took 14 round trips at 150 ms, and 18 at 250 ms |
| A lost packet holds up all that follows it on the log's connections | At 200 ms and 1% loss, consensus took 16.1 s of a drill's batch, and 4.9 s of the simulator's |

| median, seal to final | drill | with the first step | with all three |
|---|--:|--:|--:|
| The usual load at 200 ms and 1% loss, with five faults | 70.7 s | 58.1 s | 68.0 s |
| `one-block.toml` | 9.6 s | 5.0 s | 5.0 s |
| The same with proofs of 40 kB and checks of 1 ms | 6.6 s | 4.9 s | 4.9 s |
| Four leaves at 250 ms | 6.0 s | 4.3 s | 4.5 s |

Each drill ran once, from a debug build, on four shared cores. There a step through the log took about 65 ms with no distance at all, and the checks of `one-block.toml` saturate those cores.
The simulator describes an unhurried machine, so none of that was put into it. It does not explain the whole gap: at 150 ms about 0.1 s a step is left, and at 250 ms about 0.3 s.
In the first row two errors partly cancel: the simulator has 6.6 s less of consensus, and 3.2 s more of waiting.
