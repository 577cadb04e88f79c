# One amendment made every coordinator panic, for good

**Found by** an independent model, testing the market.

**How it showed.** A majority agreed to `[set price=900, resume_system example]`, while a proved batch of that system waited. All nodes panicked
with `the amendment has counted the batch`. The entry was in the log, so no restart helped.

**Cause.** `enact` made the changes one by one, and only then worked out what follows from the rules. The resumption closed a batch between the
cut of the price and the count of the dearer batches. A suspension can close a batch too, but is always an amendment of its own.

**Fix.** Two things, each of which is enough.

- `enact` has three steps: write the changes down, derive all that follows from the rules, and then suspend or resume.
- The count is gone. The market keeps `highest_price`, finds it again when a dearer batch closes, and `assert_consistent` checks it.

A set of `(price, batch)` was the other option. It would avoid a scan of the open batches at each such close, but is one more index to keep true,
and the scan happens only while batches from before a cut are open.

A stopped network cannot consent to an upgrade, so rules 7 cannot reach it. Release 0.2.1 has rules 6, and passes over the missing count. The recount
that follows in the same command then finds what is left. That line runs only where 0.2.0 panics.

**Cost.** A step in the migration. A floor is crossed when the dearest batch closes, and no longer when the last dearer one does.

**Test.** `one_amendment_may_cut_the_price_and_make_a_dearer_batch_final`, in both releases. The case `stopped` of `cargo xtask upgrade` stopped a real
node of 0.2.0 in this way, and brought it to 0.3.0. It went [with the cases that test only frozen programs](../one-predecessor.md#the-cases-that-went).
