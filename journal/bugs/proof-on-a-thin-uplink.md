# A daemon on a thin uplink was slashed by its own copies

**How we knew.** An independent model, testing daemons on bad hosts, gave one 1 Mbit/s up. A proof of 1.3 MB needs 11 s, and leases lasted 35 to 52 s.
The daemon sent 3.5 to 6.4 proofs' worth for each job, and lost 5 bonds of 6. With one coordinator it lost none.

**Cause.** A delivery is one message, so it shows no progress, and was hedged as if its coordinator were frozen. The copies shared the line, and the
attempt's limit ended the first when it was nearly through. The daemon never learnt, because making a proof cleared its strikes.

**Options.** Only the last was built.

- *No hedge while bytes move.* A coordinator that reads slowly would keep the proof until the expiry. Buffers also hide the movement.
- *Go by earlier deliveries.* The first has none, and a gateway can teach any rate.
- *One copy at a time.* That still halves the line, and two of five coordinators may lie.
- *Time a sample to the coordinator that would get the copy.* Only bytes to another can tell a thin line from a slow reader. **Chosen.**

**Fix.** The sample is a delivery with too few bytes, which is refused with `digest_mismatch`. The copy waits for three quarters of the time that
the sample suggests for all proofs on their way, or until the original fails. Attempts and patience get twice that wait on top.
A slow answer holds back only that coordinator's own copy. A proof clears strikes when it has arrived, and one that is late and slashed is a strike.

| line, one run each | proofs' worth sent, before | after | bonds lost after |
|---|---|---|---|
| 1 Mbit/s, five coordinators | 3.7 to 6.4 | 1.3 to 1.6 | 0 in 4 jobs |
| 1 Mbit/s, three | 3.5 to 5.0 | 1.2 to 1.9 | 0 in 3 jobs |
| 512 kbit/s, with a queue of 1 s | 1.9 to 3.4 | 1.2 to 1.4 | 0 in 3 jobs |

At 200 kbit/s, which is too thin, the daemon lost four bonds and took no fifth lease. A slash comes a job or two late.
Samples are rough: with a worker, one first job still sent 2.6 proofs' worth, and took 29 s of its 35.

**Tests.** `proofs_do_not_share_a_thin_line_with_their_own_copies` and `proofs_that_keep_coming_too_late_bar_their_kind_unless_one_arrives_between`.
`a_gateway_that_reads_a_proof_slowly_does_not_pass_for_a_thin_line` guards what held before.

**Cost.** On a quick line a copy leaves one to three round trips later. On a thin one, each coordinator that swallows a proof delays the next copy by
0.8 to 1.8 times the line's time for it, where before all copies shared the line. Two outages that each cost a finished proof its bond, with no win
between them, bar that kind for 2 minutes.

**What remains.** A liar can refuse its sample unread, and so take a share of the line, as before. A machine whose line carries only some of its slots'
proofs in time is not barred, since each win clears its strikes. `max_at_risk` bounds that.

## The wait was too short behind one queue

**Found by** an independent model, testing that fix with workers and a queue of 0.7 to 2 s on a line of 1.5 Mbit/s. It lost 2 or 3 bonds of 4. The copies left after 17 to 22 s, where the proofs needed 29.

**Cause.** The wait assumed that a sample has half of the line, as it does on the tests' line, which serves connections in turn. In one queue a burst has all of it.
And at least 250 ms were taken off each sample for distance, which is 8 s off the wait. The first guess was the workers, which never answered the empty question with a receipt. That was a fault too, but the copies left before any receipt was due.

**Fix.** A sample follows a single byte, and only the difference of their times counts, so distance and queue drop out. The copy waits for all the time that this suggests, from the end of the samples, and longer if more proofs set out.
A worker passes the empty question on to its coordinator.

**Tried first.** To begin both calls at once. HTTP/2 then put 16 kB of the sample before the end of the single byte's call, which halved the estimate.

| four proofs of 1.3 MB, queues of 0.7 and 2 s, one run each | before | after |
|---|---|---|
| BBR | 2 won in the lease's 42 s | 4 won in 34 s |
| CUBIC | 4 won in 34 s | 4 won in 34 s |

**Cost.** On a thin line, a coordinator that swallows a proof delays the next copy by 1 to 2 times the line's time for it, and by more if a deep queue slows the sample.

**Tests.** `proofs_do_not_share_a_deep_queue_with_their_own_copies`, `a_worker_says_whether_a_proof_has_come_by_another_way`, and the guard `thin_uplink`.
