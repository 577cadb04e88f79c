# Receipts in the log, in place of an inquiry

## The problem

A coordinator kept to itself that it had a proof, until the lease expired. Each fault in between then needed a way to carry that private knowledge:
[an inquiry](bugs/slash-on-a-forgetful-word.md) after a reboot, doubts with and without a witness, [inherited doubts](bugs/change-of-members-slashes-a-proof.md),
[exhibits](bugs/false-answer-to-an-inquiry.md) and [refutations](bugs/forgery-unchecked-after-a-restart.md). Three tests still showed a staller that kept its bond.
And the scheduler could not see that a proof was only waiting for its check.

## The options

| | log records for each job | |
|---|---|---|
| Keep the inquiry | 2 | The three cases stay open. Each needs another field on a doubt |
| Every vote in a signed stream (`21b9819`) | 4 | Receipts lived in memory until logged, so a power cut could slash an honest prover |
| **A receipt only for a request that is undecided after 250 ms** | 2, and 3 to 5 receipts in batches when slow | Closes the three cases |

[The protocol's page](../docs/leases.md#arrivals) has the rule. Streams are not needed to keep a watermark behind its receipts: a node moves its watermark only when it has applied them.

## Smaller decisions

- **A reading reports the gap.** A prototype sent it in a record of its own, and had to keep a lost disk visible in its readings until that record was in. Now one reading reports the loss and first moves the watermark.
- **A receipt carries the signed request.** With two records, a liar could state any signer for a request, and so make its key seem revoked. The price: a leader that censors one prover
  also holds up the watermarks, and so every slash, until it is replaced.
- **An abstainer gives a receipt too.** Otherwise a member that lost the proof with its disk, and one that never had it, would slash a lease with no receipt at all.
- **An upload that is only queued holds the watermark, and gets no receipt.** My first plan gave it one. But a prover can hang up before its junk is stored or checked, and nobody would ever withdraw that receipt.
- **The log's date wins.** A node that has lost its disk takes the date of its own receipt from the log. Otherwise a late resend could make it withdraw a true receipt.
- **At the upgrade** every watermark starts at zero, since the old one covered only expired leases. A doubt becomes a gap, and a receipt in its witness's name.

## The cost

A proof that is decided within 250 ms costs nothing more. Among three simulated nodes with checks of 300 ms, the log sent 1,614 bytes more for each of 64 proofs than with instant checks.
That is about 200 bytes for each receipt and hop, beside proofs of 50 kB and more. By calculation, an undecided proof adds 53 bytes to the market's state, and 25 for each receipt.
A node logs at most 1,024 receipts in 200 ms, under eight signatures.

## The model

`market/lease/slash_rule/model/` drives the real rule and the real state of watermarks, for one request and four moments of time. In CI each network has one stop of a node, or two among three members:
1.7 million states in under 10 s. Five members with two stops pass too, with a liar (15 million states) and without (31 million).

Each of nine weaker designs slashes a punctual proof after one stop at most: a watermark that does not wait, no journal, no gap after a reboot, a lost disk taken for a reboot,
gaps that time out, no word from former members, no hand-over, a hand-over with an uncovered gap, and a revocation that is final.

The model leaves out withdrawals, give-backs, abstentions, the lag of a replica, and the end of the wait for a liar's watermark. That last one is the weak design "gaps that time out":
a leader that censors receipts for five minutes, while another holder has lost its disk, can get a proof slashed. Censors are replaced long before that.
A liar's own copy counts for nothing, so the honest holders must be a majority.

## Arrivals in full

As of release 0.4.0. [Leases](../docs/leases.md#arrivals) has the outline.

1. A request comes, with all its bytes. The coordinator dates it by the lease clock, and syncs a *memo* in a journal on its own disk (`coordinator/arrivals/journal.rs`).
2. Most requests are decided within 250 ms, and need nothing more. For the rest, and for every give-back, the coordinator logs an arrival, which carries the prover's signed request (`coordinator/arrivals/logger.rs`).
   It does not wait for the proof's check. It logs up to 1,024 in a round, 200 ms apart.
3. Each clock reading carries the coordinator's *frontier*: the time before which every undecided request has its arrival applied (`coordinator/arrivals/frontier.rs`).
   The frontier also waits for uploads that are dated and still queued, for up to 15 times `slash_delay`.
4. If the proof is junk, or turns out to be late, the coordinator withdraws the arrival for good.
5. A delivery with a majority's arrivals is sent again by its holders, 30 s after the expiry. So it is paid even if its prover has stopped.

A give-back goes into the log only once a majority holds no proof of its lease that may be forged. So it cannot overtake a forgery, and its arrivals keep it in time meanwhile.

A majority's arrivals also tell [the scheduler](../docs/scheduler.md) not to race a job whose proof only waits for its check.
If the delivery is [its claim too](../docs/real-time.md#a-delivery-that-is-its-claim), they keep its offer from lapsing.

## The slash rule

A lease is slashed for expiry only when:

1. a majority has frontiers past the lease's *deadline*, the [last moment](../docs/leases.md#making-good) at which a request could count, with their gaps covered; and
2. a majority denies each request for which an arrival stands.

A member *denies* a request when its frontier passes the deadline with no arrival for that request, unless the request could have come in its gap. The revocation of a hot key ends the time in which that key's requests could come.

Each earlier set of members must agree too, for the time until its change became joint. An old member endorses a change only once its frontier has passed that moment and its gaps are covered.

The same rule, applied to the expiry, says when the record counts the miss.

After the last moment, a proof is paid only on a majority's word that it came in time. A lease that is neither paid nor slashed is excused after at most 60 times `slash_delay`.

## Gaps

A *gap* is the time from a coordinator's last frontier to its next boot, if its journal may have lost memos (`market/clock/frontiers.rs`).

| after | the coordinator cannot deny |
|---|---|
| a restart of its process that finds every memo | nothing: there is no gap |
| a reboot | a request that some coordinator had by the gap's end |
| a known loss: a memo is missing, or the log is shorter than its last reading said | any request for a lease that was claimed by the gap's end |

A gap is *covered* once every member that was heard from in the last 10 s has a frontier past it. If a majority had a request, the log then has an arrival for it.
Until then the coordinator shows `repairing`, and counts as failed. A liar's frontier may stand still, so the wait ends after 30 times `slash_delay`.

## When there is no room

Slow checks can fill the memory for proofs, at a gateway or on the way to a peer. A further proof is then *set aside*: every member syncs it unchecked, and logs an arrival.
Its prover may be told `busy`, and should send it again. Meanwhile each holder checks it from the disk, so junk saves no bond.
A member whose disk is [short of space](../docs/runbook.md#a-disk-is-short-of-space) may be unable to set a proof aside.

## The model

The rule is in `market/lease/slash_rule/`. Its model tries every order of requests, arrivals, readings, lost disks and a change of members, beside a liar and a censor:
