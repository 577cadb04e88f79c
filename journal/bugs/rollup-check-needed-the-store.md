# A rollup's health could not be read while the history store was out

**Found by** an independent model, testing everyday commands during an outage of the store.

**How it showed.** `coppice rollup check` timed out, and `rollup monitor` showed nothing, though the rollup's open batches were all in the market.

**Cause.** Both asked for a full page of the latest batches. That reached into old history, and a page fails as a whole.

**Fix.** They read the open batches first. They then read final ones, one and then more at a time, only as far back as they matter, and for 6 s at most. If that fails, the answer says so (`lacks_history`).
A coordinator could have cut the page short, but an empty page means that there are no batches.

**Cost.** A few more calls. During an outage, a late batch that is final and in the store is not counted, and what the balance pays for may be unknown.

**Test.** `the_open_batches_are_read_though_the_final_ones_cannot_be`
