# Honest provers were slashed before anybody reported the jam

**Found by** an independent model, testing [the first fix](slashed-for-lack-of-room.md) on real processes. The last two rows below come from reading.

**How it showed.** 256 proofs of 1.3 MB went to workers with lines of 100 Mbit/s. Four runs had 3, 3, 0 and 1 slashes.

| cause | fix |
|---|---|
| A link's delay was a median of waits that had *ended*. In a jam few do, so a majority reported it 18 s after it began, just as the leases expired. A proof that came a moment sooner was refused as late, and its daemon gave the job back | A push that is overdue counts while it lasts, if no majority can be had without its peer (`strain/links.rs`) |
| A node with no memory for a proof, and no disk to set it aside, kept nothing of it. Its watermark passed, and the lease was slashed while its prover was still being told to try again | A punctual proof that is turned away holds the watermark for 15 s, and each resend renews that. It gets no receipt, so junk gains only time |
| A worker with 1 GiB of undecided uploads said `busy`, which keeps a client on that worker | For a proof it now fails, which sends the client to the coordinator's own port |

**Wrong guess.** Each slashed lease had been given back as "out of time", so we first took the daemons to be waiting for their inputs. But those came with the offers, and no daemon had logged "gave up".

**Cost.** Offers slow down sooner in a jam. A full node can put off every slash by up to 150 s, as its queues could before.

**What is left.** A jam shows only once each of a majority has had one proof whole. Until then it looks like provers that send slowly, which they may choose to do.

**Tests.** `a_proof_gets_a_grace_though_the_lines_are_so_full_that_no_push_has_ended_yet`, `overdue_pushes_count_only_if_every_majority_waits_for_one`,
`proofs_that_find_neither_memory_nor_disk_are_paid_when_they_are_sent_again`. The full worker has none.
