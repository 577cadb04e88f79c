# A backend's batch reserved 2 GiB for 4,990, and its forgery kept 4 MiB for 200

**How it showed.** By reading, and then in the market's tests. A few such batches, never proved, use up the spare space, so
that everybody's batches are refused.

**Cause.** A backend does not say how long its proofs are. So the disks reserve `max_proof_bytes` for each job, but the
handling fee counts 1 KiB. And a prover's first forgery takes all its free stake, after which each costs only a bond.

**Fix.** A backend's batch escrows the price of the space that it reserves, and gets it back (`Rules::deposit`). To burn it
would charge an honest rollup for proofs far longer than its own. A backend's forgery is judged only if the stake within
reach could pay for its bytes. Otherwise it is refused and not kept, and the lease expires.

**Cost.** At the default rules a backend's operator needs 40,000 more in its balance for each job of an open batch: 20.4
million at depth 8. A network can lower that with `max_proof_bytes`. The stand-in's fees do not change. A forger with no
stake left is recorded as expired, for the same amount.

**Test.** `a_backend_s_batch_locks_the_price_of_the_space_that_it_reserves_until_it_is_final` and
`a_long_forgery_is_kept_only_if_its_slash_pays_for_it`.
