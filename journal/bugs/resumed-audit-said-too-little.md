# A resumed audit did not say what it had not checked

**Found by** an independent model, reading the project's records.

**How it showed.** It printed where it had resumed, and `passed`. Nothing said that a change to an older entry, or to evidence, would go unseen.

**Fix.** It prints that under `not checked`. Its JSON already has `resumed_at`, and is as it was, since scripts compare the rest with a full audit's.

**Why it cannot see such a change.** A digest from the coordinators would be their own word for what they store. Only reading the entries shows what they serve, and that is `--full`.

**Cost.** None.

**Test.** The operator's story in `crates/cli/tests/binary/operator.rs`.
