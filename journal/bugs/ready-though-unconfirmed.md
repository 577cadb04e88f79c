# A node says that it is ready while every call to it fails after 10 s

**How it showed.** In a test. Its only peer took the log and confirmed nothing. A balancer would have gone on sending clients there.

**Cause.** Readiness went by the log and by the state's provenance, but an answer also needs a majority's confirmation.

**Fix.** A node is not ready from when an answer has waited 10 s in vain until one is confirmed (`coordinator/src/replica/service.rs`).
It gives an empty answer to itself every second, so this needs no client. A slow network changes nothing until calls do fail.
Such a node still takes requests, since a proof that reaches the log saves its lease though nobody is told.

**Cost.** One more question to each peer every second, on an idle network.

**Test.** `a_node_whose_answers_nobody_confirms_is_not_ready`, `readiness_follows_the_confirmations_though_no_client_calls`
