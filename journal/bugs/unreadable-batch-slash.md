# Honest provers were slashed when no coordinator could read their batch

**Found by** an independent model, testing the data plane.

**How it showed.** Reads of the blob store failed for 30 s on all three coordinators. Stock daemons claimed leaves, got no inputs, and lost six or seven bonds.

**Cause.** A report of missing inputs was taken only for witnesses and children over 8 KiB. It had been built for lost workers, and every coordinator has the other inputs on its own disk.

| option | verdict |
|---|---|
| Have the daemon fetch before it claims | Not built. It costs every job a round trip, saves no older daemon, and reads may still fail after the claim |
| **Let a report cover every input** | Chosen. `Batch::input_blobs` is the batch's data, the witness and the program, or the children, of any length. The market decides, so any daemon is saved |

**Cost.** One unreadable batch excuses the leases of all its leaves, also those of stallers. After a minute it is shown as failing, until that leaf is proved.

**Tests.** `a_leaf_s_prover_keeps_its_bond_if_no_coordinator_can_read_the_batch`, and the market's `missing_inputs.rs`.
