# A suspension forgot objections

**Found by** an independent model, testing the market.

**How it showed.** Three provers of four objected, and the system was suspended and resumed. The batch was never shown as failing.

**Cause.** A suspension closes panels, and only a new objection opened one. The objectors were barred, so none came.

**Fix.** Standing objections call for a panel, and `assert_consistent` checks that they have one. It is restored after an amendment, an upgrade and each proof. A panel that give-backs start hears them too.

**Cost.** None.

**Test.** `a_suspension_forgets_no_objection`.
