# A refused abandon drops the batch once it exists

**How it showed.** By reading, and then by a test: a coordinator overstates a rollup's next number, and so gets a signed
abandon of a batch that does not exist yet. It can send that later.

**Cause.** The SDK checked that the batch exists on one coordinator's word.

**Fix.** An abandon is signed only after a majority has previewed it. A number and an epoch name one batch for good, so
the signature can mean no other. A field that names the batch's data would add nothing to that, and would not protect a
client that leaves it out. Other clients are told to look first.

**Cost.** That of [the look](bug-refused-then-applied.md).

**Test.** `one_coordinator_cannot_get_a_signature_that_abandons_a_future_batch`.

**Still open.** A client that signs without looking first can have a refused abandon sent again by whoever saw it. The
expected-to-fail test is `a_refused_abandon_cannot_be_sent_again_by_somebody_else`.
