# Where five coordinators break

**The question.** Raise the load until it breaks: where is that, why, and how does it fail?

`scenarios/drills/breaking-point.toml` starts with the rollups of `scale.toml`, 1,700 jobs a second.
Every 45 s it adds as much again, in smaller batches, up to 10,200. At 5 m 30 s it falls back to
1,700. Windows are 90 s, and 20,000 provers have six slots each, so the fleet is not the limit. It
was played as in [scale.md](scale.md), on five coordinators of 8 cores. The load came from twelve such
machines in the first run, which stayed three quarters idle, and from six in the second.

## Where: about 4,000 jobs a second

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

## Why: the market's lock

The coordinators were not out of CPU. Each used 3.4 cores, the tunnels and the hypervisor took about
two, and nearly three were idle. `perf record --switch-events` on one node showed its four client
threads waiting for the market's read lock 53% of the time. One thread applies the log under the
write lock, and a claim, a delivery or a request for inputs looks at the market up to three times.
When entries come back to back, each look waits for one, and stops its thread meanwhile.

More cores would not help. Readers need a view of open leases that the log does not lock.

## What is still wrong

- **Both runs fail the history check**, on `late_marks`. A reader must hear of a late mark within
  about 2.2 s of the deadline. In the second run five of 2,109 took 2.2 to 2.8 s, and in the first
  at least one took 4.3. A node's requests still wait for 2 s now and then, and its readers' streams
  share those threads. That is the likely cause; I did not trace a single mark. The check is unchanged.
- Rollups share the coordinators equally, so the busiest were late or refused until the backlog had
  gone. That was just as sealing ended, so no batch was sealed into a network that had fully recovered.
