# A backend that is broken for 30 s has a sound batch shown as failing

**Found by** an independent model, testing backends and programs with spans.

**How it showed.** The only daemon's backend failed every job for 30 s. The daemon ran no self-test and objected within two seconds, and after 21 s the batch was failing. Each objection doubles the bar, so after a fault of 330 s the batch was late too.

**Cause.** `prover/device/health.rs` starts no self-test for an execution.

**Fix.** Before it objects to an execution that has crashed, failed or not ended, the daemon has the backend execute its own sample. If that fails too, the backend is tested, and the leaf is run again once it has passed.

**Cost.** Each such objection waits for one execution of the sample. A program that rejects its leaf costs nothing more.

**What remains.** A fault that ends between the leaf's last try and the sample still gives one false objection. So does any fault of a backend that has no sample.

**Test.** `a_backend_that_fails_every_execution_blames_no_program`. The script was `broken_backend_blames_the_program`.
