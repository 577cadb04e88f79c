# A refused abandon drops the batch once it exists

**How it showed.** By reading, and then by tests. An abandon of a batch that did not exist yet was refused. Whoever had seen it
sent it again later, and the batch was dropped. A coordinator could also get such a signature from the SDK, by overstating
a rollup's next number.

**Cause.** An abandon named only a number and an epoch, it lasted for ever, and its refusal left no trace.

**Fix.** The SDK signs an abandon only after a majority has previewed it. It names the batch's data, and
[expires](refused-then-applied.md). For clients that do none of this, a gateway refuses an abandon that is too early only
once the log has made it void (`market/commands/abandon.rs`). That is a command of its own, so a refusal still changes nothing.
No promise asks for a second try of an early abandon to succeed, and only a rollup's own keys can make it remember one. It
remembers the 16 that are nearest to their batches, and the range of any others. Within that range an abandon must name its data.
Our first fix forgot none, and after the 16th refused every abandon without `data`, for good.

**Cost.** One more read from a majority before an abandon. An operator that was too early must sign other bytes: with `data`, or
with an expiry. A new optional field, `Abandon.data`, a new refusal, `stale_abandon`, a new record in the log, and a new field of
the market's state.

**Test.** `a_refused_abandon_cannot_be_sent_again_by_somebody_else`, `nor_can_one_for_a_later_epoch_and_the_operator_can_still_abandon`,
`an_abandon_that_names_its_data_drops_no_other_batch`, `no_coordinator_can_make_a_timely_abandon_void`,
`after_more_early_abandons_than_it_remembers_a_rollup_must_name_its_batches`,
`early_abandons_of_other_batches_lock_no_operator_out`, `an_early_abandon_stays_void_when_nearer_ones_take_its_place`,
`one_coordinator_cannot_get_a_signature_that_abandons_a_future_batch`.

**What has no fix.** An abandon with no data and no expiry that only a lying coordinator has seen: the others cannot tell it from a
new one. Nor is one remembered that came before its rollup was registered or its hot key named, since any stranger could send those.
`an_abandon_that_was_refused_before_its_hot_key_was_named_cannot_be_sent_again` shows the limit. To demand `data` or an expiry would close it, but would refuse programs that follow the manual of release 0.4.
