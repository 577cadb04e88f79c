# A daemon cancels a slow job twice, and is slashed, though it had twice the time that it needed

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** A job needed 1.15 times its lease: 272 s, of the 537 s until its last moment. It was cancelled at the expiry, begun again, cancelled after one more lease's length, and slashed.

**Cause,** from reading. In `prover/honest/deadlines.rs` the retry gets one lease's length, which has just been too little. With leases of over 300 s, no job that misses its expiry can be made good.

**A fix to try.** Report at the expiry, and let the try run on. Cut it only if a fresh one could still end in time.

**Test.** The case `slow_job_is_cut_until_slashed`, of the group `open`.
