# Whoever could crash a backend kept its checkers restarting with new accounts

**How it showed.** Found by reading, and then shown by the test.

**Cause.** Suspicion was for each account, so each new one killed the main checker once.

**Fix.** Once two accounts have each crashed the second process, a prover's proofs go there until one of them has
passed its check. **This is only part of a fix.** An account that has delivered a good proof can still kill the main
checker once. And a prover that gives its job back before the abstentions reach the log gets no strike: an abstention
names only a lease, which has then ended.

**Cost.** For 30 minutes after such an attack, newcomers' first proofs are checked one at a time, beside the poison.

**Test.** `new_accounts_cannot_keep_the_main_checker_restarting`. What is open:
`a_give_back_that_overtakes_the_abstentions_does_not_avoid_the_strike`
