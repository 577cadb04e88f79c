# Cheap witnesses

**The problem.** [At full size](where-the-time-goes.md) the coordinators' cores gave out first, spans fell apart, a leaf moved 8.2 MB, and a tight block waited for its witnesses.
Our guess was that each witness costs too many signatures. *That guess was wrong.*

**Method.** The first minute of `scenarios/drills/quarter-target.toml`, with three workers for each coordinator and no stalls or absences. It had 16 cores of a machine whose load was 100 to 270, and shared the disk.
Most figures are one run, and none is better than a tenth. Round trips are counted in simulated time, by `round_trips.rs`.

## Where the time goes

These are from `perf` with call stacks. The run before the changes was short of CPU, and fell behind.

| share of the coordinators' CPU | before | after |
|---|--:|--:|
| The runtimes: parking and waking threads | 24% | 27% |
| Checking signatures | 4.6% | 3.9% |
| Applying commands to the market | 6.8% | 3.8% |
| The links to workers | 5.6% | 3.6% |
| Answering peers: parcels, digests, and where blobs are | 6.1% | 4.9% |

The rest is Raft, HTTP/2 and sockets, and no other function has 5%. **So a coordinator pays for messages and log entries, and not for signatures.**
An entry costs four appends, five syncs and twenty pushes of digests. With a third of the load, five coordinators still used 1.0 cores, against 2.2. Much of that is the drill's own probe, which writes 50 times a second.

| share of the workers' CPU, before | |
|---|--:|
| The stand-in's checks | 35% |
| Copies in the process | 6% |
| Page faults | 5% |
| Digests, checksums and ciphers | 8% |
| Reading sockets; writing files and syncing them | 5%; 6% |
| Waking threads and polling | 7% |

`coppice bench --slots 8 --witness-bytes 1000000 --workers 1` cost the workers 8.7 ms for each leaf, against a floor of 5.7. We changed nothing in how bytes are copied, so the 17 ms [of another host](recursive-stand-in.md#witnesses) is no baseline.
The coordinators took another 8.8 ms, since leaves of 1 ms go as single jobs there.

## What was changed

| change | why | its gain by itself |
|---|---|---|
| Witnesses leave from the left | The SDK sent a new batch's in the order of their digests. So no row was ready until nearly all had come | Not measured apart |
| Groups of 16 MiB or 0.1 s, and not of 2 MiB | Two witnesses made a parcel, three signatures and an entry | An eighth of the groups, *derived* |
| A record that is not tight waits up to 40 ms for company | Each entry costs every member | Not measured apart. The log had 50 entries a second in all |
| Early witnesses | They waited for their batch's answer | From the seal to the offer takes **4.8 round trips, and not 9.1.** With no witness it takes 4.6 |
| A tight batch's witnesses have their own queue, and go to every member | They waited behind other rollups' bursts, and two provers in five then waited for a pull | Two round trips, for 1.6 more crossings, *derived* |
| An offer names the worker that has the inputs | The prover's own worker had one in five | 4.4 crossings and not 4.8, and in an outage 4 and not 4.67, *derived* |
| A row's inputs are located once | Each leaf asked all four peers again | Not measured apart |
| A slow upload is hedged 3 s later, unless its window is short | The window allows 3 s of queue, and a hedge is stored by a second majority | Not measured |
| A window of 512 MiB, and room for it at the gateway | One account could have only 256 MiB at each of two gateways | A third more on its way |

## All together

| `block-witness.toml` for 48 s, the three side by side | release 0.3.0 | before | after |
|---|--:|--:|--:|
| Median from the seal to finality | 6.77 s | 4.66 s | 3.90 s |
| Less 1.9 s of proving, over that of 0.3.0 | 1 | 0.57 | **0.41** |
| Bytes for a leaf | | 1.83 MB | 2.07 MB |
| The median in another run, which was starved of CPU | 14.6 s | 6.46 s | 5.26 s |

| the quarter, with no fault: 5,297 leaves | before, one run | after, three runs |
|---|--:|--:|
| The coordinators' CPU, in all | 159 s | 140, 144, 149 s |
| Entries of the log | 4,730 | 4,065, 4,174, 4,010 |
| Proofs stored | 795 | 845, 887, 771 |
| Mean time from the seal to finality | 13.6 s | 14.2 and 13.9 s, in the last two |
| Bytes for a leaf, at the ports | | 5.49 MB, in the last |
| CPU of coordinators and workers for a leaf | | 0.065 s, in the last |

**The coordinators gained only a tenth, and spans are no more whole.** With enough CPU they had not fallen apart before either, so the order of witnesses was not the cause that we took it for.
Starved of CPU, both builds fell far behind. The earlier one then moved 16 MB a leaf, so copies and races feed an overload.

**One operator's 384 MB a second is not shown.** Offered that for 26 s, with the whole network on the same 16 cores, it fell behind. Its 10 GB were final within 44 s of the first seal. We did not trace what gave out.

Not measured: the outage, and the memory and the disk late in it. The disks held 13 to 14 GB after a minute.

## Not built

- **One request for a row, or none.** It would save under 4% of the coordinators' CPU, and needs a second path for the SDK and the workers of 0.3.0.
- **A batch and its witnesses as one request.** One connection and one worker would carry 64 MB, and no copy could start before the last byte. Early witnesses stream over many connections, and change no rule of the market.
  Their record can overtake the batch's, and is then vetted again. That happened in 34 of 120 seeds, under faults.
- **Reading inputs with no barrier.** We built it, since a job's inputs never change. But a node that is cut off would then answer, and reads are promised to be linearizable. A row's reads share one barrier anyway.
- **Reading at another site's worker.** It would save the last 0.4 crossings, and nothing in an outage. Every prover would keep a warm connection to every worker.

**What is next.** The pushes of digests, whose rounds could be spaced by the round trip, and the number of threads.
