# Offers that lapse filled every disk, for nothing

**How it showed.** An account submitted eight batches of tiny jobs, announced 60 machines again and again, and claimed
nothing. History grew by 115 MB in 90 s. Giving each offer back at once did the same.

**Cause.** Every offer leaves a record for good. A lapse and an early give-back are free, and an announcement lifts the
pause.

**Fix.** A job's handling fee pays for its first 16 attempts. Later ones that lapse or are given back count against a ration
of ten a second for each minimum stake (`provers/waste.rs`). A prover that is over it rests: all its machines are paused. An
outage costs an honest prover nothing, since it lapses first attempts. A rest lasts the unbonding delay at most, because the
stake could move to a new account in that time. A price was not chosen, since a prover with no balance must be able to work.

**Cost.** Fields in the snapshot. A prover that wastes more than its ration gets no offers from any rollup meanwhile.

**Second fix.** What was within the ration was still unpaid: about 60 MB a day for each minimum stake. Now an unclaimed offer beyond the 16 leaves no record.
A run of them is a gap in the job's attempts, which a reader skips by one search. A repeated claim of such an offer needs no record, since its answer is always "not needed".

| rejected | why |
|---|---|
| A price | It would take money from an honest prover whose offers a gateway hides |
| A ration that never refills | It would in the end idle that prover |
| One record for each run | The numbers on both sides of the gap say as much. Offers end out of order, so the market would have to keep every open run |

**What it left open.** A lease that is claimed and given back at once was free too: see [a later entry](wasted-claims-fill-disks.md).

**Test.** `a_prover_that_lets_offers_lapse_day_and_night_pays_or_leaves_no_more_records`, `a_run_of_unclaimed_offers_is_a_gap_beyond_the_paid_attempts`,
`offers_that_lapse_again_and_again_are_rationed_and_the_rest_ends` and `so_are_offers_that_are_given_back_at_once`.
