# A command pays, and then fails because it cannot write

**How it showed.** With its output on a full disk, `wallet transfer` paid and then panicked, or exited with 1. `batch submit --wait
--out none/proof` had its batch accepted, and exited with 2. A script that tried again paid twice.

**Cause.** What went wrong after the request had applied decided the exit status. And `eprintln!` panics if it cannot write.

**Fix.** Once a request has applied, a result that cannot be printed leaves the status at 0. Once a batch is accepted, what would be
status 2 or 3 is status 5, with the flags for a safe repeat.

**Cost.** None.

**Test.** `a_command_that_has_applied_succeeds_though_its_output_cannot_be_written`,
`a_batch_whose_proof_cannot_be_written_is_not_submitted_twice`.
