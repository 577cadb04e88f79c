# When the coordinators cannot get a job's inputs

**Problem.** While coordinators held every byte, a majority that could not serve a job's inputs was also a majority that
had stopped the lease clock. Now a long proof has a bare majority of holders, and its copies are on workers. With three
coordinators, two workers that are merely restarting hide a proof while the market runs on. Reading the code showed what
follows: the prover retries until just before expiry and gives the job back, the workers return, another prover wins, and
the first is slashed. If the copies never return, a panel has to wait out a whole lease at each of its five steps.

| option | why not |
|---|---|
| The prover gives the job back as soon as its inputs fail | It is free only within a quarter of the time to due, which can be under a round of the coordinators. Later it makes a slash more likely than waiting does. |
| Claim only once the inputs are in hand | An offer would have to stay open for the transfer of a 64 MiB witness, and a prover could sit on it for nothing. |
| A coordinator that lacks a blob holds its cleared time back | That delays every slash in the network, and voids none. |
| A majority's vote ends the job's leases | A prover that read the inputs earlier may be minutes into the one proof that saves the batch. |
| **A majority's vote excuses the job's leases, and a second one marks the batch as failing** | chosen |

None of the others was built. A coordinator votes when a client asks for the inputs and neither its workers nor any peer
has them. The SDK goes round all coordinators on that error, so provers in other languages are protected with no change.
The second vote counts only six times `slash_delay` after the first, 60 s by default, so that a restart of workers does not
make an operator abandon a sound batch. It needs no panel, since a majority of the coordinators is trusted anyway.

**The price.** From the first vote until the job is proved, a stall on that one job costs no stake. It is still raced.

**What is left.** Under the `timeout` and `duplicate` policies a lease can be as short as 2 s, which is less than the SDK
may take to get past a dead gateway. The daemon therefore adds its wait for inputs to its own deadline, up to half of
`slash_delay` (`a_prover_whose_inputs_come_late_works_on_in_the_margin_after_expiry`).
