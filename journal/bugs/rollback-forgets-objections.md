# A rollback forgot objections

**Found by** an independent model, reading the market. The test then reproduced it.

**How it showed.** Two provers of three objected to a batch, and the members rolled back. The batch was left with no panel, which `assert_consistent` reports. Its objectors are barred for up to 85 minutes, so until then nothing would show it as failing.

**Cause.** A rollback excuses leases as a suspension does, which closes their panels. Only [an amendment](suspension-forgets-objections.md) convened them again.

**Fix.** A rollback does so too (`market/commands/consents.rs`).

**Cost.** None.

**Test.** `a_rollback_forgets_no_objection`.
