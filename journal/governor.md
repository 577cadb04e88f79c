# A burst wore the governor's rate down

**The problem.** Eight cores carry 1,226 jobs a second, and get a burst of 102 batches in 12 s. Release 0.1.0 never worked that off: the median batch took 79 to 115 s, against 50 s with no burst.
The goal is 70 s, with no steady batch late. [The costs that grew with the state](backlog-cost.md) were removed first, but throughput still fell while most slots were idle.

## Causes

| cause | change | commit |
|---|---|---|
| Each slow second lowered the governor's capacity to the recent rate of offers, and the capacity hardly grew in the next minute. Under a backlog, slow seconds kept coming | The limit rests on the recent peak of the throughput, which is the mean rate of offers and of ended leases. Short queues always add headroom. The separate rule for quick jobs is gone | `ce40e4be` |
| Groups, log entries and digests left every few milliseconds, even while requests queued for 300 ms. Each costs signatures or a sync | Their spacing grows with the queue delay, to 150, 100 and 75 ms at most | `ce40e4be` |
| Up to half of the paced offers went to copies of jobs whose first lease then won | A first lease runs alone while offers are scarce | `29b88fd0` |
| Heartbeats waited in the same queues as proofs. Each false hint of silence cost a copy | A node allows for three times the worst delay of the last 10 s | `a911a9bd` |

At half the size, on four cores, the four changes together raised throughput under the backlog from 380 to 750 jobs a second. No figures were kept for each change alone.
The first change has tests in the governor's model: with one slow second in every 5, 10 or 20, a node stays over 90% busy.

## Results

Each row is one drill on 8 cores of a machine of 32, with 200 provers in each process. Other drills ran on the other cores. No batch was late, and no promise was broken.

| drill | commit | result |
|---|---|---|
| The burst: 12 steady rollups, 17 that burst, 1,000 provers, 5.5 minutes | `27cb6e8c` | a median of **78.5 s**, and a p99 of 94 s |
| The same, on another machine | `0dc0747e` | **46.1 s** and 82 s. It won about 1,630 jobs a second, and had caught up after two minutes |
| The leader is paused for 10 s, at about 2,000 jobs a second with full backlogs | `0dc0747e` | in service 9 s after it woke, and whole after 16 s. Release 0.1.0 took 22 and 41 s |
| A follower, likewise | `0dc0747e` | about 10 and 17 s |

**One of the two medians misses the goal.** The second commit takes less CPU time for each job, but the two were not run in turn, and the machines may differ.
The backlog drains at the capacity less the steady load, so a small change in capacity moves the median far.

`scenarios/drills/burst.toml` met its `[expect]` in one run on four cores of a very busy host, with a median of 86 s. Its slowest batch had 3 s to spare.
On 32 cores at `27cb6e8c`, `coppice bench --backlog 500` won 4,622 jobs a second, and `--backlog 20` won 4,945, once each. That is 0.93.
At `0dc0747e`, `coppice bench snapshots --seconds 30` on 8 cores had 10 snapshots, and a longest acknowledgement of 53 ms.
In `coppice sim` at `27cb6e8c`, `scale.toml` had 2,003 of 2,003 batches on time, with a stretch of 1.38 at 2.7% extra work.

## What failed

- The first rule for scarce offers spared every new lease. But a new fleet's due times are guesses, so a staller could have gone unraced for long. Since `bbbfe6c6` only a first lease on a measured machine is spared.
- A peak that faded by 3% a second left queues 8% too long after [a steep fall](bugs/steep-fall.md). It now fades by 3.5%.
- *We guessed that a queue was hidden from the governor.* On a very busy host, deliveries took 6 s and offers lapsed, while the nodes reported a delay of 0.1 s.
  The unread bytes were in the provers' sockets. The lab runs all provers of one process on one thread, and that thread got under a tenth of a core.

## What is left

Under the backlog all cores are busy, so only less CPU time for each job shortens the median. In a profile at 40% of the size, the provers took a fifth of the CPU time, and no function had more than 5.2%.
The survey of blobs, which lists every proof of the open batches every 2 s, took about 2.5%. It was left alone, since a longer interval would delay repair.

On the starved host, reads took up to 5 s, and three of 45 late marks reached readers 2.3 to 2.8 s after the deadline. That is a known issue.

## The rules in full

As of release 0.4.0.

| a node's queue delay | the rate of offers that its *governor* asks for |
|---|---|
| over 300 ms | the recent peak of its throughput, times 300 ms over the delay |
| under 300 ms | that peak, and headroom that grows while the queues stay short |
| under 210 ms for a minute | no limit |

Provers get some *grace* while a majority makes requests wait for over half a second, in its queues or for its links, and for a while afterwards.
A valid proof up to 5 minutes past its expiry is then no miss, and is taken in a late batch too. The grace is judged when the delivery reaches the log, and shrinks meanwhile.
The job is still reissued at the expiry, and a lease that brings no proof is still slashed.

While requests queue, a node also sends proofs, log entries and digests in fewer and larger messages. The scheduler gives [scarce offers](../docs/scheduler.md) to waiting jobs before races.
