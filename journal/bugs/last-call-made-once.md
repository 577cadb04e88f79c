# A last call was made only once, and its check counted time that a holder never had

**Found by** the simulation, at seed 60700065 of release 0.2.0. An independent model, reviewing that trace, found the check to be wrong, and a real fault close by.

**The check.** A holder was cut off for 14 s. Its market stayed at 14.2 s, and the lease expired at 20.677 s. `last_call_is_made` dated the holder's return by that stale market, and so credited it with 6 s in a sound majority, where it had 0.8 s.
The check now goes by the highest lease time that any node has shown. Its 6 s are unchanged. The seed deals other faults since, so the test below has the trace's times.

**The fault.** A holder marked its last call as made before it had read or sent the proof. So one failed round, 5 s before the expiry, had a valid proof slashed though the lines were sound for the last 3 s. That takes a prover that has stopped resending.

**Fix.** A last call is made again while the lease has not expired and the proof lacks a majority's receipts. It waits for the last round to end, and for a second, so it adds little to a jam.

**Cost.** Up to four more rounds for each holder of such a proof.

**Tests.** `a_holder_that_was_cut_off_is_not_credited_with_the_time_that_it_then_catches_up`, `a_last_call_that_reaches_nobody_is_made_again`
