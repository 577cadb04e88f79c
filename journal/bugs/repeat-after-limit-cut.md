# The repeat of an accepted batch was refused as too large

**Found by** an independent model, testing clients' records against the promises.

**How it showed.** A batch of 4 MB was accepted, and `max_batch_bytes` was then cut to 1 MB. The repeat with `--sequence` exited with 3, and said to split the file.
Whoever did so would submit the transactions twice.

**Cause.** The command line refuses a huge file before it reads it, by the limit in force.

**Fix.** With `--sequence` it goes by the highest limit that the network has had. A new batch between the two is still refused, by the look.

**Test.** `an_accepted_batch_is_repeated_though_the_limit_has_been_cut_far_below_it`.
