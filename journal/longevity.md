# After 100,000 batches

**The problem.** Memory, restart time and the time until a new node votes must not depend on history:
after 100,000 batches they are to be within 20% of what they were after 1,000. Nobody had looked.

```sh
coppice bench history                            # about a quarter of an hour on 8 cores
coppice bench history --depth 8 --batches 600    # full trees
coppice bench snapshots --seconds 100
```

Each run had one otherwise idle VM of 8 AMD EPYC cores for all five nodes and the load. Batches have
three jobs, and come as fast as they can, 240 to 300 a second. Each milestone is examined after 50 s
of rest. A time is the median of 11 tries, with the worst, from starting the process until the node
is in service, which is after it votes. At the end two nodes, one of them wiped, must give every
final proof, each checked offline, and a ledger that passes the audit. No run has failed that. One
ended early, when a node's port was taken while it was down; local clusters now use lower ports.

**Restarts were within the 20% in the latest run, and just outside in another. Memory misses**, though
it is under half of what it was, and so does the first page of history after a restart.
The first two columns are one run, which lacked the last
two fixes to the blob store, and was stopped before it read history back. The third has them, and read
it back. These VMs lost up to a fifth of their time to their hosts.

| | 1,000 | 100,000 | 20,000, final |
|---|---|---|---|
| one node restarts, ms | 180, 212 | 160, 435 | 165, 725 |
| and gives a page of the ledger | 211, 230 | **426**, 471 | **759**, 793 |
| all five restart | 1,195, 1,335 | 1,209, 1,337 | 1,112, 1,385 |
| a wiped node | 239, 312 | 194, 255 | 216, 252 |
| memory, MiB | 82–83 | **123–126** | **102–106** |
| after a restart and 1,000 more | 108–113 | **143–154** | **133–166** |

Worse runs, also without those two fixes: on another VM a restart went from 178 to 217 ms, and on a
machine of 32 cores with a load average over 100, from 121 to 344. Their memory went from 83–93 to
146–154, and from 83–85 to 143–147. With both fixes, on that busy machine, it went from 82–84 to
114–119, by `ps` at the end of the rest; that run was stopped there.

Under the load, memory still crept from 251 to 264 MiB
over the last 40,000 or so. We did not find why, nor why a restarted node holds more.

## The first attempt

Memory and one node's restart missed the 20%. So did the wiped node in one run of two, on a VM that
was losing a quarter of its time to its host. The last column is another VM's run, straight to 100,000.

| | before (`b83d6bc`): 1,000 | 100,000 | after (`dfb4a9b`): 1,000 | 100,000 | again |
|---|---|---|---|---|---|
| one node restarts, ms | 719, 770 | 2,434, 2,593 | 191, 353 | **367**, 554 | **350**, 499 |
| and gives a page of the ledger | 731, 782 | 2,447, 2,604 | 204, 365 | **563**, 643 | **445**, 512 |
| all five restart | 2,342, 2,556 | 6,159, 6,645 | 1,125, 1,200 | **1,391**, 1,573 | 1,213, 1,282 |
| a wiped node | 677, 735 | 1,757, 1,941 | 183, 264 | **351**, 550 | 199, 239 |
| and it is whole, s | 2.7 | 123 | 1.2 | 132 | 52 |
| memory, MiB | 104–109 | 335–343 | 106–113 | **243–262** | **259–265** |
| after a restart and 1,000 more | | | 113–126 | **165–180** | **157–177** |
| bytes of history a batch | 2,747 | 2,547 | 2,725 | 2,523 | 2,519 |

### What grew, and what was done

1. **The log since the last snapshot.** One was taken only after 32 MB, and a restart recovers every
   signer in that again. Even an idle cluster adds 50 readings a second. Most of a cold start went
   on this, since nothing is replayed until there is a leader. Now a snapshot is also taken every
   10 s, if the log has grown by an eighth of the last one.
2. **The log behind it** is read at each start, and indexed in memory. It is now kept for 30 s, which
   is as long as a final batch's blobs are. The price: a node that was away for a minute now takes a
   snapshot and copies history, where under a light load it used to replay the log.
3. **fjall's journal.** It is read through on opening, and is not rotated before 64 MB, a figure that
   cannot be set. So history now opens beside the boot gate. Only reads of history wait for it.
4. **A bug: the archive fell behind for good.** Each final proof cost its own sync and about ten turns
   of history's writer. At 75,000 batches, 25,000 were waiting, with their blobs pinned. Now up to 256
   share a sync and a write. Its test is `the_archive_keeps_up_with_far_more_keepsakes_than_the_disk_has_syncs`.
   With only the first three changes a restart still took 455 ms, probably to index those blobs.
5. **Caches.** The blob cache now lets go of pruned blobs, and fjall's has 4 MB where it had 16.

The second or so that remains of a cold start is Raft's wait before an election. It also guards a
live leader's lease, so it was left alone. Under 300 jobs a second, killing all five for a second
paused writes for 3.4 s in all. That is the end of `scenarios/drills/long-absences.toml`, which also
keeps nodes away for longer than the log is kept: every batch was on time and no promise was broken.
A node that never lives for 10 s takes no snapshot by the clock, so its replay grows as it used to.

