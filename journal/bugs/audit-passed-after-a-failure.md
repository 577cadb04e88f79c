# An audit passed just after a full audit had failed

**How it showed.** By reading. A failed audit tells its user to audit each coordinator alone.

**Cause.** Those audits resumed from the last one that had passed. So they never read the old entry or evidence at which `--full` had failed, and cleared every coordinator.

**Fix.** A failure marks the saved audit as disputed. Until an audit passes, each reads everything, and still compares the entries with the saved ones.

**Cost.** One full audit after each failure.

**Test.** `assert_rewrites_are_noticed`.
