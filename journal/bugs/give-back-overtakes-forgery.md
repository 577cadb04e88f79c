# A forger escaped by giving its job back during the check

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A prover delivered junk, and gave the job back 12 ms later. A majority found the junk bad, and nothing was slashed.

**Cause.** A give-back needs no check, so it reached the log first and ended the lease.

**Fix.** Each coordinator keeps the two in the order in which they came, and a gateway proposes a give-back only once a majority has cleared it: `receipts/give_back.rs`.

**Other options.** A wait at the gateway alone fails if the forger picks one that lacks the proof. A slash after the lease's end would contradict its record.

**Wrong guess.** That a proof which is known to be bad may hold a give-back up for good. Its verdicts may never be gathered, so it has a head start of 1.5 s.

**Cost.** One round trip between coordinators for each give-back.

**Left at first.** A forger still escaped [through a lying gateway](give-back-through-a-lying-gateway.md), or if a fault delayed the verdicts by more than that head start.

**Test.** `a_forgery_is_slashed_though_its_job_is_given_back_during_the_check`.

## Two escapes needed no fault

**Found by** an independent model, testing the fix on real processes.

| how it showed | cause | fix |
|---|---|---|
| With one quick checker and two slow ones, 8 of 8 forgeries escaped | After its head start the quick one cleared the give-back. With a member that lacked the proof, that was a majority | One that has found a forgery falls silent, and never clears |
| With three forgeries at once and checks of 2.5 s, 17 of 24 escaped | A backend's group is reported after 2 s, and only the prover's resend gathered the verdicts | A holder sends such a proof round itself once it finds it forged |

**Cost.** Each holder may send a slowly checked forgery round once more.

**Tests.** `a_quick_checker_that_has_found_a_forgery_does_not_outvote_a_slow_one`. The simulated stage has no backends, so the second escape has only the outside case `forgeries_given_back pair`.
