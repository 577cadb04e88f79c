# `WatchTree` failed when an offer ended without a record

**How it showed.** By reading [the change that drops such records](lapses-fill-disks.md).

**Cause.** The stream had shown the offer as open, and then looked for its end in history. It took the gap for damage, and ended with `unavailable`.

**Fix.** The stream tells such an offer as lapsed, which is also how a request about the offer is answered.

**Cost.** From a job's 17th attempt on, a reader cannot tell an unclaimed give-back from a lapse.

**Test.** `a_reader_hears_the_end_of_an_open_offer_that_leaves_no_record`.
