# A prover could hold a large job up for nothing, by renewing its offer

**How it showed.** In the market's tests, once offers could be [renewed](dragged-download.md).

- Under `timeout` and `duplicate`, a prover that renewed and never claimed kept the job for a whole lease, and lost no bond.
- Under `race` a rival's proof cancelled its offer, which spared it the miss that a lapse is.
- One account with many fast names filled all 18 places of a job with renewed offers, and its batch was late.
- Where every honest download outlasted the renewal, the job went round the fleet under `timeout`, and nobody could claim it.

**Cause.** The scheduler took a renewal for a claim, though no bond is behind it.

**Fix.** A renewed offer that is overdue keeps its job from nobody.

- It does not count towards the policy's number of leases. Those go to whoever claims first, and no job has more than 18 offers.
- The job's next offer goes to another account, however fast this one is.
- If a rival ends it, that is a miss.
- A job's later offers may be renewed for longer, up to the second for each 100 kB.

**Cost.** Rules of the market, and one stored field, `Attempt.is_renewed`. Under `timeout` and `duplicate` several provers may now
fetch one large job, as under `race`. An honest prover that is overdue and still fetching when a rival wins has a miss.

**Eighteen accounts** that were offered one job in a row could still fill its places, and hold it up for a lease or longer. Now, if no place is free and nothing is on time,
the middle one of the renewed offers lapses, and the job has another. That happens at most once in each `lease_allowance`. Taking the oldest back would let nobody
finish a long download, and taking the newest would give the next prover no time for one. The cost: where everybody fetches slowly, one more prover has a miss each time.

**Test.** `eighteen_accounts_that_renew_keep_no_job_from_the_next_prover`, `a_gang_that_renews_leaves_the_next_prover_time_to_fetch_and_no_job_has_over_eighteen_offers`,
`a_renewed_leaf_is_offered_again_when_it_is_due_under_every_policy`, `a_renewed_root_is_offered_again_when_it_is_due_under_every_policy`,
`renewed_offers_let_no_more_leases_in_than_the_policy_allows`, `a_renewed_offer_that_is_overdue_costs_a_miss_though_a_rival_ends_it`,
`names_that_were_very_fast_and_now_only_renew_keep_no_large_leaf_from_an_idle_fleet`, `a_leaf_that_everybody_fetches_slowly_is_claimed_all_the_same`
