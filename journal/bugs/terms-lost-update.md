# Two `rollup set-terms` both succeeded, and one was undone

**Found by** an independent model, testing the clients.

**How it showed.** One terminal changed the program, and another the window. In 9 of 20 pairs one change was gone, and both had exited with 0.

**Cause.** The order carries all the terms. The command read them, changed one, and signed under whichever nonce came next, again after each conflict.
`Signer::set_program` and the guard for pending changes had the same gap.

**Fix.** `Signer::change_terms` reads the nonce, then the terms, has its caller decide, and signs under that nonce alone. After a conflict it starts over.
`set_terms`, `set_program` and the command all go through it. The command keeps a program's key between tries, since a zkVM takes 20 s to find it.

**Cost.** The command reads the rollup and the nonce one after the other.

**Test.** `two_changes_of_terms_at_once_both_hold`.
