# One coordinator could have a daemon on a slow line slashed, by making a large job look small

**How it showed.** A leaf needed 32 s on the daemon's line, and its lease had 25 s. The daemon claimed it and lost the bond if
its gateway understated `input_bytes`, or sent short false inputs, with the offer or when asked. False inputs of the right
size did the same to a leaf that could be fetched once, but not twice.

**Cause.** The size was not signed, and neither inputs nor forecasts were compared with it. No time was kept for a second download.

**Fix.** A claim states the size that the daemon was told, and the market refuses a false one. An answer that is shorter gives
no forecast, and does not count as a finished download. Large inputs that come with an offer are ignored. The first eight
offers of a job are claimed only with time for two downloads.

**Cost.** A new optional field, `Claim.input_bytes`, and a rule of the market for it. If every line is slow, a large job waits
for eight offers, which is about half a minute.

**Still open.** From the ninth offer on, time for one download will do, or the job might never be proved. False inputs of the right
size then cost the bond, if a quick prover turns up. To close that, the daemon would have to fetch and check the inputs before it
claims, and keep them from one offer of the job to the next. See also [a download that is dragged out](bug-dragged-download.md).

**Test.** `an_understated_size_costs_no_bond`, `a_size_that_is_left_out_costs_no_bond`,
`short_false_inputs_that_come_with_the_offer_cost_no_bond`, `short_false_inputs_that_come_at_once_cost_no_bond`,
`short_false_inputs_with_a_good_forecast_cost_no_bond`, `false_inputs_of_the_right_size_cost_no_bond`,
`a_claim_that_reckons_with_a_false_size_of_its_inputs_is_refused`. Expected to fail:
`false_inputs_of_the_right_size_cost_no_bond_though_the_rival_comes_late`
