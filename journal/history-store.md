# Old history moves to an object store, under a catalog that the node signs

**The problem.** Every coordinator kept all of history on its own disk: 1.8 TB a month at the target of many jobs. A wiped node copied all of
it before it was whole, which took [two minutes after 100,000 tiny batches](longevity.md). Three things grow for ever: pages with their pointers, final proofs,
and forgeries. All three are rows of one table, and all three move.

## The choices

Only the last option of each list was built. The others were rejected on paper, so their figures are arithmetic.

**Whose word a wiped node takes.**

1. *Volumes in the replicated state.* Every node would have to cut history at the same places, with or without a store, and the rules would change.
2. *The chain of pages alone.* It is checked only backwards, so by reading everything. It says nothing of an index that leaves a row out.
3. *Two peers' digests.* Peers without a store have none.
4. *Its own signature, and one link of the chain.* The key outlives the disk. The signature shows that the node checked those pages when it sealed them. The link
   shows that no rollback has replaced them. No message between peers is new.

**How a read finds its volume.**

1. *Pointers stay local.* They are about a tenth of history, so the disk is not bounded.
2. *A local row for each account and volume.* Up to 1% of history with 20,000 provers, and a wiped node must rebuild it.
3. *A merged index in the store.* It needs merges of terabytes, and deletions.
4. *A tree over time, in which each part has the first and last place of each subject.* The node holds at most seven parts of each height: a month has seven heights.
   Copying the path at each insertion would leave garbage, so parts wait in the catalog until eight make a group. The price is the catalog's size, some 20 bytes
   for each active account and part, or 10 MB with 20,000 busy provers. Volumes then grow to eight times that. This was not measured.

**Damage.** The same pages always give the same volume, so a damaged one is made again from a peer, under its old name. Only a group knows its members' names.
A lost group makes a gap of its whole range, which is then copied again. That is costly, and rare.

## What a second reading found

None of these lost data or gave a wrong answer. The first two were shown by tests that failed before the fix.

- **The disk was not bounded.** Each write to the table leaves a stub, and nothing deleted stubs. A short benchmark cannot show that. A compaction now deletes
  those that are older than every journal. It counts the journals' writes for that, so the check at a restart is unchanged. Keeping a fixed number of stubs was rejected: a wrong guess would call a sound table damaged.
- **One unreadable object was an outage for ever.** A server's error for one object looked like any other, and the scrub read that object again and again, so it was never mended.
  After a failed read the node now writes a canary and reads it back. Two failures with a sound canary after each count as damage. A `HEAD` could not be the control, since a server may answer it from metadata alone.
- **A group was given up although the node had it in its cache,** which costs a copy of its whole range. It is now written again. A catalog is also set aside before any that names less.
- **A compaction asked for up to 1 GB of room,** which a disk may lack after a long outage. It now falls back to small steps.
- **A space in a bucket's name or a newline in a key's id** reached the library unchecked. Both are refused at the start.

Two suspicions were wrong, and have tests now. A power cut between any two calls to the store loses nothing. And nodes that share a bucket which is
empty for a while cannot all give up the same group: each shows its own damage before it asks whether a peer is whole.

## 20 GB under a bound of 2 GB

The benchmark `history_store` with the arguments `20 2` and `2 2`: the code of `453205c1` with the corrected pace, in the test profile, one run of each.
It is one node's storage alone, with made-up batches and SeaweedFS 4.09, on tmpfs and four shared cores.

| history | 2 GB | 20 GB |
|---|---|---|
| peak on disk | 841 MB | 854 MB |
| peak memory, whole run | 285 MB | 418 MB |
| peak memory, last tenth that was printed | 274 MB | 332 MB |
| a wiped node is whole, five times | 0.52 s three times, 2.0 s twice | the same |
| a final proof and 500 entries, from anywhere | 18 ms | 27 ms |

The long run's peaks of memory for each 2 GB were 299, 288, 283, 298, 300, 332, 418, 341 and 332 MB. The benchmark does not print the last tenth's.
**So memory within 20% is not shown.** Seven of the eight later peaks are within 14% of the first, and one is 40% above it. Its cause was not traced.
No bound above 2 GB was run, so compaction in steps, which tables over 1 GB take, is untested.

