# A burst of forgeries took the space that open batches need

**How it showed.** By reading, and then in a test. With 256 KiB to spare on each disk, 32 forgeries of 64 KiB were sent
at once, and far more of them were kept for good than could fit.

**Cause.** A node stored forgeries for as long as the market believed that it had space. The market hears of that only
with the node's next reading, and no forgery's length was counted.

**Fix.** Each proof is held against the node's own gauge, which counts every write as it begins. If it would not fit
beside what is reserved, with 32 KiB for its slash, it is checked first, and stored only if it is valid.

A forgery's copy in the archive is written later, so at first a burst could still take twice what was spare. Now its space is pledged with the verdict.

**Cost.** A pledge lasts for a verdict's lifetime, so for that long the copy counts twice. What does not fit is treated [as on short disks](forgery-on-short-disks.md).

**Test.** `a_burst_of_long_forgeries_takes_only_the_space_that_is_spare` and
`a_burst_of_long_forgeries_and_their_copies_in_the_archive_fit_the_spare_space`
