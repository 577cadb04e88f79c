# New terms started later than the next batch

**How we knew.** An independent model, testing the market's features in pairs, sent one batch while `rollup set-terms --program` was finding its key. The command ended with 0, and the batch after that still had the old program, and failed.

**Cause.** When a batch overtook the order, the next try left room for as many batches as had come since the command began. Nothing checked that they ever came.

**Fix.** The command ends only once the next batch has the new terms. It may still order them ahead of a busy batcher, but then orders them for the next batch, until that applies or the batcher has caught up.
Each refusal brings the end one batch nearer. The first try, which may have waited for a key, no longer counts towards the lead.

| option | why not |
|---|---|
| Only leave the key's time out of the lead | A batcher that rests after a burst still leaves a gap |
| Never order ahead | It need not end beside a busy batcher |

**Cost.** One more read, and beside a busy batcher at most one more order fee.

**Also.** By reading, the same model saw that a return to the stand-in named the registered program, which the network may have dropped, so that every batch was refused. It now takes the registered settings without their program, as the help says.

**Tests.** `new_terms_hold_for_the_next_batch_though_a_batcher_has_overtaken_the_order`, `a_return_to_the_stand_in_names_no_program_that_nobody_uploads`
