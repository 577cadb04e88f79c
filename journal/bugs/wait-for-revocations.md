# The wait for revocations shut out good workers, and let in a revoked one

**Found by** an independent model, testing [that wait](revoked-worker-still-served.md) on real processes.

| how it showed, 2 runs of 2 each | cause |
|---|---|
| A coordinator whose anchor's disk was full linked no worker after a restart | The wait ended only in a round with no error, and the node could not save a peer's revocation |
| A restored member with no data, and no founder, linked a worker that it had revoked | Its empty market named only the founders, so it took itself for a newcomer, which waits for nobody |

**Fix.** The wait ends on one condition: majorities of the market's members and of the anchor's have answered, and the file has every name of this node's that they gave.

**Tests.** `a_coordinator_that_cannot_save_a_peer_s_revocation_links_its_own_workers`, `a_restored_newcomer_with_no_data_waits_for_the_revocations_too`
