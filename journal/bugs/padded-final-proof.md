# After one flipped bit a node could serve a final proof with other bytes after it

**How it showed.** We flipped 2,400 bits in the history's tables and files of long values, one at a time, and read
every row back. Four of the flips gave a wrong value and no error.

**Cause.** fjall notes each long value's length before compression, and no checksum covers it. If it is too high, the
value comes back padded with whatever was in memory. Final proofs and forgeries are such values, and are served as read.

**Fix.** A long value begins with its own length, under fjall's checksum. A mismatch is damage, for the scrub too.

**Cost.** Eight bytes for each value of 1 KiB or more, and a new layout.

**Test.** `no_flipped_bit_in_the_header_of_a_long_value_changes_what_is_read`.
