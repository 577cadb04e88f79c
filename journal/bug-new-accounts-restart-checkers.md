# Whoever could crash a backend kept its checkers restarting with new accounts

**How it showed.** Found by reading, and then shown by the test.

**Cause.** Suspicion was for each account, so each new one killed the main checker once.

**Fix.** Once two accounts have each crashed the second process, a prover's proofs go there until enough of them have passed their checks.
At first one was enough, so each account with one good proof could still kill the main checker. Now it takes more than twice as many as
any poisoner had, up to 256. So each restart costs twice the honest work of the last. The poisoner also
[keeps its strike](bug-give-back-avoids-the-strike.md).

**What is left.** An account with 256 good proofs can restart the main checker once. Its poison looks like its other proofs until a checker
has run it, so whatever shares a process with those shares it with the poison. Only a process for each proof would prevent that, and a
backend can take minutes to start. Without the cap, two honest veterans that meet a real crash would have every check made alone.

**Cost.** For 30 minutes after such an attack, provers with short records have their proofs checked one at a time, beside the poison.

**Test.** `new_accounts_cannot_keep_the_main_checker_restarting`, `accounts_with_one_good_proof_each_cannot_keep_the_main_checker_restarting`.
What is left: `accounts_with_long_records_cannot_keep_the_main_checker_restarting`, which is expected to fail.
