# Witnesses and guest programs: pay first, upload afterwards

## The problem

A real leaf needs megabytes besides its transactions, and a zkVM's rollup needs a program of about 2 MB. Inside the batch,
256 witnesses of 1 MB would pass `max_batch_bytes` four times over, go to every coordinator, and stay until finality. Settings
hold 256 bytes, and travel with every task.

## When the bytes come

| | for | against |
|---|---|---|
| Before the batch or the registration | admission means that all is there | unpaid bytes reach disks, so they need a quota and an expiry. No leaf starts until the last byte has come |
| **After it, named by a digest that has been paid for** | nothing unpaid is stored, and an upload needs no check but its hash. Leaves start one by one | a new state: a leaf or a rollup that waits |

Only the second was built. In both cases the market counts a majority's votes.

**A leaf that waits is blocked.** The scheduler leaves it and the merges above it out of its rollup's demand, or an operator
could claim a share of the fleet with witnesses that it never sends. While any leaf is blocked the batch's critical path starts
*now*, so no other job counts as behind, and none is raced for lateness that no prover could make up. There is no timeout:
the batch goes late, shows what it lacks, and its operator can abandon it. The handling fee for the witnesses stays burnt.

**A program cannot be replaced,** since its operator may be gone and the backend's keys depend on its exact bytes. So it does
not go to workers. It is synced on the coordinators' own disks, and the archive then keeps and repairs it like a final proof.

## How a backend gets the program

| | bytes for each job | against |
|---|--:|---|
| With every job | 2 MB | the backend hashes it each time, to find its keys |
| A separate call that loads it | 0 | the caller must know what a process holds, through restarts and evictions |
| A path to a file | 0 | a confined backend shares no files with its host |
| **By digest, and again with the bytes on `needs_program`** | 0 | one more round trip on a miss |

The last is what Redis does with `EVALSHA` and `NOSCRIPT`. Neither end keeps any state about the other.

`Assignment.witness` and `Assignment.declaration` are outside a lease's terms, so clients that hash the terms keep working. A
gateway that lies about either gets a rejection from the proof system, and the prover then asks another coordinator.
