# Whoever could crash a backend kept its checkers restarting with new accounts

**How it showed.** Found by reading, and then shown by the test.

**Cause.** Suspicion was for each account, so each new one killed the main checker once.

**Fix.** Once two accounts have each crashed the second process, a prover's proofs go there until enough of them have passed their checks.
At first one was enough, so each account with one good proof could still kill the main checker. Now it takes more than twice as many as
any poisoner had, up to 256. So each restart costs twice the honest work of the last. The poisoner also
[keeps its strike](bug-give-back-avoids-the-strike.md).

Two ways round that were found later. A poisoner kept its record, so it was trusted again after 30 minutes, and could do the same for
nothing. It now loses the record, and gets it back only if the very call that failed then passes. And a suspect was cleared by any one of
its calls that had been open at the crash, so a good proof beside the poison could clear it. Now all of them must pass.

**What is left is a known issue.** 256 good proofs buy one restart. Take an account's next proof in two runs: good in one, and poison in the other.
Only a checker can tell them apart, and it dies of that. So the process that checks a proven prover's good proofs also gets its poison,
whichever process that is. Raising the cap only moves that: every honest prover would then share the second process with every newcomer's
poison, and the main one would live because it did nothing.

That shows that some process must die, and not that others must suffer. If no process ever had two provers' calls open, poison would
fail only its sender's checks. That costs memory and start-ups, and has not been tried. A siege also ends after 30 minutes, and new accounts
can then kill the main checker again.

**Cost.** For 30 minutes after such an attack, provers with short records have their proofs checked one at a time, beside the poison.
So are those of an innocent prover, if one of its calls that met a crash is never made again.

**Test.** `new_accounts_cannot_keep_the_main_checker_restarting`, `accounts_with_one_good_proof_each_cannot_keep_the_main_checker_restarting`.
`a_long_record_buys_one_restart_and_is_not_won_back_by_waiting`, `a_good_proof_that_was_open_beside_its_sender_s_poison_does_not_clear_it`.
What is left is shown by `accounts_with_long_records_cannot_keep_the_main_checker_restarting`, which is expected to fail.
