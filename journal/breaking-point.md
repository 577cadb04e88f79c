# Where five coordinators break

**The question.** Raise the load until it breaks: where is that, why, and how does it fail?

`scenarios/drills/breaking-point.toml` starts with the rollups of `scale.toml`, 1,700 jobs a second.
Every 45 s it adds as much again, in smaller batches, up to 10,200. At 5 m 30 s it falls back to
1,700. Windows are 90 s, and 20,000 provers have six slots each, so the fleet is not the limit. It
was played as in [scale.md](scale.md), on five coordinators of 8 cores. The load came from twelve such
machines in the first run, which stayed three quarters idle, and from six in the others.

## Where: about 5,000 jobs a second

One run of `d9f1697`. **It keeps every promise**, which the [first two](#earlier-4000-jobs-a-second)
did not. Sealing now goes on for 11 minutes and not 9, to show the recovery; the drill is otherwise
the same, and so is the check. Times are from seal to checked proof, for the batches sealed in each 45 s.

| from | jobs/s asked | won | batches accepted | refused | p50, worst |
|---|---|---|---|---|---|
| 0 s | 1,700 | 1,156 | 152 | 0 | 48, 52 s |
| 45 | 3,400 | 2,882 | 299 | 0 | 48, 59 |
| 90 | 5,100 | 4,437 | 451 | 0 | 58, 94 |
| 135 | 6,800 | 5,208 | 599 | 0 | 68, 104 |
| 180 | 8,500 | 5,151 | 752 | 0 | 109, 153 |
| 225 | 10,200 | 5,014 | 866 | 33 | 148, 198 |
| 270 | 10,200 | 5,203 | 672 | 229 | 178, 207 |
| 315 | falling | 5,020 | 257 | 142 | 170, 199 |
| 360 | 1,700 | 5,557 | 129 | 23 | 61, 166 |
| 405 | 1,700 | 5,209 | 133 | 16 | 58, 120 |
| 450 | 1,700 | 4,691 | 133 | 18 | 52, 81 |
| 495 | 1,700 | 1,887 | 133 | 16 | 48, 53 |
| 540 | 1,700 | 1,697 | 152 | 0 | 47, 50 |
| 585 | 1,700 | 1,700 | 149 | 0 | 47, 50 |

All 4,977 accepted batches became final, 2,060 of them late, and 477 submissions were refused. The
last refusal came 188 s after the load fell, and from then on batches took as long as at the start.
There was no election, and extra work was 4.7%. A hypervisor took 2.9 of one coordinator's cores, so
it could not keep up with the log, and was out of service for over four minutes.

## Why marks were told late

A reader must hear of a late mark within 2.16 s of the deadline. I played the drill on those same
machines with timers that were not kept, and with [the shorter waits for the lock](market-lock.md).
Two marks were still told too late.

- **Not the clock or the log.** The market made each mark within 0.14 s, and the four sound nodes
  applied it within 0.51.
- **Reading it back from history took up to 2.7 s.** That is several trips to other threads, and after
  each a wait of up to 0.7 s for a client thread. The leader began to read one mark 0.08 s after its
  deadline, and had it at 2.79.
- **Barriers still stopped those threads.** Each node passed some 1,400 a second, and then waited for
  the market's lock, which was held for writing about 45% of the time.
- **The starved node applied marks 3 to 5 s late**, and a node stays in service while it is up to
  10 s behind. I did not tie a failed mark to this, but its streams would go on pulsing meanwhile.

So the latest events are kept in memory (`e678a89`), a read waits for the market without its thread
(`40bbbed`), and a node that is 0.7 s behind the majority's time sends its readers elsewhere
(`d9f1697`). The three were measured together. From the deadline to the first reader, in seconds:

| | marks | p50 | p90 | p99 | worst | too late |
|---|---|---|---|---|---|---|
| with the timers, up to about 8 minutes | 1,907 | 0.15 | 0.51 | 1.20 | **2.82** | **2** |
| a draft of the three changes | 2,037 | 0.17 | 0.41 | 0.97 | 2.12 | 0 |
| `d9f1697` | 2,060 | 0.18 | 0.34 | 0.61 | 1.37 | 0 |

I ended the first of those unjudged. The second was ended during its closing audit, so its check
fails for a history cut short, and for nothing else.

**Not taken.** A lower target for the governor would cost throughput, and the delays came in bursts
that it sees only afterwards. `aa78148` also turned away a reader that was waiting at a straggler's
barrier. It came too late to be run at scale, and was taken back.

## Earlier: 4,000 jobs a second

The first run, on `7ca06ac` just before it was rebased. Times are from seal to checked proof, for the
batches sealed in each 45 s.

| from | jobs/s asked | won | batches accepted | refused | p50, worst |
|---|---|---|---|---|---|
| 0 s | 1,700 | 1,158 | 152 | 0 | 48, 60 s |
| 45 | 3,400 | 2,843 | 299 | 0 | 51, 72 |
| 90 | 5,100 | 3,536 | 451 | 0 | 70, 115 |
| 135 | 6,800 | 4,076 | 599 | 0 | 110, 199 |
| 180 | 8,500 | 3,563 | 730 | 22 | 179, 274 |
| 225 | 10,200 | 4,303 | 678 | 221 | 199, 301 |
| 270 | 10,200 | 3,952 | 540 | 361 | 254, 287 |
| 315 | falling | 3,920 | 236 | 163 | 253, 280 |
| 360 | 1,700 | 4,392 | 116 | 36 | 69, 239 |
| 405 | 1,700 | 3,995 | 122 | 27 | 68, 198 |
| 450 | 1,700 | 3,774 | 120 | 31 | 64, 155 |
| 495 | 1,700 | 4,561 | 113 | 36 | 59, 109 |

Twice the target is carried, and three times is not. Asked for two and a half times what it can do,
the network still does 4,000 a second. Up to 330,000 jobs waited unoffered, and the last of them went
out 230 s after the load fell. All 4,156 accepted batches became final, 2,189 of them late, and 897
submissions were refused. There was no election, extra work was 3.7%, and no node passed 1,835 MiB.

In that run the rate of offers swung widely. Short queues let it grow by a fifth each second, and
the proofs came ten seconds later. Now it grows slowly after an overload. The second run has that, and
a shorter write lock (`1cc2bd1`, also before its rebase):

| | first | second |
|---|---|---|
| jobs won a second, in each 45 s from 135 to 540 s | 3,563 to 4,561 | 3,743 to 4,122 |
| batches final, late, and submissions refused | 4,156, 2,189, 897 | 4,179, 2,109, 874 |
| from a second child's delivery to the offer, p99 | 9.4 s | 2.1 s |
| extra work | 3.7% | 2.4% |
| memory of the largest coordinator | 1,835 MiB | 1,626 MiB |
| late marks that were told too late | **30** | **5** |
| any other broken promise | none | none |

Both runs failed the check for those marks: the worst took at least 4.3 s in the first, and 2.8 in the second.

### Why: the market's lock

The coordinators were not out of CPU. Each used 3.4 cores, the tunnels and the hypervisor took about
two, and nearly three were idle. `perf record --switch-events` on one node showed its four client
threads waiting for the market's read lock 53% of the time. One thread applies the log under the
write lock, and a claim, a delivery or a request for inputs looks at the market up to three times.
When entries come back to back, each look waits for one, and stops its thread meanwhile.

More cores would not have helped. Most of those looks now leave the thread free.

## Where the memory goes

A small drill shows the same growth: three coordinators and 3,000 provers of six slots on 8 cores of a busy
machine, asked for 250 jobs a second and then for about 3,000, of which they did 1,100. An allocator that
sampled every 256 kB, and was not kept, gave the live bytes by call stack. The mean of the three nodes, in MiB:

| | 20 open batches | overloaded, 360 | 50 s later, 450 |
|---|---|---|---|
| connections, streams and calls | 125 | 196 | 164 |
| open work: the market, and the index of blobs | 10 | 55 | 57 |
| the log's cache, memtables and the blob cache, all bounded | 15 | 53 | 55 |
| other live data | 30 | 39 | 38 |
| **resident but not live**, 32 of it code | 107 | 362 | 380 |
| resident | 287 | 705 | 695 |

**So three fifths of the growth is the allocator's, and a ninth is open work.** Nothing leaked: memory stayed level for the
two minutes that we watched it. Bursts of calls come and go, and each leaves pages that a few longer-lived blocks
keep. A forced collection gave back only 52 MiB. I had guessed at one big buffer, or at the market's copy for a
snapshot, and the largest item was 35 MiB of buffers for the streams' messages.

Two more drills gave each of five nodes another setting. Resident less live, over 40 s of overload:

| | MiB |
|---|---|
| as it is, in each drill (both were the leader) | 273, 265 |
| mimalloc purges after 0.1 s, not 4 | 214 |
| it keeps no full pages, and collects ten times as often | 231 |
| a thread that frees a block may take over its page | 315 |
| none may, and it keeps no full pages | 241 |
| every thread collects each 5 s, under load too | 230 |
| 4 disk threads to a runtime, not 16 | 210 |
| the last two together | 207 |
| 2 disk threads, collecting, quick purges and no full pages | 176 |

None was kept. The best saves a sixth of the peak, and each risks latency or a slow disk's throughput at a scale
where we could not measure it again. Allow a node two and a half times the memory that it takes at its usual load.

## What is still wrong

- **Marks have little slack.** One run passed by 0.8 s, and the draft by 0.04. A client thread's queue
  is still not bounded, and a straggler's reader may try another straggler.
- **Overload takes more memory: 2,360 MiB**, against 1,626 in the second run, and 1,914 in the run
  with timers. Four nodes carried the fleet for minutes, but they did so with the timers too. A small
  run shows [where it goes](#where-the-memory-goes), but not why those runs differ.
- From a second child's delivery to the offer, p99 is 11.3 s again, where the second run had 2.1.
- Rollups share the coordinators equally, so the busiest are late or refused until the backlog has gone.
- The drill's auditor falls behind under this load, and its closing took three minutes.