## Real processes

`testing/history-store-drill.sh`, with a release build from just after `453205c1`, on four cores that the benchmark shared. Three coordinators had one SeaweedFS 4.09 bucket,
a bound of 1 GB and 613 jobs a second for 16 minutes. One node was killed. The store was frozen for 45 s, and then dead for 45 s. Then a node was wiped.

- All 1,152 batches were final inside their 60 s, the slowest in 28.2 s. The cores were overloaded at times, also before the faults.
- The wiped node was whole after 7.6 s. It ended with 90 MB on its disk, and 390 MB in its store.
- `coppice audit --full` passed when pointed at each node, over 688,771 entries.
- During the audits SeaweedFS answered some reads with 500, and logged a closed connection of its own. The nodes took that for outages of a second or two. The cause was not traced.

## Wrong guesses

- **Eviction first took the lock that replacing a damaged table takes.** That lock is fair, and a client that stops reading a stream can leave a search holding it. One such client
  would have held up every read. Now an eviction waits for nobody, and a search that it overtakes looks at the coverage again. For the same reason a read of the store runs in a task of its own.
- **We expected readers to notice a store that hangs.** A peer gives up after 2 s, and a call's limit is 3 s. So no call ever timed out, and every old read waited: 98 s in a test that now takes none.
  A probe runs every 2 s.
- **A volume could not be mended while another node's store was damaged too.** The random faults found it. A replayed log had pinned the volume's final proofs, and obtaining
  one searched for its record, which takes two peers. The record is in the page that is being sealed.
- **The first benchmark showed 850 MB of memory,** and as much without a store. It ran on tokio's default pool, with 133 threads and a heap for each. A node's pool is smaller.
- **fjall has no way to compact one range.** A strategy of our own cannot be written, since it needs a private type. So small tables are compacted whole, and large ones in steps by fjall's own strategy with tiny levels.
- **Those steps at first freed nothing,** and no run had tables large enough to reach them. A level of 64 MB holds the deletions of gigabytes. In a model with 514 MB of live rows, the tables grew
  to 6.2 GB. With levels that have no room at all, they stayed between 514 and 645 MB.
- **SeaweedFS 4.18 takes no writes for its first 15 s,** which doubled the time of the test. CI installs 4.09.
- **The first long run's disk grew from 1.05 to 1.38 GB between 2 and 8 GB of history, which looked like a leak.** The benchmark paced its load by 310 kB a batch, and a batch takes 335.
  So 7% of history piled up unsealed. We stopped that run and corrected the number. It did show a cost: one task both seals and compacts, so a node with a backlog compacts more often, and seals more slowly.

## Leads that were followed up

An independent model listed these after testing on real processes. The question for each was whether it can lose data.

| lead | finding |
|---|---|
| Evicting an old page deletes a forgery that a newer page needs | True. [Fixed](bugs/proofs-only-in-the-store.md) |
| A catalog that fails its signature is replaced with no copy | True. [Fixed](bugs/unread-catalog-overwritten.md) |
| One failed read of the table's catalog gives an empty one | True, by reading. It is now read again until that works, or the table is known to be damaged. Nothing is stored meanwhile |
| Nodes that each lack one group wait for one another | True. [Fixed](bugs/lost-groups-wait-for-each-other.md) |
| A failed read in `recent.rs`, `checked.rs` or the table's scrub | No loss. The first starts its search at zero. The second falls back to reading each page, with its check. The third keeps the node from being whole |
| A failed read in the shelf, or in `gather` | No loss. The keepsake counts as not held, so its pending row stays, and it is fetched again |
| A link under 1 MB/s never takes a volume, or a store takes no writes | No loss. Only a volume that has been read back is evicted, and a node with a gap stays `repairing`. The guide now gives the limit |
| Readers of a slow store use up the strangers' turns, and a peer serves old pages slowly | No loss: both only delay. Neither was measured |
| Compaction in parts, for tables over 1 GB | It is fjall's own compaction, at the sequence number that fjall calls safe. `compaction_in_parts_frees_deleted_rows_and_keeps_the_others` checks every row of 8 MB. It has still not been run at its real size |

