# A node on a thin line never finished its repair

**Found by** an independent model, staging other systems' incidents on real processes.

**How it showed.** At 2 Mbit/s, a restarted node still lacked one batch of 4.4 MB after 120 s and 30 MB. It stayed `repairing`.

**Cause.** A download had a time limit that a line under about 400 kB/s never meets, and each try began again. Its hedge to a second peer halved the line.

**Fix.** A blob or a final proof that does not come whole in time is fetched from one peer at a time, in pieces of 128 KiB, each with a limit of its own.
A longer limit would have made everybody wait as long for a peer whose disk hangs.

**Cost.** A thin line first wastes one try for each long blob: 16 s for this one. Where every holder's disk hangs, a download fails 4 s later than before.

**Test.** `a_node_on_a_thin_line_gets_the_batch_that_it_has_missed`

**Open.** An independent model, testing this fix, saw 440 kB take 74 s, 106 s and over 100 s at 0.5 Mbit/s. At 0.3 Mbit/s, 120 kB had not come after 120 s. By reading, up to 128 KiB never goes in pieces,
and has about 5 s. It also measured 250 to 350 kbit/s of idle traffic to one node.
