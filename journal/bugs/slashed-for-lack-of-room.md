# Honest provers were slashed for proofs that coordinators had no room for

**Found by** an independent model, testing overload on real processes with stock daemons.

**How it showed.** Proofs that were sent in time got no receipts, and their leases were slashed.

| load | where the proofs stuck |
|---|---|
| One farm with 128 proofs of 4 MB, while the checkers were out | The account's 256 MiB of uncommitted bytes. It grew by one proof for each machine, which had 16 slots |
| 256 such proofs, while checks took 3 s | A gateway's 512 MiB, and the 128 MiB that may await one peer's reports |
| 256 proofs of 1.3 MB, on workers' lines of 100 Mbit/s | The lines. No node reported a delay, so there was no grace |

**Cause.** A receipt was a side effect of an examination. The way there led through bounds that only a verdict frees, so receipts waited for other proofs' checks after all.
On the lines, a link's delay was the median wait of pushes in the worker's queue. A proof that was pulled, or whose push was overtaken by a copy, counted as no wait. In a jam most are.

**Fix.**

- The first four requests of a claimed lease are not charged to its account. The lease bounds them.
- A proof that finds no memory, at its gateway or on the way to a peer, is *set aside* (`vetting/set_aside.rs`). Every member syncs it unchecked, and logs a receipt.
  It is then checked from the disk like one that a restart has left, so junk loses its receipts and is slashed.
- A link's delay is the whole time by which a push is overdue, however it ends. A group with no push is no sample.

| option | why not |
|---|---|
| Larger bounds | They move the bug |
| A receipt without keeping the bytes | A staller could fill its own share, and have junk vouched for that nobody can check |
| Report a full room as a delay | The grace ends after five minutes, a prover could bring it about, and one slow backend would hold back every system's offers |
| Time the provers' uploads | A prover chooses their speed |

**Wrong guess.** The three looked like one cause. On the full lines nothing was turned away, and most proofs had reached nobody whole.

**Cost.** A proof that is set aside is stored and checked by every member, where a majority would do. If its prover has stopped, it is paid 30 s after the expiry.

**Tests.** `crates/coordinator/tests/simulated/no_room.rs`. Each of the three has a staller or junk, which must be slashed.

**This fix left three holes,** which have [an entry of their own](jam-noticed-too-late.md).
