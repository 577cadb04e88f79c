# The simulation took a refused read for a second ledger

**How it showed.** Seed 160800005 broke `one_ledger` with "this coordinator is not in touch with a majority".

**Cause.** The check was wrong. Node 1's links were cut one way from 59.0 s to 60.0 s, and a reading of its clock was lost. Every node still said that it was ready, so the check began to read their ledgers.
At 61.5 s that reading had waited its 2.5 s, and the node left service, which refused the read. It was back at 62.0 s, well inside the 8 s of `a_majority_suffices`. The check then judged the old refusal.

**Fix.** If a member is not well while the ledgers are read, all are read again. A refusal by a member that was well throughout still fails the seed, and the limit of 100 s is the same.

**Test.** The planted bug `ledgers-differ` breaks `one_ledger`, which had none.
