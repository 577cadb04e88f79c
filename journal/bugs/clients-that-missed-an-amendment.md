# Three clients took no account of amendments

**Found by** an independent model, checking a record of clients' requests.

| how it showed | cause | fix |
|---|---|---|
| A repeated `wallet transfer` named a fee that it had not burnt | It named the present fee | It names one only if no other can have applied, and else points to the ledger |
| The Python prover crashed once the minimum stake was raised | It staked the genesis file's | It asks `GetRules` |
| A daemon exited with status 2 during the notice period of its backend | It knew only of systems in force | [A later one](daemon-and-a-pending-system.md). At first it was made to finish its leases and begin again once the system was added. An independent model, testing that, found that all such daemons then stopped at once, and 8 of 20 batches were late. That was worse, and is undone |

**Cost.** One more read for each transfer.

**Test.** `crates/cli/tests/binary/changes.rs`, and `the_prover_stakes_the_minimum_that_is_in_force`.
