# A backend whose executions hang is never restarted

**Found by** an independent model, testing backends and programs with spans.

**How it showed.** A zkVM's jobs hung until they were cancelled, and a new process would have been sound. The only daemon let offer after offer lapse for 300 s, with no restart and no report.

**Cause.** `prover/honest/execution.rs` tells the device of no timeout, and the lapsed offer cancels the execution first.

**Fix.** An execution that is cancelled after longer than its leaf's work, or half of its lease, tells the device. If the next that begins ends so too, and the backend has answered no job meanwhile, it is restarted.
That shares the growing pause between restarts, so endless programs cause no more of them than crashing ones. Nothing is done while a proof runs, which shows a hang by itself.

**A wrong first try.** A leaf that had hung was objected to because the sample passed, on the process that had just replaced the hung one. The test showed that. The leaf is now run again after a restart.

**Rejected.** A restart after the first. A program that is slow to load would then cost every other rollup its loaded one.

**Tests.** `a_backend_whose_executions_hang_is_replaced` and `a_process_is_replaced_only_if_executions_are_cut_short_in_a_row`. The script was `stuck_execution_is_never_mended`.
