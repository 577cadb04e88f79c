# Restores of one machine after another revived a revoked worker

**Found by** an independent model, testing the runbook on real processes.

**How it showed.** Three machines were restored from before a revocation, each once `status --wait` had succeeded. The worker then served again, and no member had the revocation.

**Cause.** A coordinator told each peer of its revoked names only every 30 s. All three restores fitted in between.

**Fix.** It tells them in every round, once a second. So a restored node has the names about as soon as it serves.

**Cost.** One small call to each peer a second, from a coordinator that has ever revoked a worker.

**What is left.** Readiness does not wait for that call. So the revocation is still lost if its coordinator reaches no restored peer before it is restored itself.

**Test.** `a_restored_peer_is_told_of_a_revocation_again_within_a_few_rounds`
