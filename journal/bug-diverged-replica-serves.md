# A replica that had diverged went on answering for some seconds

**How it showed.** A follower that got a damaged record, another record than the rest, or a damaged snapshot gave a wrong account
until the next comparison of digests stopped it.

**Cause.** Answers did not wait for any comparison. A first fix made them wait after signs of damage, such as a record that was
garbage. But a sound record in the wrong place gives no sign, and the running digest covered only events.

**Fix.** The running digest covers each entry's records, receipts and events. Every read, receipt, notice and page of a stream waits, once
it is made, until a majority has shown the same digest for all that the node had applied by then (`chores/confirmation.rs`). One question to each
member serves all who are waiting, and a silent member holds up nobody. The signs of damage are no longer looked for.
After a [peer's snapshot](bug-one-peers-word.md), answers also wait for a comparison of the whole state.

**Cost.** Each answer takes one more round trip between coordinators, and [one sync](bug-commit-point.md). Under load each node keeps one question to
each peer on its way. After a peer's snapshot, answers wait for up to 6 s.

**What has no fix.**

- Memory that is damaged. Whatever the damage does to a record's receipt or events is caught before anybody hears of it. A read that only looks
  at the damaged part is wrong until the next comparison of states, about 5 s later. Comparing more often, or comparing each answer, would
  shorten that and never end it: a bit can flip after the node's last check, in the answer itself. The client can close the gap, and the SDK does for
  writes, a batch's end and the audit, by asking a majority. The 5 s are a choice. A shorter interval would hash the whole state more often,
  and a member that lags by more than it could no longer be compared.
- A leader that gives two halves of the others different records, and confirms both. Each half sees a majority that agrees and a minority that is
  silent, as after two crashes of five, when it must serve. One follower alone cannot be misled like this, unless there are only three members.

**Test.** `a_replica_whose_state_differs_in_silence_answers_no_read`,
`a_replica_that_is_given_another_payment_gives_no_receipt_for_it_and_streams_no_entry`,
`a_replica_that_has_skipped_a_damaged_record_answers_no_read`, `a_replica_that_has_got_a_damaged_finding_answers_no_read`,
`a_replica_that_takes_up_a_bad_snapshot_stops`, `a_member_that_sends_garbage_and_then_keeps_silent_hardly_slows_reads`.
The limits are shown by `a_bare_look_at_damaged_memory_is_answered_until_the_next_comparison_of_states` and
`a_leader_that_gives_two_halves_different_records_and_confirms_both_is_believed`.
