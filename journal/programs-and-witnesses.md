# Programs, plans and witnesses

**The problem.** A real zkVM ran on release 0.1.0 only by packing the guest, the statement and the witness into each leaf as one "transaction".
With an EVM guest of 2.6 MB, the default limit of 64 MiB held 16 leaves. A rollup could never change its program, and a proof of 1,900 transfers
was said to cover "5 transactions". `Task`, `Profile` and a lease's terms are hashed, so none of them could gain a field.

## Where the plan lives

| option | why not, or why |
|---|---|
| In the signed submission | A payload has at most 2,048 bytes. A plan of 1,024 leaves has 87,040 |
| A second blob beside the data | Two blobs for one verdict: every holding, parcel and repair would need a list |
| A first transaction, as the stand-in's declared work | A rollup's user can send the same bytes. That has been a bug once already |
| **A trailer of the data, after the length 0xFFFFFFFF** | A batch is under 4 GiB, so no transaction has that length, and 0.1.0 refused all such data. `Submission`, `describe` and the leaves' offsets are unchanged |

## Where the program's name lives

In the settings, after a marker. Every task already holds the settings, so every proof is bound to the program, each open batch keeps its own, and history has it for each final batch.
The market keeps only the versions of open and future batches. To keep all of them would make its size depend on history, so `GetBatchProfile` answers for older batches.

Only a rollup that was registered with a program can change its settings. For any other, the SDK still checks proofs against the caller's own registration, and asks nobody.

## One kind of upload

Both are named and paid for first, and uploaded afterwards. So no unpaid byte is ever read, and no blob is an orphan. A verdict says only that the bytes have their digest and are synced.
A missing witness withholds its leaf. A missing program refuses the batch, which saved a second reason to withhold.

An upload resumes by whole witnesses. To resume inside one would need partial blobs on disk, under no digest. The most that is sent again is what was in flight: 128 MiB.

A withheld leaf is out of the scheduler's queue, and its work is no demand. That needed no new state in the scheduler.

### How many at once

Eight witnesses of 300 kB, on a simulated line of 20 kB/s. A coordinator drops an upload that stays under 16 kB/s.

| option | result |
|---|---|
| Up to 32 at once, each hedged (the first version) | fails after 60 s |
| Slow start, each hedged | fails after 60 s: the copies of one witness starve each other |
| Up to 32 at once, unhedged after a failure | fails |
| **Slow start, and unhedged after a failure** | all are stored |

## The backend's cache

A separate `load` call would make the host track what each process has, across restarts and evictions. Instead the backend answers `needs_program`, and the host repeats the call.
That costs one more copy of the witness over a pipe, once for each program and process.

## Wrong guesses

- A planned leaf's `input_digest` was first a plain hash of the two digests and the budget. A gateway could have sent those 76 bytes as a leaf without a plan, and they would have passed the daemon's check.
  The hash is now keyed.
- The program's fee was first added to the registration's ledger entry. The audit requires that entry to equal `registration_fee`, so the fee has a reason of its own.

## What catches a mistake

The seeds from 70,000,000 give leaves witnesses, and add a rollup that changes its program and crashes during uploads. The planted bugs `upload-not-stored` and `leaf-before-witness` each failed the first four of those seeds.

## Limits

- A daemon keeps programs in memory and on disk. If it loses that disk under a lease, it fetches the program again, and its claim has stated no extra time for that.
- A program burns `storage_price` once, and stays on every disk until its rollup replaces it.
- The scheduler's learnt correction for a rollup is not reset when the program changes.
