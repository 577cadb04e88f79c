# A generous budget had an honest prover slashed on another rollup

**Found by** an independent model, testing real proofs.

**How it showed.** A machine's first proof had a budget of 15 times its work. Its next lease, of a job that takes 20 s, was of 13.6 s.

**Cause.** A pace is time over declared work, and a program's declared work is only a bound.

**Fix.** No lease of a program's job is shorter than a newcomer's, which is ten times the declared work. Paces still rank machines and set due times.

**Wrong guess.** That it is enough not to confirm a young fleet's first proof. The second is then judged against the first, and confirms it. Nor is it enough to trust a rollup after 24 jobs, since each batch chooses its budgets anew.

**Cost.** Such leases are at least five times as long. A staller is raced as soon as before, but slashed later. Under `timeout` its job waits that much longer.

**Left.** A machine that was measured on generous budgets is overdue on exact ones, and collects misses until its pace is learnt again. One that is over ten times slower than declared has only the report of lack of time.

**Test.** `generous_budgets_shorten_no_later_lease`.

## The fix made a batch late under `timeout`

**Found by** an independent model, testing the fix on real processes. A job of 2 s with a budget of 40 s had a lease of 70 s in a window of 60 s. Its daemon was killed, and the batch was late beside two idle ones.

**Cause.** That policy offers a job again only at expiry, and the floor ignored the deadline.

**Fix.** Without races, the floor is at most half the time that the job has to spare, until the batch is late. To drop the floor under those policies would have brought the slash back in every window.

**Cost.** Under those policies, a job that follows generous budgets and needs more than that half can again get too short a lease. Its prover then has only the report of lack of time.

**Test.** `where_only_expiry_rescues_a_job_a_generous_budget_leaves_time_for_another_lease`.
