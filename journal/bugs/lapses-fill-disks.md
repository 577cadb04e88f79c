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

**What is open.** What is within the ration is still unpaid: about 60 MB a day for each minimum stake, and a stake that claims nothing is never at risk.
This is a known issue. A price would take money from an honest prover whose offers a gateway hides, and a ration that never refills would in the end idle it.
To keep one record for a run of lapses would cure it, but every attempt can be read today, and a repeated claim is answered from its record.
`a_prover_that_lets_offers_lapse_day_and_night_pays_or_leaves_no_more_records` is expected to fail.

**Test.** `offers_that_lapse_again_and_again_are_rationed_and_the_rest_ends` and `so_are_offers_that_are_given_back_at_once`.
