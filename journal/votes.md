# Votes in the log, and a lease that is delivered

## The problem

A gateway gathered a majority's verdicts outside the log, and logged them as one record. So the log could not say
"delivered, not yet checked", and four mechanisms guessed at it: a time of receipt in each verdict, one watermark for all
leases, a grace that followed the claim delay, and abstentions. Three entries here are called "A wrong slash". The
watermark was global, so one prover could put off everybody's slashes for ten minutes.

## Counting

Each coordinator logs its own receipt and vote, and the market decides at a majority of matching votes.

| question | chosen | the other option, and why not |
|---|---|---|
| What bounds the votes on a lease? | A quota for each member: 4 proofs for each member that may pass it some. Over it, the member loses its own oldest | One list of 20 for the lease. One liar, or a prover that sends each member other bytes, would fill it |
| What is kept of an undecided vote? | Digests of the seal and of the manifest. The deciding vote brings the real ones | The values. A liar could put megabytes into every lease |
| When is the task compared? | At the deciding vote | At each. That builds and hashes a task three times for every proof |
| Who holds a proof? | A bit mask and the number of its era. Another era, or a change under way, means everybody | Rewriting every mask at a change of members, or 60 bytes of addresses for every job |
| When do two votes against a proof match? | On the same signed request, which each attestation covers | On the same bytes. A prover can sign those in several ways, and the evidence would then not add up |

A vote that only counts returns before the scheduler runs.

## One rule for a slash

A lease is slashed for expiry when a majority of the members have each passed its expiry and 10 s, with no receipt on it.
If any member has a receipt, the margin is 30 s. A receipt that its own member has since voted against protects nothing, or
five different pieces of garbage would save a bond. While disks are short a forgery is not kept and gets no verdict, so the member logs that it
has *discarded* it, to the same effect. A proof or a give-back counts for as long as its lease is open.

The old rule slashed after ten minutes whatever the coordinators said. The new one excuses the lease then, because a
leader that starves two members must not be able to wait an honest prover out.

## How long a job waits for a verdict

A delivered proof may be poison, which kills every checker. So its job cannot wait for ever, and its prover has to be stopped.

My first rule was a timeout: 10 s, or half the time to due. Under threefold overload it failed. The first wave of offers goes out
before any capacity is known, its queue is longer than the timeout, and so every job in it was proved again. With no
limit on offers, and leaves of 90 s, that rule gave a goodput of 0.46 and 113% extra work.

A queue is served in order. So a proof is lost when one that came 10 s later has had its verdict, or when no verdict has come
for 10 s. TCP's RACK finds lost packets in the same way. With that rule alone the same run gave 0.84 and 12%.

A lost proof's lease is *stuck*. Its job is offered again, and its prover gets no more of that system's jobs until a verdict
comes or the lease is excused. If it was overtaken, that is a strike. There were two waits before an excuse, of 2 and of 10
minutes. Now there is one of 10, since the guarantees promise that long for a slow check, and the market cannot tell slow from dead.

## A delivered lease keeps its slot

Freeing it would give a prover its next job one check sooner, which is 0.4% of a job of 15 s and a check of 60 ms.
It is not safe. A client may announce one slot and wait in `Deliver`: its next offer would lapse while the
queue is long. And one slot could send poison for as many jobs as its stake has bonds.

A delivered lease also outlasts a rival's win, or a quick rival would let a forger or a poisoner off.

## What each rule is for

| without | this fails |
|---|---|
| the margin | `a_proof_counts_within_the_margin_and_not_after_it` |
| the longer margin after a receipt | `a_minority_s_receipts_lengthen_the_margin_and_save_nobody` |
| each member's `cleared_until` | `a_slash_settles_once_a_majority_has_nothing_that_could_void_it` |
| the excuse | `an_outage_of_a_majority_costs_the_prover_neither_bond_nor_record` |
| stuck leases and strikes | `a_poisoner_is_sidelined_for_twice_as_long_each_time` |
| waiting while the queue moves | `a_delivered_job_is_not_raced_while_the_queue_moves_and_has_not_overtaken_it` |
| an offer's lifetime following the claim delay | `offers_stop_lapsing_when_every_claim_comes_too_late` |
