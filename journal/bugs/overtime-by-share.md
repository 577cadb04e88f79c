# Overtime was too scarce for a hard job, and too plentiful for an endless one

**Found by** an independent model, listing the tests that were expected to fail.

**How it showed.** In [four ways](slow-fleet-fails-sound-batches.md), each with its own cause.

| how it showed | cause | fix |
|---|---|---|
| Beside one light rollup, stallers held all the overtime of a small fleet | Any other active rollup cut it to a quarter | A rollup gets what the others leave, up to just over half |
| Beside seven busy rollups, an endless job held 4 of 16 slots | The quarter ignored shares | It gets an equal share then |
| One rollup's endless job kept another's hard job from its time for over ten hours | The cap was the fleet's alone. The members in overtime also counted as silent on the second panel, which so never heard enough | A rollup gets its first slot up to 75%. Such members are silent only as to a verdict |
| Under `timeout` an endless job was reported after 30,214 s | A panel's members took turns | The longest leases run side by side: 6,611 s. A report of lack of time also counts twice there, which brings it under ten windows |

**Wrong guess.** That the cap could be the scheduler's fair share. An endless job's steady use earns it a standing, and it then held 6 slots.

**Cost.** Under `timeout` and `duplicate` a job whose leases can grow no more may have 18 of them. Endless jobs can hold just over half of a lightly used fleet, and under several names 75%.

**What is left.** Two things, each the price of a promise.

- Where a rollup's share of a busy fleet is a few slots, stallers can hold them all, for a bond each. Until its lease ends a staller looks like an honest prover on an endless job, so more slots for the one are more for the other.
  `no_minority_keeps_a_hard_job_from_its_overtime_in_a_busy_fleet` is expected to fail.
  It tries the gang at every place in the fleet, since overtime goes by lot: of six gangs of seven, two made the job late.
- Overtime that was granted in an idle fleet runs to its end. To take it back would break a lease's terms, and cost an honest prover hours of work. `an_endless_job_that_had_the_fleet_to_itself_goes_back_to_its_share` is expected to fail.

**Tried for both:** a smaller `OVERTIME_GROWTH`, which is 64.

| growth | those two tests | otherwise |
|---|---|---|
| 4, 8 | pass | A job of 250 times its declared work misses its hour, in an idle and honest fleet |
| 16 | pass | That job fits. By calculation one of 260 times does not, and an endless job's second overtime is longer than today's first |

So that only moves the harm, onto a rollup that nobody attacks. Nor can another rule remove it. Take a job that needs over half of its window, so that each slot has one try.
If its rollup may hold k slots, k stallers can get them all, since until the end they do just what honest provers do. So to outlast any minority it needs half of the fleet, for the whole time, which an equal share among seven forbids.
In an idle fleet it gets that, and so does an endless job, which looks the same. To take the slots back would refuse a punctual proof of a job that nobody has won.

**Tests.** `no_minority_keeps_a_hard_job_from_its_overtime_beside_another_rollup`, `an_endless_job_holds_only_its_share_of_a_busy_fleet`, `another_rollup_s_endless_job_does_not_keep_a_hard_one_from_its_overtime`,
`an_endless_job_is_failing_within_ten_windows_under_every_policy`, `stallers_do_not_hide_an_endless_job_for_long_under_timeout`, `stallers_do_not_hide_an_endless_job_for_long_under_duplicate`.
