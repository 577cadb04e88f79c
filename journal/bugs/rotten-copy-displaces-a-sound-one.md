# A rotten copy of a blob displaced the sound one

**Found by** an independent model, reading the blob store.

**How it showed.** In a test, a blob had rotted and been stored again. One read of the second copy failed during a start, and the blob was gone.

**Cause.** The start took any failed read of a second copy for damage, and kept the first. A segment that was taken up late gave way to the first copy with no read at all.

**Fix.** Both now call `choose_copies`. It gives up a copy only if that is damaged, or the other has been read. If neither can be read, the segment waits like any unreadable one.

**Cost.** A segment that is taken up late reads each blob that has been fetched again.

**Test.** `a_failed_read_at_the_start_gives_up_no_sound_copy_for_a_rotten_one`
