# A daemon went on claiming jobs for which it had too little memory

**How it showed.** A backend ran out of memory on every leaf over 1 MB, too late for a free give-back. Its daemon lost ten bonds in one run.

**Cause.** After a failure the backend repeats a job that it has proved, and so is found fit. The circuit breaker closes for good at the first proof.

**Fix.** The daemon keeps the most work that it has proved, for each rollup's leaves and merges. Once two different jobs with more work have run out of memory,
it passes on as much work for an hour, and reports that cause (`prover/src/prudence/memory.rs`). A leaf of a rollup's own program gets [an objection](../objections.md) instead.

| option | why not |
|---|---|
| One limit for each proof system | Any operator could stop a new prover with two small, hungry jobs |
| A limit after one failure | Another slot's job may have taken the memory |
| Passing in silence | If no machine has the memory, no panel would tell the operator |

**Cost.** Each pass is a miss on its record. It risks a bond an hour for each slot. A backend that declares the same work for every leaf learns nothing once it has proved one.

**Test.** `two_failed_jobs_rule_out_as_much_work_of_their_kind_for_an_hour`
