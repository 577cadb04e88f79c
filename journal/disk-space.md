# Unpaid bytes stopped coordinators: check first, reserve, and then store

**The problem.** A coordinator stored a batch while it checked it, and only the log found out whether its
operator could pay. At `0c25fbc`, three nodes on a tmpfs of 200 MiB each got batches of 64 MiB from a rollup
with a balance of 0. Three were refused and stayed on the disks. The fourth stopped all three nodes. Sending
the request again without its bytes renewed the hold. Paid batches, forgeries and orders had no limit either.
The twelve tests in `crates/coordinator/tests/simulated/space.rs` were written first, and all failed.

## Bytes that are not committed

| option | what it costs an attacker to get others refused | |
|---|---|---|
| A cap in all, beside the one for each account | a name for each 256 MiB, at a tenth of a stake, once | no |
| Evict at the cap | | unsound: a vote promises the bytes until it expires |
| A shorter life for votes on batches | the same, with more uploads | no, and a slow log would then commit nothing |
| Void a batch's votes when the log refuses it | the full fee | a refusal would change the market, and a minority's votes never reach the log |
| **Store only after the check and the balance, and keep half of the cap for accounts with credit** | for a rollup that has paid before, the fee for half of the bytes | chosen |

A malformed or unpaid batch now reaches no disk, under any number of names. What is left is a batch that gets
votes and misses the log: its operator moves the money away in between, or too few nodes vote. Those have the
caps in `replica/reservations.rs`. The price is that a batch's check and its sync no longer overlap. Proofs
still overlap, except on a node that is short, where a forgery must be found before it is stored.

A rollup that has never had a batch accepted has no credit. Somebody with many names who wins that race
again and again can delay it, with a retryable error.

## Bytes that are committed

A vote reserves the batch's data, a proof for each job, and 2 KiB of history for each job. The reservation of
the open batches is a function of the market, so a restart forgets nothing. Each node reports one of three
states with its clock readings, and the market refuses by the majority's. Votes alone would not do: orders have
none, and a refusal before the upload needs an answer that every gateway knows.

The fixed margin is a share of the disk, up to a limit, so that a small disk needs no setting.

**A minority with no space** must apply entries that the others accept. If any one node could have them refused,
one node could stop the network. If it stopped, it would not vote. So it leaves a gap in its history, as it does
after a snapshot, and repair fills the gap later. Whether it may is decided by the market's state at that entry,
and not by its own measurement alone: nodes that share a disk would all skip the same entry.

## On real processes

The same three nodes, with the change:

| step | result | MiB used of 200 |
|---|---|---|
| Four unpaid batches of 64 MiB | `insufficient_funds` | 1 |
| Six paid batches of 16 MiB from one account | three accepted, and then `out_of_space` | 49 |
| Another rollup's batch of 6 MiB | accepted | 55 |
| Another file takes all but 60 MiB on two nodes | a batch and a transfer get `out_of_space`; a new prover finishes all four open batches | 155 |
| One node has 11 MiB left, and the others have space | a batch is accepted and proved; the node stays up, `repairing` | 190 |
| The files are removed | whole, with no restart; the audit passes | 69 |

To repeat it, mount `tmpfs` with `-o size=200m` on each data directory of [the guide](../docs/guides/coordinator.md).
The seeded simulation has the fault `short_disk`, under which no node may stop, and a client that submits unpaid batches.

**Found on the way.** One of the first 500 seeds with the new fault in the list failed, though it never drew that fault.
Repair guessed 1 MiB for every final proof, so with 16 requests lost in a partition its timeout grew to 47 s. It now
works out each proof's length from the batch's record.

**Overlooked at first.** The prover daemon ended at any refusal of its own orders, so a short disk would have
stopped the provers that free it. It now tries again.

## The rules in full

As of release 0.4.0. [The runbook](../docs/runbook.md#a-disk-is-short-of-space) says what to do.

`coppice status` shows each node's *spare* space: the free space, less four *margins* and all that the open batches have
yet to store. A margin is a sixteenth of the file system, and 256 MiB at most. A new batch needs twice its own space,
plus that of its operator's open batches. A backend's proofs each count as the longest that it declares. If it declares
nothing they count as `max_proof_bytes`, so keep that rule low.

Remote workers add their space, but only for proofs and witnesses of over 8 KiB. The coordinator's own disk must still have room for each batch's data and
final proof, for programs, and for up to 13 KiB a job and 8 KiB a witness. A node whose own disk has no such room shows no spare space.

| on one node | the node | if a majority is in that state, or down |
|---|---|---|
| No spare space | votes for no new batch, and keeps a forgery only if its slash pays for the space | batches and paid orders get `out_of_space`; open batches finish |
| Under two margins free | stores no proof either | no job is offered, and every announcement and order is refused, except revoking a hot key; a lease whose proof came in time is not slashed |
| Under one margin free | leaves history to the others, shows `repairing`, and counts as failed. It deletes the proofs of finished batches early, once a majority has all of them | it goes on writing history, or keeps it in memory |

The last margin is for the log. It is enough under any load only on a file system of 4 GiB or more.

**The ballast** is a folder of preallocated files, which keeps other programs from taking the space that open batches need. It counts as free space.

- It holds three small margins of up to 16 MiB. Space above four margins is added to it, up to what the open batches have yet to store.
  While a majority is short of space, the table's last two rows go by small margins, so the open batches finish.
- On a full disk, the log and the proofs are written into the ballast's files, and history and snapshots wait. When the ballast is used up, the node closes its ports until there is space. It loses nothing.
- Stop any program that takes every free byte. Beside such a program, the log uses up about 32 MiB of ballast an hour.
- It needs a file system that can preallocate, such as ext4 or XFS. On any other a node has no ballast. Backups may leave it out.
- Give each node its own file system. On a shared one, a node's ballast grows beyond 256 MiB only while four times its size stays free. Nodes in separate containers cannot detect the sharing.
  For a trial network on one machine, set `ballast = false` in `node.toml`.
