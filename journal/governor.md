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

## What failed

- The first rule for scarce offers spared every new lease. But a new fleet's due times are guesses, so a staller could have gone unraced for long. Since `bbbfe6c6` only a first lease on a measured machine is spared.
- A peak that faded by 3% a second left queues 8% too long after [a steep fall](bugs/steep-fall.md). It now fades by 3.5%.
- *We guessed that a queue was hidden from the governor.* On a very busy host, deliveries took 6 s and offers lapsed, while the nodes reported a delay of 0.1 s.
  The unread bytes were in the provers' sockets. The lab runs all provers of one process on one thread, and that thread got under a tenth of a core.

## What is left

Under the backlog all cores are busy, so only less CPU time for each job shortens the median. In a profile at 40% of the size, the provers took a fifth of the CPU time, and no function had more than 5.2%.
The survey of blobs, which lists every proof of the open batches every 2 s, took about 2.5%. It was left alone, since a longer interval would delay repair.

On the starved host, reads took up to 5 s, and three of 45 late marks reached readers 2.3 to 2.8 s after the deadline. That is a known issue.
