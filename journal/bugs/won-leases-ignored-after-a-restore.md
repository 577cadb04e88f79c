# After a restore, a daemon ignored the leases that it had won, and was slashed

**Found by** an independent model, testing restores.

**How it showed.** Every coordinator's disk was restored from a backup with open leases. A daemon that had won them since, and had stayed up, let them expire.

**Cause.** The daemon took any listed lease that it remembered as ended for a list that a receipt had overtaken.

**Fix.** Such a listing makes it ask other coordinators, as it does for the leases of an earlier run. It takes up those that are confirmed.
Until the answer, or a notice of their end, it takes no offers, since those bonds are not counted towards `max_at_risk`. It claims nothing on such a listing.

**Cost.** Offers wait for about a second after such a listing.

**Left.** An offer under the id of a lease that it remembers as ended still lapses, which costs no stake.

**Test.** `a_lease_that_was_won_after_the_backup_is_proved_again`.
