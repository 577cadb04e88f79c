# A lease that was not honoured cost no stake while the cluster grew

Open, and not traced. Found by the seeded simulation, which `.ci/run` runs, so `.ci/run` fails.

Seed 90000020 breaks `the_guilty_are_slashed`: "bursty/2/0.2/0, which was claimed at 21.104s, cost no stake". The cluster grows from three members to five at the time, with wiped and rotten disks. The fault may be the product's or the check's.

To see it: `cargo run --release --package coppice-cluster-simulation -- --first 90000020 --seeds 1`.

Marking the seed as expected to fail was written and dropped: it would have passed a failure whose cause is unknown.
