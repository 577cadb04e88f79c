# What a span asks of coordinators, history and the audit

**The problem.** A lease used to be one job, with one input, one proof and one record. A span has a row of inputs, a delivery that names two children, and jobs with no proof of their own.
Programs of 0.3.0 still talk to the same network.

## Inputs

Each job of a row is an ordinary ready job, so `GetInputs` needed nothing. What was sized for one job now goes by the row:

| | before | now |
|---|---|---|
| Enclosures in one update | 32 KiB | that for each slot of a span, up to eight |
| Credit before the claim | 256 KiB | that for each job of the row |
| Pushes | read one at a time | 16 side by side, on both ports. A prototype lost 0.8 s on 8 witnesses by reading in turn |

A worker asks its coordinator for each push, and each answer waited for the peers to say who holds the blob: a round trip over the ocean for each job.

| option | verdict |
|---|---|
| The worker keeps 16 questions open | Not built. 2,048 streams on one connection would hold 32,000 calls, and eight connections would end the link |
| It widens after the first push | Not built. That costs a second round trip |
| **The first push asks the peers about the whole row** | chosen. The others share its answer, and the link's messages are as before |

Each read has a task of its own. In a plain buffered stream, a client that stops reading would freeze a read at the head of the queue for memory, which all connections share.

**A trap.** A notice crosses the worker's link in an encoding with no field names. The one new field of `Assignment` would have broken every worker of 0.3.0 at its first notice, with no span in sight.
The link now has an enum whose first two variants are the old bytes.

## Children

A check's cache, an arrival and a memo all go by the digest of the signed request, which covers the children. Two places did not: the answer to a repeat compared only the proof, and a proof that was
set aside was checked against a task with no children. Abstentions still go by the proof's digest. That gives a prover nothing: it is excused only for bytes that it did send in time.

## History

A span's lease is one record, under its top. A final batch lists each proof once, at the highest job that has it, and a covered job gets that of its nearest ancestor when the record is read.
With 64 leaves in eight subtrees and a crown, that is 9 entries in place of 127. A batch with no span is stored as before.

## The audit

One reward names a span's top. The audit needs no height to see a job paid twice: any proof above a job covers it, so no reward may follow one of an ancestor's.
It cannot see that a span's amount leaves out what a rival had earned, since it has never known a job's work. The outside checker does, from the operator's own batches.

Evidence is read with the first release's schema, which drops a delivery's children. A forger under 0.3.0 could have put junk in that field, and so made its own slash look unfounded.
So children are read only for a slash under rules 8 or later.

## Programs of 0.3.0

**Wrong guess:** that they would merely not see spans. That audit calls a slash unfounded if it lacks the proof system, or if the bond is above a single job's.

| option | verdict |
|---|---|
| No span's bond is above a single job's | Built, and taken out: long leaves would never get spans |
| Refuse that release altogether once spans are on | Not built. Its daemons and operators are promised to work |
| **Refuse it just those slashes, with `unsupported`** | chosen. The audit stops, and says to upgrade: at once for a forgery, and after its timeout for an expiry, which it reads from a list that it asks for again whatever the error. It is known by its user agent, so other clients are not refused |

A worker of 0.3.0 states no release until its first heartbeat, when it is too late to tell it why it is refused. The greeting cannot gain a field, since a coordinator of 0.3.0 would not decode it.
But that coordinator ignores the name in the greeting, and goes by the certificate. So a newer worker puts its release there.

The refusal of a consent is the gateway's, which asks the member that signed. In the command line it would have missed the SDK, and the command line of 0.3.0.

## What the fault harnesses found

| where | what | fix |
|---|---|---|
| The simulation, in a third of its first 34 seeds with spans | Under the policy `duplicate`, a merge inside two held spans got a third lease once rivals had proved its children | The market counts a span against every job that it contains |
| The outside checker, seed 12, its first with the shipped `make_good` | Twice in 8,842 repeats, a late give-back that had since been made good got `lease_ended`. Spans had no part in it | History records that such a lease was given back. To answer `applied` for every delivered lease would have been simpler, and untrue of a first give-back |

The same seed twice met a known limit, [a proof in doubt](bugs/withheld-proof-in-doubt.md).
