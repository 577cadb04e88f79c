# A backend that is broken for 30 s has a sound batch shown as failing

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** The only daemon's backend failed every job for 30 s. The daemon ran no self-test and objected within two seconds, and after 21 s the batch was failing. Each objection doubles the bar, so after a fault of 330 s the batch was late too.

**Cause,** from reading. `prover/device/health.rs` starts no self-test for an execution.

**A fix to try.** Execute the backend's own sample before objecting to a failed execution.

**Test.** The case `broken_backend_blames_the_program`, of the group `open`.
