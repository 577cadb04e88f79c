# A replica that had diverged went on answering for some seconds

**How it showed.** A follower that got a damaged record, or a damaged snapshot, gave a wrong account until the next
comparison of digests stopped it.

**Cause.** Reads did not wait for any comparison. A skipped record that causes no event showed only in the digest of the whole state.

**Fix.** The running digest covers which records were skipped. A replica is in doubt after it has skipped one, after an upload
has come to it without its verdicts, and after it has taken up a peer's snapshot. Reads, receipts and the pages of streams then wait until a
majority has shown the same digest from then or later.

The first form of this fix had three faults.

- Damage to a finding leaves its record readable, so it raised no doubt. Receipts and open streams did not wait at all.
- A snapshot raised the doubt when it was offered, at a place of its sender's choosing. So one member could stop a node's reads
  for good, with a snapshot that was never taken up.
- The doubt lasted until the next comparison, which waits for every peer. A member that sent garbage and kept silent made every
  read take 5 s. A replica in doubt now asks at once, and waits only for a majority.

Damage to the market in memory gives no sign, and nor does a leader that gives one follower other records. Only a digest of the whole state for
every read would catch those, and so they can still be served for about 5 s. A restart also forgets a doubt.

**Cost.** Answers wait for about 100 ms after a record that is garbage, and up to 6 s after a peer's snapshot.

**Test.** `a_replica_that_has_skipped_a_damaged_record_answers_no_read`, `a_replica_that_takes_up_a_bad_snapshot_stops`,
`a_replica_that_has_skipped_a_damaged_record_gives_no_receipt_and_streams_no_entry`, `a_replica_that_has_got_a_damaged_finding_answers_no_read`,
`a_snapshot_that_is_offered_and_never_taken_up_holds_up_no_read`, `a_member_that_sends_garbage_and_then_keeps_silent_hardly_slows_reads`.
What is left is shown by `a_replica_whose_state_differs_in_silence_answers_no_read`, which is expected to fail.
