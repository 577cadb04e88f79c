# One coordinator could have a daemon on a slow line slashed, by making a large job look small

**How it showed.** A leaf needed 32 s on the daemon's line, and its lease had 25 s. The daemon claimed it and lost the bond if
its gateway understated `input_bytes`, or sent short false inputs, with the offer or when asked. False inputs of the right
size did the same to a leaf that could be fetched once, but not twice.

**Cause.** The size was not signed, and neither inputs nor forecasts were compared with it. No time was kept for a second download.

**Fix.** A claim states the size that the daemon was told, and the market refuses a false one. Unless the inputs are very small,
the daemon [fetches and checks them before it claims](dragged-download.md). At first it only kept time for two downloads, for a job's
first eight offers, and so could still be slashed at the ninth.

**Cost.** A new optional field, `Claim.input_bytes`, and a rule of the market for it.

**Test.** `an_understated_size_costs_no_bond`, `a_size_that_is_left_out_costs_no_bond`,
`short_false_inputs_that_come_with_the_offer_cost_no_bond`, `short_false_inputs_that_come_at_once_cost_no_bond`,
`short_false_inputs_with_a_good_forecast_cost_no_bond`, `false_inputs_of_the_right_size_cost_no_bond`,
`a_claim_that_reckons_with_a_false_size_of_its_inputs_is_refused`,
`false_inputs_of_the_right_size_cost_no_bond_though_the_rival_comes_late`
