# A request that was sent once was refused, and applied

**Found by** an independent model, testing a lead on real processes. Reading for the fix found the same mistake in two more places.

**How it showed.** A payer sent one transfer to a follower while the leader died. It was told `insufficient_funds`, which is not retryable, and its payee got the money. That took 6 of 33 tries.

**Cause.** The coordinators make copies of a request, and its caller got the outcome of whichever came first. If that was a refusal, a later copy could fare better.

| who makes a copy | when |
|---|---|
| the gateway | the leader changes, a call gets no answer in 2.5 s, or a snapshot carries the gateway past the entry |
| a trial of the leader, under new ids, and perhaps on other voters | a later bundle overtakes it for a second |
| the leader | a tight batch's verdicts also come to it directly. This needs no fault, only a race |

**Fix.** Consensus counts the copies of a bundle in the one closure that makes them, and returns `has_copies` with the response. A batch also counts as copied while any rollup has a short window.
The gateway then answers a refusal with `unavailable`, which says that the request may yet apply, and quotes the refusal. The client's next try is refused before it reaches the log, so the doubt lasts for one call.

| other option | why not |
|---|---|
| Drop an entry whose bundle's id has been applied | It is new replicated state, and misses the copies under other ids |
| Tie a bundle to its leader's term, and send it again only once that term is over | It changes what peers say, delays each write at an election, and also misses those copies |
| Wait until every copy is dead | A copy in the network has no last moment |

**Cost.** One more call for a request that the log refuses during an election or a jam, or for a batch that loses a race for its money on a network with short windows. No format changed.

**What is left,** by reading. If a tight batch's gateway has no space and never hears one member's report, it answers `out_of_space` while the leader may have a majority. It reads the log again before it answers, so the leader's copy must be late as well.
A witness or a proof that goes to the leader directly may also apply after a refusal, which only helps its sender.

**Tests.** `an_order_that_its_gateway_has_sent_twice_is_not_called_refused`, `an_order_or_a_batch_with_which_the_leader_is_tried_is_not_called_refused`, `a_tight_batch_whose_verdicts_also_go_to_the_leader_is_not_called_refused`,
and the control `a_request_with_one_copy_is_refused_by_the_log_and_never_applies`.
