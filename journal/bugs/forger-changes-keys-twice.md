# A forger escaped by changing its keys twice

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** A delivery that was its claim was under a check for over 150 s. Its offer lapsed, its key was revoked, and a second change of keys made the market forget the first.

**Cause.** Former keys were kept for leases with a bond, and otherwise [for a fixed time](revoked-forger-without-a-claim.md). A lapsed offer has no bond, and no such limit.

**Fix.** They are kept while any offer from their time is open, lapsed or not. The fixed time is gone.

**Cost.** None.

**Test.** `a_forger_is_slashed_however_slow_the_check_and_however_often_it_changes_its_keys`.
