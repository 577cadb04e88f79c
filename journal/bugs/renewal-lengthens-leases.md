# After one renewal, each lease of a large job was three times as long as the last

**How it showed.** In the market's tests. Under `timeout`, a prover renewed its offer of a leaf of 10 MB and claimed it at once. Three stalls in a row then
held the job for 599 s, and not 129 s. Under every policy, a job that had waited 400 s for a prover got a lease of 1,000 s.

**Cause.** A lease has [time to fetch its inputs again](restart-on-a-new-disk.md). That was twice the time since the job's first renewed offer,
so proving, stalling and waiting all counted as a download. Honest daemons renew most large jobs.

**Fix.** It is twice the longest time that one offer has waited for its inputs: until its claim, its give-back or its lapse (`market/src/lease/offer.rs`).
A download may go on after its offer has lapsed. That time counts for the same prover's next lease, for renewals, and once the prover claims or says that it ran out of time.

**Cost.** A rule of the market. A contested job stores a length of time where it stored a moment.

**Left open, and [closed since](inferred-download-time.md).** A staller can renew an offer, let it lapse and keep it, which looks like a slow download. Each of its later leases of that job is then longer by twice
that offer's age, up to a second for each 8 kB of inputs. Each still costs its bond. Under `race`, the default, the job is raced when it is due all the same.
Under `timeout`, or `duplicate` with two stallers, it waits. To leave out the time in which a lease was held would stop that, but an honest download beside a
stalled lease would then get a lease too short for a lost disk. The fix would be to let another lease in once only the added time is left.

**Test.** `one_renewal_does_not_make_each_stall_longer_than_the_last`, `a_lease_does_not_grow_by_time_in_which_nobody_was_fetching`.
`a_staller_that_feigns_a_slow_download_holds_a_job_no_longer_under_timeout` shows what is open, and is expected to fail.
