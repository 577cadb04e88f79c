# A batch was accepted whose root's proof could not be delivered

**Found by** an independent model, testing the bounds.

**How it showed.** With `max_proof_bytes = 32768`, a batch of 256 leaves under the recursive stand-in was accepted. Its root's valid proof, of 52,154 bytes, got `too_large`, and its prover lost the bond.

**Cause.** That system's proofs carry every seal below them. Only their padding was held against the limit.

**Fix.** A submission, and its quote, get `out_of_range` with the most leaves that fit. The registration is not refused, since each batch may choose its tree.

**Cost.** None under the default limit.

**Test.** `a_batch_is_refused_if_its_root_must_carry_more_seals_than_can_be_delivered`.
