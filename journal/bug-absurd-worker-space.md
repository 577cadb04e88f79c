# Workers with exabytes free overflowed the sum of reservations

**How we knew.** [Simulated workers](worker-seeds.md) whose disks had no size each reported 8 EiB as free, and their coordinator panicked at a vote. Elastic file systems report such sizes too.

**Cause.** The workers' space is summed with saturation. The reservations then added the bytes that uncommitted batches had stored to that sum, without it.

**Fix.** That sum saturates too. A batch whose reservation would overflow the total of all reservations has to wait. To cap what a worker may report would have needed a number with no reason behind it.

**Test.** `absurd_space_and_absurd_batches_overflow_no_sum`
