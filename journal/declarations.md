# Proof systems declare their costs

## The problem

The market read the stand-in's settings in six places, and knew nothing of any other proof system. For a
backend, with the default rules and OpenVM's proofs of 274 kB:

| | the market took | true |
|---|--:|--:|
| billed for each proof | 1 KiB, and no check | 274 kB, and 19 ms |
| reserved for each proof | 4 MiB | 322 kB at most |
| a forgery that is kept for good | up to 4 MiB | |
| a leaf's proof, in its lease's time | 0 bytes | 274 kB |

So a batch of 511 jobs paid for 0.5 MB, stored 140 MB, and reserved 2.1 GB.

## Options

| | for | against |
|---|---|---|
| Constants in the genesis file, for each system | nothing to agree on | the stand-in's costs follow its settings, and a zkVM's program belongs to the rollup |
| The operator states them | no new record | it would state 1 KiB |
| In each batch's manifest | a majority already signs that | unknown until the bytes have been described, so the first test of the balance and every quote would guess |
| Register first, then count votes in the market | no call between peers | a rollup with no prices is a new state for every read, and a profile that a majority rejects has already paid |
| **A quorum certificate with the registration** | one atomic step, and a refusal costs nothing | one more call between peers |

Only the last was built. The gateway asks each member to run `validate` and sign the digest of the profile and the
declaration. The order enters the log with a majority's signatures. A declaration is a pure function of the profile, so
those votes need no boot id and no expiry.

A backend that still answers `done` is taken to make proofs of 256 KiB that are checked in 20 ms, which is about what
Plonky2, OpenVM and RISC Zero cost. `check_price` is now for a second of checking, not a million hashes. At 16 hashes a
microsecond, 160,000 a second leaves the stand-in's fees as they were.

## What it found

A test registered proofs of 30 MB on a network whose limit was 4 MiB. The market allowed that, although no prover of such
a rollup could deliver. Now the registration is refused.

## The conformance kit

A zkVM takes two to five minutes for one proof, and the kit made about twenty. Many of those asked the backend to prove a
lie, and then checked that proof against the true task. Checking the true proof against the lie tests the same binding, and
costs no proof. The test that a backend answers while it proves now runs during the root's merge. That leaves nine proofs,
or five with `--depth 1`. `--thorough` still makes the others.