Under the load memory levelled off near 300 MiB, still creeping by 4% over the second half. We put
most of that down to the allocator. Forcing it to collect every 5 s changed nothing.

## Where the bytes were

A counting allocator gave the live bytes, and a walk of mimalloc's pages their residence. Runs went
from 1,000 batches to 12,000 without a restart, three at a time on 8 cores, or else (\*) on a very
busy machine of 32. The figures are the median node's MiB, and the first node's live MiB.

| | 1,000 | 12,000 | live |
|---|---|---|---|
| known signatures in flat tables, and nothing else | 128 | 207 | 52 → 82 |
| every thread empties its heap | 109 | 166 | 51 → 78 |
| that, a memtable of 2 MB, and smaller caches and log files | 102 | 124 | 41 → 46 |
| the same, but 16 MB and flushed in a lull\* | 96 | 125 | 40 → 46 |
| jemalloc with its background thread, in place of all that\* | 104 | 163 | 52 → 81 |

1. **Idle threads' heaps, 41 MiB.** mimalloc collects only the calling thread's heap, which is why the
   first attempt failed. Now every worker collects every 5 s, while the node uses less than a core,
   and idle disk threads end after half a second.
2. **Two memtables, some 30 MiB live.** fjall keeps the flushed one until the next flush. A small
   memtable works, but makes eight times the files, and a month at the target has 170,000 already.
   So it is flushed twice after 5 s without a write, if 1 MB has been written. At first the two came
   together and freed nothing: `the_second_flush_leaves_time_for_the_first`.
3. **A bug: pruned blobs stayed in their cache**, behind any older one that was still stored. A few
   are, for a verdict's 60 s. Memory fell from 145 to 119 MiB about when they went, just after the reading.
   Its test is `an_older_blob_that_is_needed_keeps_no_pruned_one_in_memory`.
4. **The log's newest file**, up to 8 MB, cannot leave raft-log's cache. It is now closed after 1,024
   records too. A limit of 1 MB was the alternative, but each new file syncs the directory on Raft's thread.
5. **Pages with a few survivors.** After 7,000 batches, 9 MiB of small blocks held 38 MiB of pages. Each
   thread has a page for each size, a long load dirties all of it, and mimalloc gives back only whole
   ones. This remains. Pages of 16 kB in place of 64 saved 3% under load, and were not kept. The table
   of known signatures had an allocation for each, and is now flat; we did not measure that alone.

Of what is there from the start, 27 MiB is the program's code. Another 25 are lookup tables that
raft-log's histogram crate builds for widths that nobody uses. Both flatter the ratio.

## Where the milliseconds were

Lines in the log timed each step of a start.

1. **The unexplained 160 ms was mostly a step in the leader's back-off.** It tried a dead follower
   after 10, 30, 70, 150 and 310 ms, and a start that was a little slower missed the fourth try. One
   logged start waited 155 ms between hearing of the leader and catching up. Now the barrier that a
   returning node asks for ends the back-off, and that wait is 0 to 25 ms.
2. **Indexing blobs: 75 ms after 100,000, and under 25 after 1,000.** The same few blobs keep a whole
   segment, which was read 32 kB at a time. The reads now double, up to 1 MB.
3. **The log** now opens in 24 to 30 ms after either.
4. **History's journal** is still read through, beside the boot gate: 50 ms after 1,000, and 200 after
   100,000. It delays the first page of the ledger, and no vote. It is a sawtooth up to fjall's 64 MB.

**The price.** `coppice bench --seconds 15`, alternately on one VM of 8 cores, before the last two
fixes to the blob store: 2,087, 2,279 and 2,296 µs of CPU a job before, and 2,245, 2,296 and 2,353 after.
The VM slowed throughout, so a cost of 2% or so can be neither seen nor ruled out. fjall's cache is now
1 MB, and its effect on reads was not measured.

## Snapshots

20,000 provers and 300 open batches make a snapshot of 10 MB. Ten clients sent transfers without a
pause for 100 s, on the same 8 cores.

| | snapshots, on all nodes | transfers | p50, p99 | longest wait |
|---|---|---|---|---|
| before | 5 | 98,809 | 9.6, 20.4 ms | 55 ms |
| now | 45 | 106,864 | 8.9, 18.0 ms | 75 ms |

So nothing needed fixing. Nobody proves in that market, so it lacks the leases and accepted proofs
of a working one, and its cores are not shared with 1,700 jobs a second.

## The size of history

A full batch adds 319,668 bytes of keys and values, of which the final proof is 178 kB. After 600 of
them the files held 200,171 bytes a batch, and the memtable up to 16 MB more: call it 0.21 MB.
[Scaling](../docs/scaling.md#what-history-costs) has what a month costs. This is with full log
entries; [thin ones cost more](history-and-repair.md), by about 220 bytes a job, or half as much again.

We found no cheap, large saving. fjall compresses already. The list of a batch's proofs, 44 kB, is of
little use once the final proof is safe, but peers vouch for chapters by their digests, so all would
have to drop it together.
