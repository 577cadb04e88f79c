# Tight bytes first

**The problem.** On 34 machines, [blocks were late](late-at-full-size.md) because their witnesses were. The last row was offered 1.9 s after the seal alone, 2.8 s in calm and 5.2 s in the outage, against a limit of 1.1 s.
The cause had only been inferred, so each hop was timed first.

## Where the time went

One run of the timed build, before any cure, on quieter hosts than the earlier run's. The last row was offered after 2.1 s in calm and 3.9 s in the outage. [`hops.rs`](../crates/worker/src/hops.rs) says what each hop spans.
The quantiles are interpolated in buckets, of which the lowest ends at 0.01 s.

| median; 90%, in s | least | tight witness, calm | outage | loose witness, outage | tight proof, calm | outage |
|---|--:|--:|--:|--:|--:|--:|
| Upload, since the seal | 0.1 | 0.42; 0.91 | 0.58; 1.38 | 3.3; over 6 | | |
| Queue of vetting | 0 | 0.01; 0.02 | 0.01; 0.04 | 0.12; 0.23 | 0.01; 0.02 | 0.02; 0.07 |
| Wait in the worker for its connection | 0 | 0.01; 0.01 | 0.01; 0.01 | 0.01; 0.10 | 0.01; 0.01 | 0.01; 0.01 |
| **Push, with its receipt** | 0.15 | 0.25; 0.68 | **0.52; 1.31** | 0.52; 1.31 | 0.18; 0.23 | 0.25; 0.56 |
| Check and sync | | 0.01; 0.08 | 0.07; 0.22 | 0.07; 0.20 | 0.06; 0.10 | 0.08; 0.20 |
| **Verdicts,** which span the three rows above | 0.15 | 0.42; 1.10 | **1.31; 2.66** | 1.14; 2.66 | 0.25; 0.30 | 0.58; 1.24 |
| Log | | 0.19; 0.41 | 0.35; 0.44 | 0.36; 0.53 | 0.36; 0.43 | 0.36; 0.50 |

Locating and gathering a prover's pushed inputs took 0.03 s, and 0.18 s at 90%, in the outage.

- **The wait is inside TCP.** The worker's own queue is empty, since a socket's buffer takes up to 32 MB.
- **A group multiplies the tail.** It waits for its slowest push, and in the outage for both other members.
- **It is probably not the machine's one line,** though tight and loose pushes were equally slow. A check's call and a pull from a worker of the same site use that line too, and grew by only 0.02 s at the median, and 0.1 s at 90%.

## What was built

| change | for |
|---|---|
| A third lane between workers, for tight witnesses, tight proofs and the pulls of pushed inputs | the push |
| Its connections are made and warmed once some window is short: for 96 MiB shared among those between two members, and 8 MiB at most each | the first blocks |
| Heartbeats between workers go in pairs | the push's tail: see below |
| Tight witnesses go in groups of 6 MiB, and not 16. Their parcels leave the lane of batches | the verdicts |
| Tight proofs have their own queue, and no tight group waits to grow under strain | the verdicts. A loose proof also no longer goes to every member for sharing a group with a tight one |
| A worker syncs tight blobs first | the sync |

A witness that is sent before its batch is accepted takes the lane only if its rollup could have a tight batch. Any operator can send early.
A coordinator sends a worker of 0.4 the lane of proofs in place of the new one. Ballast is a `Get` with an attachment, which such a worker drops.

[Together they were run at full size](full-size-after-rows.md), and a worker has since warmed one connection at a time. **None has been timed by itself on the product.** On one machine, 20 servers on five shared cores were bound by the CPU. The simulator has the lane and the smaller groups, and nothing of the rest. Its blocks are still late, since its cost for a megabyte was fitted before warm connections and paired heartbeats.

## One heartbeat stalls BBR

BBR measures the least round trip anew every 10 s. Unless the sample comes just as an idle connection starts again, it first cuts its window to four packets, for 200 ms and a round trip.
It takes no sample from the receipt of a lone short packet, which may have been delayed. So a connection with nothing but heartbeats keeps a stale estimate, and pays for it one round trip into the next burst. That is our reading of Linux; the table is measured.

Real TCP with BBR, through a tunnel device that delays each packet by 75 ms, with packets of up to 60,000 bytes and the shipped buffers. A script warmed a connection, and every 12 s sent seven messages of 1 MB, 60 ms apart. Each row has 16 bursts.

| between bursts | bursts whose slowest message took 0.16 to 0.21 s | 0.51 to 0.56 s |
|---|--:|--:|
| One heartbeat every 250 ms, as in 0.4 | 5 | **11** |
| **Two, 2 ms apart** | 16 | 0 |
| Two, every second | 16 | 0 |
| 64 KiB every second | 16 | 0 |
| Nothing | 16 | 0 |

So a quiet lane of its own, with the old heartbeats, would have added 0.4 s to most blocks. Pairs cost least, and need nothing of the other end. The measurement still falls into a burst now and then, as on any connection.

## What it costs

One more connection between any two workers, with up to 20 MiB of ballast each time that it is made, and twice the heartbeats between workers. Up to three times the groups, and so signatures and records, for tight witnesses.
A flood of tight blobs can hold up a worker's other writes.

## Wrong guesses, and what is left

- The queue of vetting and the worker's queue of pushes were the first suspects. Neither holds anything up.
- **Bulk pushes do not give way.** It was not built: the timings point at single connections, and a pause would have to reach the senders at other sites.
- **The upload is the next largest wait.** The SDK asks for a batch's witnesses, hashes and signs them one after another, on one task. On a starved machine the 64 uploads began over 1.3 s. An operator's connections also have no ballast, since a worker warms only those that have brought an awaited upload.
- **The bytes for a leaf** were 5.83 MB in that run, and nothing here aims at them. Two of five coordinators lack a loose witness, and pull it for their provers, who could read it from its holder. That would save about 0.4 MB.
