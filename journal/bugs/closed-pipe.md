# A command exits with 0 when its reader has gone

**How it showed.** By reading, and then by a test: with its output piped to a reader that had left, a refused dry run
exited with 0. So would a failed audit or a late batch.

**Cause.** A broken pipe ended the process with 0, before the command had come to its own status.

**Fix.** The command goes on to its own status. Only the two streams that have no end stop, with 0.

**Cost.** None.

**Test.** `a_failure_keeps_its_status_when_the_reader_has_gone`.
