# A self-test repeats a long leaf while a short lease runs out

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** A device failed for three seconds under a job of 1 s. The sound backend then proved its last leaf again, which was another rollup's long one, and the lease was slashed meanwhile. [An earlier fix](lease-waits-for-a-self-test.md) was meant to prevent that.

**Cause,** from reading. `backend/self_test.rs` uses the latest leaf and merge, however long.

**A fix to try.** Keep the cheapest ones, and let a lease near its last moment go ahead of the test.

**Test.** The case `self_test_outlasts_the_lease`, of the group `open`.
