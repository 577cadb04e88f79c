# With a large `max_slots`, two announcements crashed every node

**How it showed.** Under a genesis file with `max_slots = 4000000000`, a prover announced two machines. Every node panicked,
and did so again at each start.

**Cause.** A prover's slots are summed in 32 bits, and the genesis file could set any limit. No rule had an upper bound, but
for the two sizes. A look at the others found one more fault: a batch's fee saturates, and an account that held all the money
could pay that, though the rewards add up to more.

**Fix.** `max_slots` is at most 2^20, which a constant assertion ties to the number of machines. Each time is at most a year,
and no limit may be zero. The refusal names the rule. `limits` in `market/genesis.rs` takes the rules apart, so a new rule
does not compile until it is listed there. No balance covers a price that has saturated.

**Cost.** A genesis file beyond these limits is refused.

**Test.** `each_rule_is_refused_by_name_or_harmless_at_its_extremes` and
`a_batch_whose_fee_has_no_sum_is_refused_even_to_the_owner_of_all_the_money`.
