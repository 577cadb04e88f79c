# One crash of its backend ends the stream of `rollup serve`, as if for good

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** The stream ended with `bad_backend` and `retryable: false`. The same call gave the proof three seconds later.

**Cause,** from reading. `cli/failure.rs` takes `BadBackend` for bad input, so `serve/proofs.rs` does not wait.

**A fix to try.** Wait and repeat, unless no program is set for the system.

**Test.** The case `serve_quits_on_a_backend_crash`, of the group `open`.
