# After 100,000 batches

**The problem.** Memory, restart time and the time until a new node votes must not depend on history:
after 100,000 batches they are to be within 20% of what they were after 1,000. Nobody had looked.

```sh
coppice bench history                            # about a quarter of an hour on 8 cores
coppice bench history --depth 8 --batches 600    # full trees
coppice bench snapshots --seconds 100
```

Each run had one otherwise idle VM of 8 AMD EPYC cores for all five nodes and the load. Batches have
three jobs, and come as fast as they can, about 300 a second. Each milestone is examined after 50 s
of rest. A time is the median of 11 tries, with the worst, from starting the process until the node
is in service, which is after it votes. At the end two nodes, one of them wiped, must give every
final proof, each checked offline, and a ledger that passes the audit. No run has failed that. One
ended early, when a node's port was taken while it was down; local clusters now use lower ports.

**Memory and one node's restart miss the 20%.** So did the wiped node in one run of two, on a VM that
was losing a quarter of its time to its host. The last column is another VM's run, straight to 100,000.

| | before (`b83d6bc`): 1,000 | 100,000 | now (`dfb4a9b`): 1,000 | 100,000 | again |
|---|---|---|---|---|---|
| one node restarts, ms | 719, 770 | 2,434, 2,593 | 191, 353 | **367**, 554 | **350**, 499 |
| and gives a page of the ledger | 731, 782 | 2,447, 2,604 | 204, 365 | **563**, 643 | **445**, 512 |
| all five restart | 2,342, 2,556 | 6,159, 6,645 | 1,125, 1,200 | **1,391**, 1,573 | 1,213, 1,282 |
| a wiped node | 677, 735 | 1,757, 1,941 | 183, 264 | **351**, 550 | 199, 239 |
| and it is whole, s | 2.7 | 123 | 1.2 | 132 | 52 |
| memory, MiB | 104–109 | 335–343 | 106–113 | **243–262** | **259–265** |
| after a restart and 1,000 more | | | 113–126 | **165–180** | **157–177** |
| bytes of history a batch | 2,747 | 2,547 | 2,725 | 2,523 | 2,519 |

We did not find where the restart's extra 160 ms go. After 25,000 it took 203 and 252 ms in two runs.
The suspects are history's journal, whose replay and sync compete with the log's, and the log's last
file, which holds up to 8 MB. Both are bounded, but we have not shown that nothing else grows.

## What grew, and what was done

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

## Memory levels off, but not within 20%

One node's resident memory under the load, in the last run:

| batches | 6,000 | 15,000 | 25,000 | 43,000 | 60,000 | 76,000 | 99,000 |
|---|---|---|---|---|---|---|---|
| MiB | 186 | 240 | 268 | 284 | 291 | 297 | 302 |

It was still creeping up, by 4% over the second half, so a longer run is worth making.

With a counting allocator, after 25,000 batches and a rest, 76 MB were live and 225 resident. The
rest is what the allocator keeps of the peak. A thousand small batches are over in five seconds, so
they never reach that peak, which comes from 40 s of blobs and log, and fill neither the memtable
nor the table of known signatures.

- *Forcing mimalloc to collect every 5 s* changed nothing: 215 to 231 MiB, against 224 to 230.
- *A smaller memtable* would close part of the gap, and was not built. Each flush makes a file of long
  values that stays for good, and fjall opens them all. A month at the target is already some
  170,000 such files, which is far beyond what has been run. Fewer, larger files matter more.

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
