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

[The protocol's page](../docs/arrivals.md) has the rule. Streams are not needed to keep a watermark behind its receipts: a node moves its watermark only when it has applied them.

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
