# After a slow start, a staller was slashed minutes late

**How it showed.** On an overloaded machine the first proofs came late. Every newcomer then got over 200 times its job's work:
263 s for a job of 1.2 s. No batch was late, but a staller's bond stayed open for all that time.

**Cause.** Three margins multiplied: a first proof counted as up to 16 times the work, its deviation added 2.5 times as much again,
and a newcomer got ten times the sum.

**Fix.** The tenfold margin now rests on the declared work, which first proofs stretch at most four times. If they are slower than
that covers, a newcomer gets what a measured machine gets: twice its time to due. And the deviation stays inside the bound of 16.
So once any first proof has been as quick as declared, no number of late ones makes a first lease over four times its usual length.

That alone slashed honest newcomers of a slow fleet: where all were 30 times slower than the reference, it was enough to be twice as slow as the rest.
So once the fleet has proved 24 leaves, the pace of its best machines takes the place of the four, if it is more.

**Cost.** In a slow fleet that has a few fast machines, or has hardly proved anything yet, a newcomer has time to be two to ten times slower
than the slow end of that fleet. It was always ten.

**Test.** `late_first_proofs_do_not_give_a_newcomer_minutes_for_a_job_of_a_second`,
`a_slow_start_lengthens_first_leases_a_little_and_slow_newcomers_still_have_time`, `a_slow_fleet_leaves_a_far_slower_newcomer_time_for_its_first_proof`.
