# A backend whose executions hang is never restarted

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** A zkVM's jobs hung until they were cancelled, and a new process would have been sound. The only daemon let offer after offer lapse for 300 s, with no restart and no report.

**Cause,** from reading. `prover/honest/execution.rs` tells the device of no timeout, and the lapsed offer cancels the execution first.

**A fix to try.** Count executions that end only by a cancel, and test or restart the backend after a few.

**Test.** The case `stuck_execution_is_never_mended`, of the group `open`.
