# A replica that had diverged went on answering for some seconds

**How it showed.** A follower that got a damaged record, another record than the rest, or a damaged snapshot gave a wrong account
until the next comparison of digests stopped it. After a fix of that, so did one whose market differed with no event to show for it, for about 5 s:
after a bit had flipped, or on a snapshot of its own that it had made of damaged memory.

**Cause.** Answers did not wait for any comparison. A first fix made them wait after signs of damage, such as a record that was
garbage. But a sound record in the wrong place gives no sign, and the running digest covered only events. The whole state was digested every 5 s, and no answer
waited for that. A page of a job's attempts waited for nothing after its last look.

**Fix.** The running digest covers each entry's records, receipts and events. Every read, receipt, notice and page of a stream waits, once
it is made, until a majority has shown the same digest for all that the node had applied by then (`chores/confirmation.rs`). One question to each
member serves all who are waiting, and a silent member holds up nobody. The signs of damage are no longer looked for.
After a [peer's snapshot](one-peers-word.md), answers also wait for a comparison of the whole state.

A second running digest covers the whole market at each *checkpoint* (`replica/trail.rs`). Every entry is one, as far as a budget of 8 MB a second allows.
**A read of the market, and any refusal, leaves only when the market has been digested after the look, and a majority has the same digest.**
If the last entry was a checkpoint, the reader digests the market again and need not wait for another. Any other answer waits for the latest
checkpoint, and after a snapshot for the first. The digests form a chain, so damage that one has seen stops the node even if it is overwritten later.
A digest that each change keeps up would be cheaper, but it is made from the values written, and so cannot see a bit that flips afterwards.

**Cost.** Each answer takes one more round trip between coordinators, and [one sync](commit-point.md). Under load each node keeps one or two questions to
each peer on their way. After a peer's snapshot, answers wait for a comparison, and 5 s more if the peers that could tell are frozen.

Under load, reads and refusals wait for the next checkpoint. By calculation that is up to 0.1 s in a market of 1 MB, 0.35 s at 10 MB and 1.1 s at 100 MB. Strangers have 32 pages read at once,
so they get fewer a second. The log stands still while the market is digested, which is 8 MB of encoding a second up to 1 MB, 28 at 10 MB and 90 at 100 MB.
Snapshots carry the new digest and its budget.

Of three members, a leader that has given one a false snapshot can now keep the third from serving, by falling silent or by lying to it. The third sees just the same when
its own memory is damaged and the snapshot is true, and then it used to answer wrongly for good
(`of_three_members_a_damaged_one_answers_no_read_while_another_has_a_borrowed_state`). The cure is to start the misled node on an empty disk.
The third could rule out a flipped bit by replaying its log from [its last snapshot](damage-spread-by-a-snapshot.md). It could not rule out a fault that repeats, such as a wrong build, so it would still have to wait.

**What this left open.**

- Work streams and receipts for repeats [now wait for the next checkpoint](welcome-from-damaged-memory.md).
- History and recent events are checked when they are made and when they come from the disk, but not while a copy rests in memory. A checksum on each row would narrow that, so it is not the limit below.
  They are [checked now](cached-history.md).

**What has no fix.**

- Memory that changes after a node's last check. Take any design, and a run in which it gives a right answer. Some read of memory puts that answer's bytes on the wire, and
  no check comes after it, as the bytes have left. Take a second run that is the same, but for a bit that flips just before that read. The node takes the same steps in both, so in the second it
  sends wrong bytes. Only a client can tell, by the word of a majority, and the SDK asks for that for writes, a batch's end and the audit.
  Likewise, no check that comes after a look can see damage that has been overwritten in between.
- A leader that gives two halves of the others different records, and confirms both. Each half sees a majority that agrees and a minority that is
  silent, as after two crashes of five, when it must serve. One follower alone cannot be misled like this, unless there are only three members.

**Test.** `a_replica_whose_state_differs_in_silence_answers_no_read`,
`a_replica_that_is_given_another_payment_gives_no_receipt_for_it_and_streams_no_entry`,
`a_replica_that_has_skipped_a_damaged_record_answers_no_read`, `a_replica_that_has_got_a_damaged_finding_answers_no_read`,
`a_replica_that_takes_up_a_bad_snapshot_stops`, `a_member_that_sends_garbage_and_then_keeps_silent_hardly_slows_reads`.
For the state, `a_replica_that_starts_from_a_snapshot_of_its_damaged_memory_answers_no_read`, `no_read_is_answered_from_a_damaged_market_and_its_node_stops_within_two_seconds`,
`no_request_is_refused_because_of_damage`, `a_read_is_not_let_go_because_its_damage_has_been_overwritten`, and for the cost
`a_read_waits_for_no_entry_in_a_small_market_and_for_few_in_a_large_one`. The leader's limit is shown by
`a_leader_that_gives_two_halves_different_records_and_confirms_both_is_believed`.
