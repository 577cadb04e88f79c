# One coordinator could cost a daemon its bond by dragging a download out

**How it showed.** A download of 15 s took 171 s, which is longer than its lease. The coordinator sent ever more slowly.
[False inputs of the right size](false-input-size.md) did the same harm.

**Cause.** The daemon claimed on a forecast, which it made from bytes that it could not check. Each margin on that forecast
met a liar who could use up more. A first fix, that a copy does not withdraw for one that is over four times slower, only
brought the download under 60 s.

**Fix.** The daemon risks a bond only on inputs that it has (`prover/session/inputs.rs`). The forecasts and their margins are gone.

- An offer names the digest of its inputs. The daemon fetches, checks, and claims with that digest, and the market refuses a false one.
  A backend's commitment can be checked only by proving, so a backend's manifest also gets the plain digest of each leaf.
- If the download takes over 300 ms, the daemon *renews* the offer, so that the job does not go round the whole fleet meanwhile.
- It keeps the inputs until other coordinators have confirmed the lease's end, so a false ending forces no second download.
- It still claims at once if there is time for eight downloads, at the rate that it has seen and at most 200 kB/s. That is up to 225 kB in a lease of 10 s.
  Until it has seen a download of about that size it presumes the slowest line, 16 kB/s. At 128 kB/s a liar cost a first small job its bond.
  Other downloads wait for such a one, and for that of a lease from an earlier run.

Two other ways were weighed. Pieces that can be checked as they come would still leave a claim on a forecast, and the only near
coordinator could stop. To let a late claim displace another's offer would start a new download every 2 s.

**Cost.** Three optional fields: `Assignment.input_digest`, `Claim.input_digest` and `Claim.is_renewal`. Two stored ones: `Manifest.inputs` and
`Lease.is_renewed`. The daemon hashes all inputs, and a slow download takes one more entry in the log. Any prover can renew an offer
without a bond, for a second for each 100 kB of inputs and at first for no longer than the lease. [That holds no job up](renewal-is-a-free-stall.md) once it is due.
On a line under 100 kB/s the offer may lapse first. The daemon then claims late, or at the job's next offer.

**Test.** `false_inputs_for_a_first_small_job_on_a_very_slow_line_cost_no_bond`,
`a_download_that_is_dragged_out_costs_no_bond`, `false_inputs_that_fit_a_false_digest_cost_no_bond`,
`a_claim_that_is_denied_after_a_long_download_costs_no_bond`, `large_leaves_and_merges_do_not_go_round_a_fleet_of_slow_lines`,
`a_renewal_keeps_an_offer_once_for_as_long_as_its_inputs_need_and_binds_nobody`, `a_claim_on_inputs_with_a_false_digest_is_refused`,
`a_leaf_s_input_digest_is_of_its_bytes_whatever_the_system_commits_to`, `a_coordinator_cannot_hold_a_download_up_by_sending_ever_more_slowly`
