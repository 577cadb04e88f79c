# A replica that had diverged went on answering for some seconds

**How it showed.** A follower that got a damaged record, or a damaged snapshot, gave a wrong account until the next
comparison of digests stopped it.

**Cause.** Reads did not wait for any comparison. A skipped record that causes no event showed only in the digest of the whole state.

**Fix.** The running digest covers which records were skipped. After skipping one, or taking a peer's snapshot, a replica is in
doubt, and reads wait until a majority has shown the same digest from then or later.

Damage to the market in memory gives no such sign. Only a digest of the whole state for every read would catch it, and so it
can still be served for about 5 s. Streams that are open already, and receipts, do not wait either.

**Cost.** Reads wait up to a second after a record that is garbage, and up to 6 s after a peer's snapshot. A silent peer adds up to 4 s.

**Test.** `a_replica_that_has_skipped_a_damaged_record_answers_no_read`, `a_replica_that_takes_up_a_bad_snapshot_stops`
