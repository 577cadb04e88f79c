# Revoking a hot key just after it has delivered a valid proof costs the bond (open)

**How it showed.** Found by reading, and then shown by the test, with no fault at all. The key is revoked while the coordinators check its proof.

**Cause.** The market judges a signature when the request reaches the log. So the coordinators [do not name](bug-revoked-delivery-keeps-its-bond.md) such a delivery.

**Fix.** None yet. A valid delivery that a majority had before the revocation should still apply. For that the market must remember former keys
and when each was revoked, and must still refuse a thief's forgery and a [parked give-back](bug-parked-give-back.md). Only to excuse the lease
would bring back the locked bond, and let a prover withhold a proof for nothing. Until then, let a key's leases end before you revoke it.

**Cost.** None.

**Test.** `a_proof_is_not_slashed_if_its_hot_key_is_revoked_while_it_is_being_checked`, which is expected to fail.
