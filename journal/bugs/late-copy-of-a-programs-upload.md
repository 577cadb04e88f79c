# A late copy of an upload marked a program as stored that nobody had

**How we knew.** An independent model, reading the holdings, gave it as a lead. A test then showed it: a rollup's terms leave a program for 20 s and come back, and the record of its first upload is proposed again.

**Cause.** A node stops keeping a request's bytes once the log has accepted it, since its verdict cannot count twice. That is so for a batch, a proof and a witness, each of which is awaited once.
A program can be awaited again within a verdict's lifetime, and by then it had been pruned.

**Fix.** A node keeps an accepted program until its verdict on it has expired. It is not charged to the account meanwhile, so a rollup can change programs as fast as before.
The market could have refused verdicts that are older than the terms, but that takes a new field in its state.

**Cost.** A program that no terms name stays on the disk for up to `verdict_lifetime` from its upload.

**Test.** `a_late_copy_of_an_upload_finds_its_program_though_the_terms_have_been_away`
