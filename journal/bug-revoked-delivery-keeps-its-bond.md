# A prover that revoked its hot key just after delivering kept its bond, and it stayed locked

**How it showed.** In a run of the outside checker, a delivery met a change of leader, and its key was revoked a second later. The bond was
still locked three minutes after the expiry.

**Cause.** The coordinators named a request that the market would never take, so the lease could be neither paid nor slashed.

**Fix.** Revoking a key stops its requests, and this is one of them. A coordinator does not name it, or takes its name back. The lease then
expires like any other that the key held. Only the owner can revoke, so nobody else can cause that.

**Cost.** [A punctual proof can be slashed](bug-revocation-voids-a-proof.md). Stop the daemon, and let its leases end, before you replace its key.

**Test.** `a_delivery_whose_hot_key_is_then_revoked_saves_no_bond`
