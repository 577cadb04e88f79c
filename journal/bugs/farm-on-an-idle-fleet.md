# The outside checker blames a farm's stopped machine for an idle fleet

**Fixed, in the checker.** "P42 a machine that stops idles no other" broke in seed 23, whose record is lost, and again in seed 31 (`cargo xtask outside --seeds 31`). It held in a second run of 23, and in 38. All have spans.

**What seed 31's record shows.** The farm's first machine stopped at 142 s. The other two had had their last offers at 46 and 51 s, each lost to a rival, and both stood ready to the end. So the stop was not the cause.
The farm announces only the plain stand-in, which with spans only four small rollups use. Three machines got 70% of those 929 later offers, and 45 of the 61 others that had joined early got none either.
[Nothing bounds](../../docs/scheduler.md) a machine's wait while better ones are idle. So the assertion holds only if one of the two happens to rank well.

**Fix.** Five seconds after the stop, every other machine refuses the rollup `finch`, which then submits a batch. The old assertion stays, and a new one requires that the farm proves that batch, which promise 8 holds to its window.
What it no longer catches is a stop that only lowers its siblings' rank. The documents allow that: a farm shares the blame.

**Seed 31's other two failures.** The doctored record for this assertion counts as missed, since the true one breaks it already. And `new_price` never happened: with five minutes to make good, the amendment was due at 367 s of the lease clock.
That clock lost 55 s to outages, so the price came into force at 422 s, just after the last batch. The market did right, and a run of 420 s leaves too little room. A late give-back can put it off for ten minutes more, as in seed 2001. So if the load misses the new price, the run waits for it after the rest, and `finch` submits one more batch.
