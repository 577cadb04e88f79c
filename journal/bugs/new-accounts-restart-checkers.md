# Whoever could crash a backend failed other provers' checks

**How it showed.** Found by reading, and then shown by the tests. New accounts, and later accounts with 256 good proofs, each killed the main
checker, and every check failed until it was back. The second process also validated each batch's profile, so poison there refused batches.

**Cause.** Many provers' calls were open in one process. Two earlier fixes tried to guess who could be let in, and no record can show that.

**Fix.** A checker is a pool of processes, and each works for one sender at a time. So a death has one cause, and fails only that sender's calls.
Other calls take the processes in the order in which they came, and wait for a start. Suspects, sieges and second tries are gone.

A start can take minutes, so a crowd of accounts could still keep every process starting. Three rules say who may put which at risk:

- A sender whose call has failed is confined to a process of the poisoners' own, for 30 minutes or until that very call passes. It also
  [keeps its strike](give-back-avoids-the-strike.md).
- The main process is kept for provers with more good proofs than all the confined ones had together.
- A profile that is no rollup's yet can be sent by anybody for nothing, so it may use only one process.

**What remains.** Each account can make one process start again. If a crowd does that to all but the main one, provers with short records wait
for a start. Those that wait never take a node's last thread: a further call is told to try again. With a bounded number of processes this cannot
be avoided, since only a checker can tell a newcomer's poison from a newcomer's good proof.

Nor can a crash be priced. A slash needs a verdict, and a checker that dies of a valid proof leaves the same abstentions as one that dies of junk. To hold the stake longer instead
would only slow a crowd's turnover, and would break `unbonding_delay` for the honest prover whose proof met the backend's bug.

A batch's sender is [its rollup](batch-held-for-another-rollup.md).

**Cost.** A coordinator runs three processes for each backend instead of two, and up to nine under load. At most eight provers' proofs are checked at once.

**Test.** `accounts_with_long_records_cannot_keep_the_main_checker_restarting`,
`nobody_s_check_fails_while_accounts_with_and_without_records_send_poison`, `a_known_prover_is_served_while_poison_hangs_in_every_other_process`,
`new_accounts_cannot_keep_the_main_checker_restarting`, and those in `backend/src/pool/senders.rs`.
