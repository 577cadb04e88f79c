# Three clients took no account of amendments

**Found by** an independent model, checking a record of clients' requests.

| how it showed | cause | fix |
|---|---|---|
| A repeated `wallet transfer` named a fee that it had not burnt | It named the present fee | It names one only if no other can have applied, and else points to the ledger |
| The Python prover crashed once the minimum stake was raised | It staked the genesis file's | It asks `GetRules` |
| A daemon exited with status 2 during the notice period of its backend | It knew only of systems in force | It works with its other systems. When the new one is added, it finishes its leases and begins again with it |

**Cost.** One more read for each transfer. A waiting daemon asks a majority every five seconds, and goes on waiting if the amendment is cancelled.

**Test.** `crates/cli/tests/binary/changes.rs`, and `the_prover_stakes_the_minimum_that_is_in_force`.
