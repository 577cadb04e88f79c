# The stand-in proof

**Problem.** There are no real provers, so a job's proof has to be CPU work that can be tuned, that a
cheap check accepts or rejects, and that cheaters can fake. The family was settled by earlier
prototypes: plain hashcash varies by 98% of its mean, a Wesolowski VDF takes 1 ms to check, and 64
hash-puzzle hits vary by 12% and check in microseconds. What follows are the choices inside that.

## What it costs

`cargo run --release -p coppice-proof --example costs`, one core of a 32-core machine with a load
average under 2:

| | |
|---|---|
| BLAKE3 tries | 12.8 million a second, calibrated in 35 ms |
| Prove 20 ms of work, at the calibrated rate | 20.3 ms (mean of 100) |
| Prove at the least difficulty | 12.5 µs |
| Check a seal (348 bytes) | 6.3 µs |
| Check a proof padded to 250 kB | 54 µs |
| Check padded to 10 ms | 10.1 ms |
| Describe a batch of 40,000 transactions | 2.2 ms |

A final proof is 511 seals, 177,828 bytes.

## Nonces

The prototype had 64 increasing 32-bit nonces. Five minutes at 12.8 million tries a second is
3.8 billion tries, against 4.3 billion nonces: with a spread of 12%, about one honest job in six
would have run out, and its prover would have been slashed.

| | seal | final proof | longest job at that rate |
|---|---|---|---|
| One search, 32 bits | 276 B | 141 kB | under 5 minutes |
| One search, 64 bits | 532 B | 272 kB | no limit |
| A search for each hit, 32 bits | 276 B | 141 kB | 11 minutes |
| **A search for each hit, 40 bits** | 340 B | 174 kB | 48 hours |

These are arithmetic, with the limit set where a hit runs out of nonces once in e^32. Eleven minutes
is too close for a heavy rollup on a faster core. A search for each hit also removes a rule from the
checker: nonces need no order, because one cannot be used twice.

## Declared work is the difficulty

A rollup registers its work in milliseconds, and the genesis file says how many hashes a second that
is. If a rollup named its difficulty separately, it could pay for one second and cause an hour, and
honest provers would be slashed for expiry. The genesis file caps padding and check cost for the
same reason. Check cost is a count of hashes and not a time, because the crate has no clock.

The default rate is 100 hashes a second, so that 600 provers fit on a laptop. That needs a floor: at
one try a hit every nonce is a hit, and a stolen proof would pass. At two, it passes once in 2^64.

Calibration takes the fastest of 100 rounds of 0.3 ms, since a busy machine can only slow a round.

## Padding

Padding is drawn from the proof's id and the checker draws it again. Zeroes would be cheaper to
check, but a disk or link that compresses would make real-sized proofs look free. Unchecked padding
would let a prover send none. The id leaves the padding out, so the final proof can too.

## A wrong guess: damage was not always detected

I assumed that changing any bit of a final proof fails it. A test that flips every bit of a
three-seal proof at the least difficulty found that **1,232 of 8,160 flips passed**. In an easy puzzle
a damaged nonce is often another hit, and nothing is bound to the root's id. Such a proof still shows
the work, so this was not unsound, but a user who corrupts a proof expects it to fail. A seal now ends
in an 8-byte checksum, and no flip passes (`any_flipped_bit_fails_the_proof`).
