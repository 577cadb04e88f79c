# "Refused; nothing changed", and then it applies

**How it showed.** A transfer exited with 3 for want of money. The account was funded, a delayed copy arrived, and the
payer, who had run the command again, paid twice. The same held for a batch at the backlog limit. A coordinator could
also keep a prover's hello, and open that prover's stream at another.

**Cause.** A refusal uses no nonce, and a signature has no end. Yet every refusal was status 3.

**Fix.** Every order, batch, abandon and consent goes through `client/settle.rs`. It first puts the request to a
majority unsigned, as the `draft` of `GetAccount`, where the market's own preview judges it. So the usual refusals leave
no signature. Once a request is signed, or if the command was given its number, only a refusal that lasts is status 3.
Any other is `Error::Unsettled` and status 5, with the flags for a repeat. A hello names its coordinator. The draft
rides on an existing call so that it passes proxies that know only the older schema. We did not add an expiry. It would
turn a true 5 into a 3 only after a wait longer than the slowest upload, and a repeat could not know the expiry of the
copy before it.

**Cost.** One more round trip to a majority before each signature. `batch submit --sequence` at a full backlog now exits
with 5, not 3. New optional fields: `AccountQuery.draft` and `Hello.coordinator`. A work stream to a URL that names no
address takes one more call to open.

**Test.** `what_is_refused_with_nothing_changed_was_never_signed`,
`a_refusal_that_can_pass_is_no_final_answer_once_the_request_is_signed`,
`a_signed_order_that_the_faucet_refuses_may_yet_apply`, `a_request_is_lost_and_a_copy_comes_after_the_repeat`, `a_hello_opens_a_stream_only_at_the_coordinator_that_it_names`.

**Still open.** A client that signs without looking first can have a refused order sent again by whoever saw it. The
expected-to-fail test is `a_refused_order_cannot_be_sent_again_by_somebody_else`.
