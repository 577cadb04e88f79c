# History is one chapter for each log entry

**The problem.** A node that installs a snapshot has never seen the events before it. It has to serve
at once, never answer "none" for something that exists, and get its own copy in time for the next disk
to fail.

**The options.** Only the third was built.

1. *Put history in the snapshot.* The time until a new node votes would grow with history.
2. *A row for each record, under the key by which it is read.* A node cannot then say what it lacks.
   Ledger serials are dense, but leases and one account's entries are not, so closing a ten-second gap
   would mean comparing two whole tables.
3. *Store each log entry's records once, under its index, with small pointers from each topic.* What a
   node has is then a list of ranges. Any peer can fill any range that it covers, pieces from different
   peers merge in any order, and a search knows which gaps could change its answer.

The price is a second lookup on each read. `cargo bench -p coppice-coordinator --bench storage`, twice,
with a load average near 200 on 32 cores:

| jobs to a log entry | CPU a job | written a job | in tables | ledger entries read a second |
|---|---|---|---|---|
| 1 | 18, 19 µs | 860 B | 350 B | 36,000, 31,000 |
| 20 | 7.0, 8.4 µs | 400 B | 120 to 140 B | 248,000, 290,000 |

Log entries fill up as the load rises, so history is cheapest when that matters. A batch's final proof
and the list of its parts come on top: by their sizes, about 410 bytes a job.

**Every node assembles its own final proof** and checks it, since that needs no trust and no transfer.
A node that comes too late for the parts takes the bytes on which most peers agree. It cannot check
those, as the transactions are gone; the rollup's operator does. Chapters copied from a peer were at
first taken on that peer's word; [lying-coordinators.md](lying-coordinators.md) ended that.

**On real processes.** Three coordinators at 200 jobs a second, with 30 kB proofs and some forgers, were
wiped one after another, 30 s apart, well after pruning had begun. They were whole again 4.0, 7.2 and
6.1 s after starting, on the same busy machine. All 80 batches were final and no promise was broken.

## Bugs found

Their tests are in `crates/coordinator/tests/storage`, except for the second, which is in `log/applier.rs`.

- **A final proof could be lost for good.** The row that says "this node holds it" is written after the
  proof's sync, and is not synced itself. Reads also went through that row. So an idle cluster that
  pruned the parts and then lost power everywhere had the proof on every disk, and could find it on none.
- **A gap that nobody could fill.** Raft may take a snapshot at a new leader's blank entry, which the
  market never sees. A lone node restarting from it lacked a chapter that had never existed. The
  snapshot now carries the index of the last entry that the market applied.
- **One corrupt block would have stopped a node for ever.** When a compaction meets it, fjall refuses
  all writes with the same error as for a full disk, and a restart runs the same compaction. Now the
  blocks are read to tell the two apart. A damaged node treats new chapters as a gap, and replaces its
  table once a peer has everything. It waits for that because three nodes with one bad bit each must
  not all throw their history away.
- **We assumed that fjall checks everything that it checksums.** We flipped one bit at 24 places in each
  of a database's 13 files. Two of the 312 flips, both in a manifest, made rows vanish without an error:
  lsm-tree 3.1.10 writes that file's checksum and never reads it. We now check it before opening. In a
  second run, the only flips that lost rows silently were in the journal, which fjall cuts short there.
  We called that harmless, because the coverage is cut short with it. That is true only of the newest
  journal: see [what went wrong](bugs/history-with-a-hole.md).

## Damage, in full

As of release 0.4.0. [The runbook](../docs/runbook.md#a-disk-is-damaged) says what to do.

| the node finds | the node | you |
|---|---|---|
| A file with a torn or corrupt end | cuts the end off, and fetches that part again. A folder named `*.cut` beside each store keeps the latest 256 MiB of such ends, unless the disk is full | need do nothing |
| Other damage | says so in its log, and fetches that part again. It sets a damaged history aside as `data/history.damaged-N`, and a log as `data/log/damaged/N` | delete those once `coppice status --wait` succeeds. If no peer has the history, stop the node and rename it to `data/history`: most of it may still be read |
| A read that fails | deletes nothing. If for 10 s it cannot read its log, or open or compact its history, it sets that aside like damage, provided that a majority of the members is whole without it. If none is, it stops. For anything else it asks its peers, and shows `repairing` for what it lacks. It tries a segment of blobs again every 10 s, and nothing is written off until that works or you delete the file | start it again when the disk answers. If the error lasts, reboot the machine: after a failed sync a file may be unreadable until then. If it still lasts, give the node a new disk |
| A write or sync that fails | stops. The next start writes those bytes again | start it again when the disk works |
| A format that it does not know | leaves that store as it is, and exits with status 2 | run the version that wrote it. If no other version has run, start the node on an empty data directory |

A worker's blobs are copied elsewhere once a read or a write has hung there for 10 s.

After a failed sync, Linux keeps the bytes readable, and no later sync saves them. So at a start each store rewrites the files that may be unsynced, before it reads them.
After a snapshot, a node serves none of its earlier history until it has followed the chain of pages back to it. Its peers answer meanwhile.

Only bytes that were read, and are wrong, count as damage (`disk/lib.rs`). A read error [deletes nothing](../docs/runbook.md#a-disk-is-damaged).
