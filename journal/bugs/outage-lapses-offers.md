# An outage of the coordinators made offers lapse

**How it showed.** An offer was made just before an outage, or just as one ended. Its prover came back 2 s after the market did, and the offer had lapsed.
That cost the prover a miss on its record, paused its machine, and often gave the job to another.

**Cause.** An offer lasts 2 s. An outage takes a second of that, and a client pauses for up to 2 s between its tries.

**Fix.** No offer lapses while provers have [their time to return](outage-starts-races.md), which is 3 s (`market/src/lease/alarm.rs`).
A run of outages keeps an offer for no longer than its lease would have lasted.

**Cost.** After an outage, the offer of a prover that has really gone lapses up to 2 s later. It is a rule of the market, and the clock stores one more time.

**Test.** `an_offer_does_not_lapse_before_its_prover_could_be_back_from_an_outage`, `an_offer_that_is_made_as_an_outage_ends_waits_for_its_prover_too`.
`a_run_of_outages_keeps_an_offer_for_no_longer_than_its_lease_would_last` holds the bound.
