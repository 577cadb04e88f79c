# A backup that needs no stop

**The problem.** A backup was `tar` of a stopped node. A new user's first restore took two pages and three failed tries: the list of files lacked `node.toml`, and nothing named `replace` for a new address.

## Who reads the stores

| option | verdict |
|---|---|
| The node writes the backup, on a call | It needs a new authenticated call, and works neither on a stopped node nor while the previous release runs |
| `tar` of a running node | A compaction deletes tables that the copied list names, and the log can be purged past the copied snapshot |
| Hard links in the data directory, as RocksDB's checkpoints | It writes into the node's directory, and a crash leaves links that hold space for good |
| **Another process opens every file, and lists the folder again** | Chosen. If nothing changed, the open files are one instant's. The node has no new code, and a crash leaves nothing in its directory |

Each store is then as a crash would leave it, but they must also fit each other. The history has to reach the snapshot, and must not pass the log: a rollback writes other entries
in those places, and the node then disowns its whole history, which may be the last copy. A node's log has a writer of its own, so the files may lack an entry that is applied, and no order of reads is enough.
The log is therefore read once it has a reading that the node made *after* the history was pinned. That also gives the promise: the backup has all that was acknowledged before it began.

Blobs are punched out of open files 30 s after finality. So the segments are copied first, and those that have changed are copied again.

## What makes it whole

Release 0.4.0 called a backup whole if its bytes were as they were signed. [Three](bugs/backup-lacks-final-proofs.md) [different](bugs/backup-of-a-repairing-node.md) [losses](bugs/damaged-backup-called-whole.md) passed that test.
Now a backup is whole only if a rollback to it keeps all that is kept for good, and one check (`backups/inspection.rs`) decides that for all four commands. The options were weighed by reading, and only the chosen ones were built.

| how to know | verdict |
|---|---|
| Ask the node whether it is `repairing` | It misses rot that the node has not met, and the proofs of the last half second. It says nothing of an existing file |
| Read the table's gaps and pending rows | It misses the batches that only the log makes final, which are the ones that were lost |
| Start a whole node on the copy | It writes history for entries that may never be committed, and `rollback` checks a real disk |
| **Apply the log to a bare market, and follow the chain of pages from the head that it gives** | Chosen. The chain needs no trust in the table's bookkeeping |

| how to get the proofs that a copy under load lacks | verdict |
|---|---|
| Copy again until one is whole | At ten final batches a second, most copies are not |
| Pin the history after the log | The history is then ahead of its log, and is disowned after a rollback |
| Have every node store each final proof as a blob | It doubles those writes for ever, and leaves the race |
| Ask the API | The backup would need a majority, and would wait among strangers just when the node is busy |
| **Pin the history a second time, and add its proofs to the copy as blobs** | Chosen. A node seeks a final proof among its blobs anyway, so 0.4.0 restores such a file too. It costs a second copy of the history |

- **What the network has written off does not count against a backup,** or one lost proof would end all backups. Nor does a missing input of an open batch, since a stranger's failing batch would do the same. Both are counted.
- **`restore` refuses nothing for this.** It gives nothing up, and a member may need only its key. `rollback` refuses, on the member whose data is to be kept.
- **The history store is not read.** The table's copy of the catalog says what is there, and the backup says that it needs that.
- **Only its own release can apply a log.** So the next release runs this one's hidden `inspect-data`, and reads the verdict as JSON. A log of 0.3.0 or earlier has no such program: its table and blobs are checked, and it is not called whole.

## What a restore may do

- **It makes an ordinary old disk.** With no stamp, a disk of under an hour counts as young, and three restored nodes would start a network that lacks acknowledged writes. So the archive has a stamp that fits no files, and even `tar` restores that.
- **It never rolls back.** From one machine, a majority that is down looks like one that is lost. The command says both ways, and `rollback` stays the one act that gives writes up.
- **It replaces no data,** which may be newer, and it moves an anchor only forwards.
- **The key is in the file,** encrypted, since a forgotten key ends a member. The key also signs the file, because `node.toml` names programs that the node runs. So each backup proves that the password still works.

## Measured

Three nodes on a busy machine, in the test profile, under two batches of 32 leaves a second. The large file is the small one's data with 450 MB of padding. A backup includes its wait of 0.5 s.

| seconds, one run each | 51 MB | 563 MB |
|---|--:|--:|
| `backup` | 0.8 | 2.5 |
| `verify-backup` | 0.08 | 0.28 |
| `restore` | 0.3 | 1.3 |

Those times are from before the check. 25 backups in a row all opened with no damage. A node that release 0.3.0 ran was backed up and restored too.

## Wrong guesses

- That the log should be read first, as history is synced before each snapshot. That leaves history ahead of the log nearly always.
- That `node.toml` could be restored as it was. Its absolute paths would aim a trial restore at the live node's data, so the backup has the names of `coordinator init`.

## The order of reading

A backup (`coordinator/server/backups/`) is read from outside the node: the snapshot, then the history, and then the log, once that has a reading which the node made later.
So its history lies between its snapshot and its log's end, as a rollback needs. It carries a stamp that fits no files, so it counts as a copy however it is unpacked.
