# One coordinator makes the command line report what never happened

**How it showed.** A lying coordinator had `wallet transfer` print a payment that it had dropped, `batch submit` an
admission, and `batch watch` a finality. By admitting a batch and saying `batch_conflict`, it had one batch paid for 17
times.

**Cause.** The first answer won, also where it ended a command or led to a new signature.

**Fix.** `client/transport/poll.rs` asks until a majority of the members agrees. It counts by key, so a liar with two
URLs has one vote. The client learns the members from any one URL. Receipts, refusals, nonces, numbers, a batch's end
and its final proof all go by it. If the network's id is not given, a second URL must confirm it, if one answers within
ten seconds. Signed receipts would do the same, for a signing round on every request. Claims, deliveries and
announcements are as before.

**Cost.** A client that signs must reach a majority of the members, and not only one. An order takes four round trips
where it took two, three of them to a majority, and a batch takes three for one. Those calls are a stranger's, so a
flood slows them. The command line fetches a final proof from a majority. A refused batch may be uploaded to a majority.

**Test.** `a_coordinator_drops_a_request_and_says_that_it_applied`,
`a_coordinator_applies_a_request_and_says_that_its_number_was_taken`, `a_coordinator_turns_down_every_question`,
`one_coordinator_cannot_make_a_batch_final`, `one_coordinator_cannot_tell_a_rollup_s_watcher_of_a_false_end`,
`waiting_for_a_batch_ends_as_a_majority_says`, `a_liar_with_two_urls_has_one_vote`,
`a_coordinator_cannot_make_up_a_network_of_its_own`, `only_a_minority_is_in_reach`,
`a_network_of_one_coordinator_is_its_own_majority`.
