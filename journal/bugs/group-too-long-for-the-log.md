# Sound batches failed as too large for the log

**Found by** an independent model, testing overload on real processes.

**How it showed.** Forty rollups sent batches of 1,024 leaves to one gateway, for a backend with a hash of its own. Many got "the command is too large for the log".

**Cause.** A group's findings went into one record, and only their number was bounded. Eight such findings take 1.1 MB, and a record may have 1 MiB.

**Fix.** A record that is too long is halved until its parts fit, whatever it holds. Each part carries all the attestations. A lower count would have lasted only until a finding grew again.

**Cost.** A record with several findings is encoded twice.

**Test.** `a_group_of_the_widest_batches_fits_the_log_and_each_sender_follows_its_finding`
