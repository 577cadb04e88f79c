# A large leaf went round a fleet of very slow lines

**How it showed.** Thirty daemons on lines of 17 kB/s were offered a leaf that takes 36 s to fetch. Two minutes later it was still unproved.

**Cause.** A renewal allowed only for a line of 100 kB/s. Each offer lapsed long before its inputs had come, and the market keeps only a job's last four
lapsed offers. So each daemon was told that its offer had ended, and dropped its download.

**Fix.** A later offer is renewed for as long as its lease has [grown for a second download](restart-on-a-new-disk.md), if that is longer.
So the offers that are made after half of a download's time last until it is done.

**Cost.** A rule of the market. Such an offer has no bond, but it [keeps its job from nobody](renewal-is-a-free-stall.md) once it is due.

**Test.** `a_leaf_does_not_go_round_a_fleet_of_the_slowest_lines_for_ever`
