# An outage that passed a batch's deadline took all the time to make good

**Found by** an independent model, testing the core from outside.

**How it showed.** A stock daemon had two expired leases, and their proofs 40 s before the deadline. Two of three coordinators were down until 5 s after it. Both bonds were slashed.

**Cause.** The time to make good runs on the lease clock, but ended at the deadline, which is on the wall clocks. The first readings after the outage marked the batch late, and so ended it
before any prover could be back. An outage that ended just before the deadline did the same.

**Fix.** A claim notes its batch's deadline on the lease clock. When the batch goes late, the last moment moves up to that, and never to before provers have had time to return from an outage.
A daemon reads the last moment from the market, so that of 0.4.0 gains too.

| option | why not |
|---|---|
| A fixed time after each outage | A prover that cannot fetch its inputs in the outage loses the rest of its time |
| One such deadline for each batch | Leases that are claimed after an outage could then be withheld for its whole length |

**Cost.** Each lease has one more field. After an outage, a prover can hold a proof back past the deadline for as long as that lasted, within its time to make good. Its job does not wait for it.

**Tests.** `a_lease_keeps_the_time_that_it_had_left_wherever_the_deadline_falls_to_an_outage`, `a_prover_has_time_to_return_from_an_outage_that_began_just_before_the_deadline`, `an_outage_before_its_claim_gives_a_lease_no_time`.
