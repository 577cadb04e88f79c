# Five seconds of failed syncs lost final proofs at the next reboot

**How it showed.** Three nodes had ext4 volumes in one thin pool, which was full for five seconds. They started again, said
that they were whole, and finished more batches. After a clean reboot, five of seven final proofs were gone from every node.

**Cause.** Each store synced once at its start, and then took whatever it could read to be durable. But Linux reports a failed
write-back once, and marks the pages clean. The bytes are *stranded*: they stay readable, later syncs succeed without them, and a
reboot loses them. The history's journal then had a hole, and everything after the hole was cut off.

**Options.** We appended 300,000 bytes to a file on a full pool, saw the sync fail, freed the pool, tried a remedy, and mounted
the volume anew. These are the wrong bytes that were left. A sparse file of fixed length, as the journal is, gave the same picture.

| remedy | ext4 | XFS | btrfs | cost |
|---|--:|--:|--:|---|
| Sync again, as before | 293,837 | 293,730 | 296,953 | |
| **Write the file over itself, and sync** | 0 | 0 | 0 | No free space, except where the file system copies on write |
| The same with `O_DIRECT` | 0 | 0 | 0 | Alignment, and not every file system has it |
| Copy to a new file, and rename | 0 | 0 | 0 | Free space, which a node that starts on its ballast lacks |

Dropping the pages from the cache had been tried before, and the network did not come back.
We guessed that a write in place would fail on ext4, by leaving the extent marked as unwritten. That guess was wrong.

**Fix.** Every start rewrites, before it reads, the log's newest file, the history's journals, and the segments that were still open
(`disk/rewrite.rs`). The order matters: a stranded page that left the cache between a read and the rewrite would be trusted, and lost.

- There is no mark of a clean stop. Release 0.1 can run on the same directory during an upgrade, and would not clear one. It also stops cleanly with stranded bytes.
- Segments can hold gigabytes, so the writer *seals* each one that it has finished, and a start skips those. The seal is the file's sticky bit.
  A note beside the file would need space, and could outlive a segment whose number is used again. A read-only file could have no hole punched in it.
- Release 0.1 may have left stranded bytes in any file of the log. `rewrite_data_dir` rewrites all of them, with the journals and segments, and opens no store.

**Test.** `testing/outside/cases/thin_pool.py` stages the fault on five ext4 volumes. With 0.1.0 the nodes are not whole after the reboot, and now the case holds.
`tests/disks/failed_syncs.rs` needs no root: its own `fsync` strands bytes of real files, and its own `pwrite` notes which are written again.
The simulated disks strand bytes too, in the seeds from 40,000,000. The planted bugs are `blob-not-rewritten`, `history-not-rewritten` and `log-not-rewritten`.
The log's rewrite lies below the simulation's seam, so only the real files can catch the last.
