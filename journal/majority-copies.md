# A majority's copies, pushed from worker to worker

## The problem

Every coordinator took in and stored every byte. With proofs of 1.3 MB, `coppice bench` on 32 cores fell to 32 jobs a second, and wrote 24 bytes
for each byte won. Five copies explain only 5 of the 24.

## The rest was races

Release 0.1.0 ran that benchmark on four shared cores, with three batches open. Their winning proofs are 2.0 GB. After 165 s the batches were not final, and
one node had filled 137 segments, about 8.7 GB. A store keeps one copy of a digest, and compaction moves at most 16 MB a second. So most of
those bytes were rival proofs: three or more proofs for each job.

The benchmark has 1,200 slots and at most 768 ready jobs, so machines are idle. A job has 1 ms of work, and is overdue long before its bytes have reached
three disks. It is raced, and the copy queues behind the proof that it races. That makes the next job later still. A lease's expiry allowed for its bytes,
but nothing in the decision to race did.

Now a job is not raced in two cases (`market/lease/transit.rs`):

- A majority's receipts for its proof are in the log. That lasts for as long as a queue of checks may be.
- Its proof takes longer to move at 20 MB/s than to make. That lasts until expiry or silence, and for at most a quarter of the batch's time over all levels.
  Receipts alone come too late here: a receipt takes 250 ms and a commit, and the job is overdue sooner.

The second rule applies only where bytes outweigh work, as in the benchmark. It changes nothing for a proof of 1.3 MB that takes over 65 ms to make.

## Decisions

Only the chosen options were built. The others were rejected by argument, or by the attempt in `21b9819`.

| question | chosen | the other option, and why not |
|---|---|---|
| How do the bytes reach the other holders? | A push, beside the parcel | A pull after the parcel costs a second round trip. So only a resend, which most members do not need, is pulled |
| What does a worker offer? | `fetch`, `store`, `check` and `push` as separate calls | One call for all. A receipt needs "the bytes have come" before the check ends, and short disks check before they store |
| Is the gateway a holder? | Yes, unless its checks are costly | Always. One busy gateway then checks every proof: 995 ms against 320 in the earlier attempt |
| When is a silent member passed over? | After 0.5 s, plus twice the time of the first report or of a usual majority | A fixed time. Under a backlog that adds two thirds to the load |
| Where does a client's second copy go? | To the members whose receipts are in the log | To the next majority on the rota, which makes up to five copies just when disks are slow |
| How is a worker pruned, and how are its losses found? | Every 2 s it is told all that is needed, and says what it has | Messages for each deletion. A lost one, or a restart of either end, needs a protocol |
| Where is the list of workers? | Announced by each coordinator, outside the log | In the log. It is only advice, and a worker that flaps would write to every disk |
| How is the stand-in's final proof made? | From prefixes, asked for in one request. The root is pulled whole, and the final check ties the rest to it | From whole proofs, which sends every byte to every node again. Or prefixes in the verdicts, which put 178 kB a batch in the market's state |
| Who reports missing inputs? | Repair. After one report every member tries to get them | The member that a prover asks. That depends on each client going round a majority |
| What does a majority's report do? | It excuses the job's leases | It ends them. A prover that read the inputs earlier may be making the one proof that saves the batch |

## Numbers

| | 0.1.0 | now |
|---|---|---|
| Blob bytes written for each byte won, on 1, 3, 5 and 7 simulated nodes at rest | | under 1.1, 2.1, 3.1 and 4.1 |
| Three batches of 1.3 MB proofs, on four cores that a compiler shared | not final after 165 s | final within a minute, in a debug build |
| Segments that one node filled for them | 137 | 22 and 22 |
| Bytes written for each byte won, while measuring | | 3.9 and 3.7 |

These are one run of the old code and two of the new, not in turn. They show the cause, and no rate. The gains of the copies and of the rule on races were not measured apart.
On those cores an acknowledgement took up to 11 s, so some proofs came within 5 s of expiry and went to all five.

Then `e6bbcdb7` was timed in turn with 0.1.0 on 32 cores, with `--seconds 10`, in three pairs. The host was noisy, and its disk wrote about 1.1 GB/s.

| jobs a second | 0.1.0 | `e6bbcdb7` | bytes written for each byte won | coordinators' CPU a job |
|---|---|---|---|---|
| Tiny proofs | 6,747, 7,248, 7,359 | 6,497, 6,400, 4,595 | | 3.0 ms, against 2.7 to 2.9 |
| 250 kB | 301, 398 | 586, 712, with a p99 of 2.5 to 3.3 s | 3.4 to 4.1 | 15 ms |
| 1.3 MB | unfinished after 75 s | 156, 241, 204 | 3.4 to 3.6 | 48 to 57 ms |

**The collapse is gone, but the targets are missed.** They were 320 jobs a second at 1.3 MB, 2.3 times 0.1.0 with a p99 under 1 s at 250 kB, at most 3.6 bytes written, and tiny proofs no slower.
That disk allows about 280 jobs a second for three copies of 1.3 MB. The commit has other changes too, and the loss on tiny proofs has not been traced.
Nor has the CPU at 1.3 MB. The first suspect is the copies that clients send to other gateways once an answer takes a second.
Runs with `--check 20ms --worker-cores 1`, with one worker and with four, did not finish in 75 s, so growth with workers is not shown.

## Wrong guesses

- **That a simulated check takes its time before it has a result.** The result was there at once, and only the core stayed busy. A test of junk passed because of that.
  A worker's answer now comes when the check ends.
- **That a stranded proof stays stranded.** Two tests left a proof with nodes that could not log it. Its holders now offer it to everybody before the expiry, and it is paid. Those tests use short proofs, and each has a twin with long proofs that requires the payment.

## What it costs

- A frozen member delays the long proofs that it was given by 0.5 s. With five copies it delayed nothing.
- A blob has no spare copy, so a coordinator that has lost a worker counts as failed until it has repaired.
- A gateway lacks two in five of a merge's inputs. It pulls them while the offer is on its way. Inputs of a little over 8 KiB ride with the offer less often than they did.
- A push starts when all the bytes have come, and not with the first. The wait of a pull is not yet counted in a node's reported delay, as that of a push is.
