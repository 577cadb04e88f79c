# "Refused; nothing changed", and then it applies

**How it showed.** A transfer exited with 3 for want of money. The account was funded, a delayed copy arrived, and the
payer, who had run the command again, paid twice. The same held for a batch at the backlog limit. A coordinator could
also keep a prover's hello, and open that prover's stream at another.

**Cause.** A refusal uses no nonce, and a signature has no end. Yet every refusal was status 3.

**Fix.** Every order, batch, abandon and consent goes through `client/settle.rs`. It first puts the request to a
majority unsigned, as the `draft` of `GetAccount`, where the market's own preview judges it. So the usual refusals leave
no signature. Once a request is signed, or if the command was given its number, only a refusal that lasts is status 3.
Any other is `Error::Unsettled` and status 5, with the flags for a repeat. A hello names its coordinator. The draft
rides on an existing call so that it passes proxies that know only the older schema.

A request also has an expiry on the lease clock, which the market checks after it has looked for a repeat. So a kept
order, batch, abandon, consent, announcement or hello is of no use a minute later. The SDK takes the clock from a majority
(`client/expiry.rs`), signs again if a request expires on its way, and ends a doubt when a majority says `expired` of its
latest copy. A repeat from another process cannot know that expiry, and so still ends in status 5. That is
true, and the repeat is safe: some other run may have signed a later copy. To end the doubt at once, use the nonce for another order.
A prover whose machine has slept drops its reading of the clock at the first `expired`. At first it kept the reading until a majority
gave another, and so could open no stream while it reached only one coordinator.

**Cost.** Two more round trips to a majority before each signature. `batch submit --sequence` at a full backlog now exits
with 5, not 3. New optional fields: `Request.expires_at`, `AccountQuery.draft` and `Hello.coordinator`. A work stream to a URL that names no
address takes one more call to open. A prover asks a majority for the clock once, and
waits up to 3 s for that. A new refusal, `expired`.

**Test.** `what_is_refused_with_nothing_changed_was_never_signed`,
`a_refusal_that_can_pass_is_no_final_answer_once_the_request_is_signed`,
`a_signed_order_that_the_faucet_refuses_may_yet_apply`, `a_request_is_lost_and_a_copy_comes_after_the_repeat`, `a_hello_opens_a_stream_only_at_the_coordinator_that_it_names`,
`no_request_applies_from_its_expiry_on_and_a_repeat_still_gets_its_answer`, `a_false_lease_clock_gets_no_far_expiry`,
`a_refused_order_that_has_expired_cannot_be_sent_again_by_somebody_else`, `a_hello_that_has_expired_opens_no_stream`,
`a_request_in_doubt_is_refused_for_certain_once_it_has_expired`, `a_refused_announcement_is_of_no_use_a_minute_later`,
`a_clock_that_has_proved_slow_is_dropped_though_no_majority_is_in_reach`.

**What has no fix.** A refused order or batch that has no expiry, or has not reached it, applies if it is sent again once the
obstacle has gone. Take two runs. In one, the owner is told `still_unbonding` or `backlog_full`, waits as the refusal says,
and sends the request again. In the other the owner gives up, and somebody else sends it. Signatures are deterministic, so the
bytes are the same even if the owner signs anew, and every node sees the same in both runs. The first must succeed: stake
can always leave, and a batch is refused for the backlog only while that is full. So the second does too. To remember
refusals would also let a key with no money take memory on every node, without end. An abandon differs on both counts,
and [is remembered](refused-abandon.md). `a_refused_order_with_no_expiry_cannot_be_sent_again_by_somebody_else` shows the limit.

Two more remedies were weighed for release 0.3.0. To demand an expiry would refuse every request of release 0.1.0, and of each program that leaves that optional field out, as the manual allows.
To imply one from the first refusal needs that memory, and would bar the owner for good: its next try has the same bytes, and such a program can sign no others under that nonce.

Two more were weighed for release 0.5.0, and not built. To use the nonce up at a refusal would make the owner's second try a conflict, and cannot bind a gateway that lies and logs nothing.
To remember only refusals that have an expiry is bounded, but costs a write to the log that nobody pays for, and leaves out the requests that can apply for ever.
The copies that the coordinators make themselves [are no longer behind a refusal](refused-by-its-gateway.md).
