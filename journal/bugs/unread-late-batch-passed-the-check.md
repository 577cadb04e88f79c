# `rollup check` passed a late batch that it could not read

**Found by** an independent model, testing [the check without the history store](unknown-health-passed-the-check.md).

**How it showed.** By reading: if a late batch had been final for under five minutes, and was in a store that was out, the check exited with 0.

**Cause.** Only history knew whether a final batch had been late. To fail for any unread history would fail every sound rollup in an outage.

**Fix.** The market keeps, for each rollup, when its last late batch became final (`on_time_since`). Unread batches pass only if that is over five minutes ago. Otherwise the check exits with 5, and the alert `CoppiceRollupUnreadable` fires.

**Cost.** Eight bytes for each rollup, and one field on the wire. In an outage a sound rollup gets 5 from an earlier release's coordinator, and for five minutes after the upgrade.

**Tests.** `a_rollup_knows_when_its_last_late_batch_became_final`, `unread_batches_pass_only_if_none_can_have_been_late`
