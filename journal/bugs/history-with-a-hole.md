# After one flipped bit a node left ledger entries out, or stopped at every start

**How it showed.** With a flipped bit in its history's journal, or with a journal missing, a node said that it was
whole and served a ledger with entries left out. With an empty table, or a flipped bit in a table's trailer or in the
note `owner`, it exited at every start.

**Cause.** No checksum covers a write's number in fjall's journal, and fjall skips a write whose number is too low. It
also carries on after an older journal that is cut short, and numbers its writes from zero if it finds no journal. A
later write's coverage then claimed the lost rows. A failed seek or a panic did not count as damage. The note had no checksum.

**Fix.**

- The journals are read as one series, and cut from the first write whose number does not rise.
- That cannot show a journal that is gone, or a low number in the very first write. So each write leaves a *stub*, a row
  under a dense number of our own (`machine/disk/stubs.rs`). A missing stub is damage.
- Each read of the ledger or of a rollup's events checks that the numbers are dense. A jump fails the read, and the
  history is fetched again.
- A failed seek, a panic in fjall, and a missing or unreadable `current` or `version` are damage.
- The note has a checksum. If its text or its checksum is ours, or it is blank, it is written again. Any other is
  refused and left alone, so a directory of another layout still is.

**Cost.** A row of a few bytes for each write, and a new layout.

**Test.** `no_flipped_bit_in_a_write_s_number_leaves_a_hole`, `no_damage_to_an_older_journal_leaves_a_hole`,
`a_table_that_is_empty_or_has_a_damaged_trailer_does_not_stop_the_node`,
`a_number_that_is_skipped_fails_the_read_and_is_repaired`, `a_damaged_note_is_written_again_by_its_owner_and_by_nobody_else`.