## The rules in full

As of release 0.4.0. [The guide](../docs/guides/history-store.md) has the outline.

| key | meaning |
|---|---|
| `url` | The bucket, and any prefix. A node writes under `NETWORK/ADDRESS/` there, with a SHA-256 checksum, which Object Lock needs |
| `local_bytes` | The most that `data/history` may take, and at least 1 GB. The newest history stays there, up to a quarter of it. The log and open batches come on top |
| `endpoint` | The server. Leave it out for Amazon's |
| `region` | The bucket's region. The default is `us-east-1` |
| `credentials` | A TOML file that sets `access_key_id` and `secret_access_key`. Leave it out to use `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and the other `AWS_` variables |

Credentials are read at the start. The node asks no metadata service for any.

History is written in *volumes* of about 16 MB, each named by its digest. A small *catalog*, which the node signs with its own key, leads to all of them by digests.
The node reads a volume back when it has written it, and again just before it deletes the local rows. Every later read is checked against those digests.
If anything but the node's current catalog is in its place, that is first copied under its digest, which the log gives. The object `former` lists the volumes of such catalogs, and the node looks there for whatever no peer has.
Only those two objects ever change. Set no rule that expires objects, or that moves them to a class which must be restored before a read.

| what happens | what the node does |
|---|---|
| The store is out, refuses writes, or answers 404 with anything but `NoSuchKey` | Batches, the log and recent reads go on. A read of old history goes to the peers, or fails with `unavailable`. Nothing is deleted, so the disk grows, beyond the bound if the outage lasts. About half of the bound is free for that |
| An object is missing, unreadable, altered or swapped | The read goes to the peers, or fails with `unavailable`. The node shows `repairing`, and makes the object again from its peers. If no peer has that history, restore the object |
| The catalog is missing, unreadable or altered | A running node writes its own copy again within a minute |
| The catalog is unreadable at a start | The node shows the trouble, and stores nothing. It replaces the catalog after 15 s if it has its own copy and lacks no history. Otherwise it waits five minutes, and until it or a peer has all of history |
| The disk is wiped, or restored from a backup | The node takes up its catalog, if the signature is its own and the history is that of the replicated log. It copies only what came after |
| Both the disk and the catalog are lost, or the node has a new key | All of history goes from the peers to the store, past the disk. The node is `repairing` until then |
| A proof that was [written off](../docs/data-plane.md#what-is-lost) turns up | Within about a minute of getting it, the node writes its volume again |
| The network is rolled back | The node leaves out the volumes of the lost history. They stay in the bucket |

After each start, and after any damage, a node is `repairing` until it has seen every object that its catalog names. That takes one request for each volume, 32 at a time.
If the store is out for the first 10 s, a node that has seen this bucket before, and knew of no damage, is whole all the same. No change of members counts on its copy until the store is back.

Releases before 0.4.0 percent-encoded a prefix's letters outside ASCII, and marks such as `~`: `~team` became `%7Eteam`. The node still reads there what it finds nowhere else, so keep or copy both folders.

Release 0.2.0 could keep recent final proofs only in the store, and did not fetch them when the store was given up. After the upgrade, a node that has or had a store looks through its disk once,
and fetches what it lacks from its store or its peers. If no node has a proof any more, give one node its old bucket back.

- A read of old history takes a few requests to the store in turn. A page of a rarely used account takes that for each 32 volumes with one of its entries.
- A request may take 3 s, and a second more for each MB. Over a slower link nothing is stored, and nothing leaves the disk.
- A running node samples one volume a second, which finds a missing one. An altered byte is found only when its block is read.
- The catalog takes about 20 bytes for each account that is active in each of its few dozen parts, and is written with every volume.
- It has been tested against SeaweedFS over HTTP, and not against Amazon's S3. No `local_bytes` above 2 GB has been run, and much larger tables are compacted in another way.
