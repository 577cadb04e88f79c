# The market inferred the time for a second download, so a gateway could hide it and a staller feign it

**How it showed.** Two tests were expected to fail. A gateway swallowed a daemon's renewal and its pass, so a leaf that took 30 s to fetch was
[claimed for 25 s](restart-on-a-new-disk.md), and a lost disk cost the bond. And a staller let a renewed offer lapse, which
[made each of its later leases longer](renewal-lengthens-leases.md), while the batch waited under `timeout`.

**Cause.** Only the prover knows how long its download took. The market guessed that from three other requests, and then used one length
for two purposes: when the bond is lost, and when the job moves on.

**Fix.** The claim states its `extra_time`, up to a second for each 8 kB of inputs. It is signed, so a gateway can drop it only with the claim.
It moves the expiry alone. After `time_allowed` the job treats the lease as expired. A renewal states its time in the same field.
The daemon no longer passes on a short offer, so it saves a miss on its record. The inference, and the daemon's wait for a longer offer, are deleted.

| option | why not |
|---|---|
| A new action in place of a field | A network of 0.1 would refuse every claim of a new daemon, and an old auditor could not read the evidence. The field only favours its signer |
| Free the slot too after `time_allowed` | A daemon that is fetching again would be offered a job that it has no room for |
| For daemons of 0.1, keep the inference | Both bugs stay |
| For them, nothing | They pass, and then claim the next offer whatever its length |
| Give the most to every claim that states no time | Every plain prover's expiry would move, against its documents |
| **Give the most to such a claim if it has `input_digest`, on any offer but the first** | Chosen. It needs no state, and is never less than the inference gave those daemons |

**Cost.** A staller can put off its own slash by a second for each 8 kB, which is over two hours for 64 MiB. Its bond and its slot stay locked meanwhile, and
its streak of misses counts from when it was due. A prover that claims before it fetches no longer gets a longer lease because another was slow: it has to ask.

**Test.** `a_gateway_that_swallows_a_renewal_and_a_pass_costs_no_bond_on_a_new_disk` and `a_staller_that_feigns_a_slow_download_holds_a_job_no_longer_under_timeout`
now pass unchanged. `extra_time_protects_the_bond_and_keeps_the_job_from_nobody` is new. Two tests of the inference were replaced, with the same sizes and times, by
`a_claim_gets_the_extra_time_that_it_states_but_only_for_a_real_line` and `a_prover_that_states_no_time_has_time_for_two_downloads_whether_or_not_its_renewal_came`.
