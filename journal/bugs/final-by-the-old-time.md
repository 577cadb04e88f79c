# After an outage, late batches became final by the old time, and were on time for good

**Found by** an independent model, testing the core from outside.

**How it showed.** Two of three coordinators were killed while 200 batches awaited custody. One came back 10 s after the last deadline. Between 88 and 170 batches, whose final
proofs no majority had until then, were final "2 s after their seal, on time".

**Cause.** The custodian signed as soon as its node was in service, which is after one reading. The time steps after three rounds. The examiner waited for that, and the custodian did not.
Slashes and amendments that fell due in those rounds were dated from before the outage too. And the examiner held the time against the start of its work, so it missed an outage in the middle.

**Fix.** [The market knows when its time is in doubt](../time-in-doubt.md). No batch becomes final then, and the lease clock stands still. Every record of verdicts waits in the log's one entrance while
the time is behind the node's clock.

**Cost.** None in calm. The market's clock has one more field.

**Why the outside checker missed it.** It dated a batch by its last reward. It now reads the disks of the nodes that are down in an outage, and dates a batch by when a majority could have had its proof and its predecessor's.

**Tests.** `crates/market/tests/market/outages.rs`, `a_batch_whose_final_proof_is_stored_as_a_long_pause_ends_is_late`, `a_batch_whose_vetting_a_long_pause_interrupts_is_admitted_at_the_true_time`,
and on real processes the case `custody_in_outage`.
