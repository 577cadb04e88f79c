# Refused proofs took the disk space that open batches had reserved

**How it showed.** A prover sent 20 valid proofs for each of eight expired leases. All were refused, and 112 MiB stayed on every disk
for a minute. An open batch's last proof, and another rollup's batch, were turned away meanwhile.

**Cause.** Every delivery was stored before its verdict. The limit for a lease was for each gateway, and a holding outlived its lease.

**Fix.** A valid proof that came too late is checked and not stored. Its verdict says so, and can help to refuse it but never to accept it.
A node keeps at most two different proofs of a lease, by whatever road they came, and lets go of them when the lease ends.

**Cost.** A prover that sends a third proof for one lease gets no verdict on it while the first two are held.

**Test.** `a_late_proof_takes_no_disk_space`, `a_node_keeps_two_proofs_of_a_lease_at_most`, `a_proof_that_no_majority_has_stored_is_not_accepted`
