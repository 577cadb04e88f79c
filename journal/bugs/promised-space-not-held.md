# Nodes on one tight file system accepted batches for which they held no space

**Found by** an independent model, reading the project's records. It was a known issue.

**How it showed.** By calculation, five nodes with 10 GiB free accepted batches that reserved 3 GiB, and held 1.1 GiB each. Another program could take the rest.

**Cause.** A node voted by the free space, which each of its neighbours counted too. Only the [ballast](others-fill-disks.md) knew that the disk was shared.

**Fix.** Each node locks a byte of its own on the file system, and so counts the others. Among n nodes a ballast ends at one part in n + 4 of what is free, or 256 MiB. Open batches may reserve no more than that.
Letting each hold one part in n would admit more, and would fill the disk for proofs that are mostly far shorter than their reservations.

**Cost.** Five nodes on one file system need about nine times as much free space for the same batches. `ballast = false`, as in `coppice dev`, holds nothing and so has no such limit.

**What is left.** A node that joins the file system later takes from shares that have been promised. Nodes in containers with separate mounts do not see each other.

**Tests.** `nodes_on_one_tight_file_system_hold_all_that_they_have_promised`, `nodes_that_share_a_file_system_refuse_a_batch_that_their_ballasts_could_not_hold`
