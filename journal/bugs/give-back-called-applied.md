# A refused give-back was later called applied

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A give-back was refused with `lease_expired`. After the slash, the same bytes got `applied`.

**Cause.** History answered `applied` for any lease that had ended.

**Fix.** It answers `lease_ended`, unless the lease was given back. A late give-back and a stall both end as `expired`, so history now marks a stall.

**Cost.** One more kind of record in history.

**Left.** The answer stays `applied` where history cannot tell: for an expiry that an earlier release recorded, and for an unclaimed offer that left no record.

**Test.** `once_a_lease_has_ended_only_a_give_back_that_applied_is_called_applied`.
