# One proof that was held back bought 13% more time for the next

**How it showed.** The first test, since deleted, allowed a tenth after nine proofs on time.

**Cause.** A sample counts as at most twice its machine's pace, and even ordinary noise widened that cap.

**Fix.** Only noise beyond the ordinary 10% widens it. A cap that never widens was tried: the pace of a very fast gang then
rose too slowly to put it behind honest machines, and three `gang-sandbags` scenarios had 42 to 86 late batches.

**Cost.** The slowest batch of `gang-sandbags-for-ever` takes about 85 s for 65 s, of 600.

**Test.** `a_proof_that_was_held_back_buys_at_most_a_tenth_more`.
