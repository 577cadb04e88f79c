# Witnesses among uneven workers

**The problem.** [On separate machines](the-target-on-separate-machines.md), `giant` sent 71 MB/s in the outage and about 280 otherwise. It needs 256, and some more to catch up.
We found four causes. Which of them weighed most on those machines is not known.

## The causes

1. **Every group waited for the slowest worker.** Uploads and pushes went to workers in turn, and a group mixed the uploads of all three. So a site took three times what its slowest worker did, and no client could tell which that was.
2. **The client's window closed for any wait.** Once uploads took over 3 s, it fell to one witness. New connections across an ocean are enough for that: in a drill with two sites lost, `giant` sent one or two witnesses a second for 20 to 40 s.
3. **A rollup's batches go one after another.** That run's own table shows it: the latest batch was *accepted* after 561 s, and final only 74 s later. So `giant`'s backlog lay before its batches, and not before their witnesses. 280 MB/s is one batch in 2.7 s.
   In a drill, a batch of 4.6 MB took 1.1 to 3 s until one coordinator's answer, and 0.5 s more until a majority's. A batch that followed at once then took a look of its own, for 0.5 s. The drill's operator also made its witnesses between two batches.
4. **A busy client's spare could be a dead coordinator.** A batch lost 0.6 s to two refused connections. A site that is silent would cost a hedge, which is 3.8 s or more for a witness.

A fifth is possible, and did occur in the next run. `giant` reserves 1.9 GB for a batch, and those machines had disks of 32 GiB. A signed batch that finds no space is unsettled, and the drill sent it again without counting a refusal. It now warns.

## What was changed, and each gain by itself

These are in simulated time, with one change taken out at a time. The tests are `uneven_workers.rs`, `round_trips.rs`, and those of `balance.rs` and `upload_line.rs`.

| change | what is measured | without it | with it |
|---|---|--:|--:|
| Pushes go by each worker's pace | The slowest of 512 witnesses, if one worker in three can take a tenth of them | 25 s | 0.2 s |
| A queue for each worker that witnesses come to | The slowest at a sound worker, beside a slow one | 7.0 s | 0.03 s |
| A loose group goes to one worker of each site | The first measure | 0.2 s | 0.2 s |
| A loose group is widened 2 s late, and not 0.15 s | Copies of 12 witnesses on slow links; 36 are needed | 52 | 36 |
| The window leaves out the time that a worker held the upload, and may be 768 MiB | MB/s, if the network adds 1, 2 and 4 s | 304, 162, 0.2 | 458, 283, 126 |
| The next look begins on one coordinator's word | Round trips for a batch that follows another | 9.4 | 7.3 |
| The spare is one who answered the last poll | Not measured | | |
| A gateway keeps its own copy of a witness, even if its checks are pressed | Crossings, *derived* and not tested | 5 | 4 |

Sending a group to one worker gained nothing that we could measure. It stays because it gives one place to bound what is on its way to a worker, now that a gateway has several queues.

The rule is in `protocol/balance.rs`, for clients and coordinators alike. We tried three, with bursts of 300 MB each second to workers that take 30, 200 and 200 MB/s:

| a transfer goes | the slow worker's share | the longest transfer, after the first 10 s |
|---|--:|--:|
| in turn | 100 | 71 s, and growing |
| where the fewest bytes are outstanding | 33 | 4.5 s |
| where those bytes times the recent time are least | 30 | 2.1 s |

Bytes alone share a burst out evenly, since none of it has ended yet. Uploads that share one slow connection all end late, so the age of the oldest counts as a time too.

## The limits for one client, at 150 ms

| bound | size | held for | MB/s |
|---|---|---|--:|
| The client's window | 768 MiB, and 512 MiB before | 0.9 s when all is well | 890 |
| A gateway's queues, to one peer | 128 MiB for each of 3 workers, and 128 MiB in all before | about 0.4 s | 1,000 at each of two gateways |
| The roads | 24, each with 16 MiB of HTTP/2's window, or 4 MB of a stock socket | one round trip | 640 on stock hosts |
| The links between two sites | 9 connections | the same | 240 for each gateway, on stock hosts |
| A worker's purse | 64 MB/s for a source, which pays a sixteenth | | 1,000 for each worker |
| **One batch after another** | 768 MB | 1.6 s at best, and 2.5 to 3.5 s on full links | **480 at best** |

These are derived. **500 MB/s is not shown, and the last row forbids it** for batches of `giant`'s size. To pass it, a batch would have to be vetted before the one ahead of it is accepted.
A wait of over 6 s still closes the window, since copies leave for other coordinators after 8 s. A network's first 15 to 25 s are still slow: each connection has its own slow start, and the window then only doubles in 3 s.

## A tight batch, and the extra bytes

A tight batch's witnesses already had their own queue and their own connections, so we added no third lane. They share those with loose proofs, which are few while spans are whole.
They now avoid a slow worker, by the same rule. They still share each worker's line, cores and disk queue with loose witnesses.

Of the 8.2 MB for a leaf, about 4.2 are its witness. 57 proofs for 61 leaves, at 0.75 MB and 4.3 crossings, are 3.0 more: so most of the excess was spans that fell apart.
The rest, under 1 MB, has the coordinators' own traffic, widened groups and hedges. That is arithmetic, and no trace. The ports' count has no TCP resends in it.

## On one machine

The drill had real TCP, two of five sites lost, and one worker of each site stopped for half of each second. `giant` had 32 leaves a second, for 40 s. It ran on 10 shared cores, at a load of 150 to 220.
The builds took turns. The later one, `75777596`, also has [the changes to the governor](slow-witnesses.md), and lacks that to the spare.

| two runs of each | before | after |
|---|--:|--:|
| `giant`: the median from the seal to finality | 21.0, 29.6 s | 18.3, 21.5 s |
| Blocks: the same | 5.5, 6.0 s | 5.7, 6.7 s |
| Late batches, of 20 | 1, 0 | 1, 1 |
| Bytes for a leaf, with about 0.6 MB of ballast | 6.4, 7.0 MB | 6.4, 6.5 MB |

**That shows no gain beyond the noise.** The slow first seconds fill most of it, and a worker with CPU to spare makes up for its pauses.

## On separate machines

These are from [the third run](the-target-on-separate-machines.md#the-third-run), 20 to 60 s into its outage, for the nine workers that were left.
They took 466 witnesses a second, which is the whole load, while pushes waited 3 to 5 s. But they also took 207 proofs a second, and their ports moved 2,560 MB/s.
Three crossings of each witness are 1,400 of that, and of each proof 470. Reads are about 530, of which we estimate 200 to be merges' children. So the excess is again proofs, and 6% is left for all else.

`giant` then ran out of space, as a result of its backlog. Each unproved leaf reserves two proofs, so 23 GB are about 15,000 leaves. A rollup is refused once its open batches are as large as the space that is spare, which was 36 GB.
We did not make the reserve smaller. A span may fall apart at any time, and an accepted batch must still fit.

*Wrong guesses.* We took the links for the limit, and read the table of that run only later. And we hoped to measure 256 MB/s in a drill. Its one routing thread carried 400 to 650 MB/s in all, which is 100 to 200 witnesses a second.
When that thread is starved, all clients share one device's queue, and uploads take 20 s for no fault of the network's.
