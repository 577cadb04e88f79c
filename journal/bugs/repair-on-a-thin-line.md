# A node on a thin line never finished its repair

**Found by** an independent model, staging other systems' incidents on real processes.

**How it showed.** At 2 Mbit/s, a restarted node still lacked one batch of 4.4 MB after 120 s and 30 MB. It stayed `repairing`.

**Cause.** A download had a time limit that a line under about 400 kB/s never meets, and each try began again. Its hedge to a second peer halved the line.

**Fix.** A blob or a final proof that does not come whole in time is fetched from one peer in pieces, each with a limit of its own (`storage/pieces.rs`). Pieces start at 2 KiB, and their length follows the time that the last one took.
Another holder joins in each minute. A longer limit would have made everybody wait as long for a peer whose disk hangs.
History has no pieces, and came 1 MiB at a time with a limit of 5 s. Each try now gets twice as long as the last one took, up to ten minutes.

**Wrong guess.** The first fix had pieces of 128 KiB, and none for a shorter blob. An independent model, testing it, saw 440 kB take 74 s, 106 s and over 100 s at 0.5 Mbit/s. At 0.3 Mbit/s, 120 kB had not come after 120 s.

**Cost.** A thin line first wastes one try for each blob: 16 s for the one of 4.4 MB. Where every holder's disk hangs, or nobody has a blob and a peer is silent, a download fails 4 s later than before.

**What is left.** That model also measured 250 to 350 kbit/s of idle traffic to one node. A line must carry that, and some 40 kbit/s more.

**Tests.** `a_node_on_a_thin_line_gets_the_batch_that_it_has_missed`, `repair_ends_on_a_thin_line_whatever_the_lengths_of_its_blobs_and_its_history`
