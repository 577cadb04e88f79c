# A frozen member delayed a gateway's first long proof by half a second

**Found by** an independent model, reading the tests. One allowed 600 ms, where 250 ms had been reported.

**How it showed.** With the limit put back, the first proof took 529 ms.

**Cause.** Until a majority had reported once, a gateway took that to need 120 ms, and so waited 510 ms for the members on duty.

**Fix.** It assumes 20 ms.

**Cost.** On long links, a gateway's first long proofs after its start go to every member.

**Test.** `two_frozen_members_delay_at_most_two_long_proofs_and_each_has_a_majority_s_copies`
