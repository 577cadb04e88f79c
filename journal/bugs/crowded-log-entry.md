# Small forgeries filled every disk, and single reads took gigabytes

**How it showed.** 1,901 forgeries of eight bytes filled five disks of 512 MiB. Eight pages of the ledger took 3.2 GiB
of memory. After an abandon of 4,000 batches each `GetBatch` read them all. After 10,000 expiries no node could list slashes.

**Cause.** Each slash kept a copy of its whole log record, with up to 128 requests. All that one log entry caused was
one row, and every lookup decoded all of it. A list stepped back by rows, not by records.

**Fix.** A chapter is stored in pages of at most 64 records or 32 KiB, which are numbered, searched and copied one by
one. A pointer says how many records it leads to, so a list steps back only as far as it must. The forgeries of one
command share one copy of its verdicts, without its other requests. What an abandon did is summed up in one record, so a
repeat reads none of its batches.

**Cost.** The history's format, and the numbers in the peers' requests for history. Each record is encoded once more, to
measure it, off the apply path.

**Test.** `a_crowded_entry_is_stored_read_and_copied_in_short_pages`,
`the_newest_entries_are_listed_however_crowded_their_log_entries_are`, `the_forgeries_of_one_command_share_one_copy_of_its_verdicts`.
