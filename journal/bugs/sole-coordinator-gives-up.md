# A sole coordinator turned readers away during a short stall

**How it showed.** Two of the explorer's tests, each on one coordinator, failed once on a starved machine with a 503 in the browser's console.

**The cause.** A node goes out of service when a reading stays uncommitted for 2.5 s, so that its clients try another. A sole coordinator did too, though it cannot be cut off and there is no other.
The two failures left no log of the node, so this is inferred from a run that fails in the same way.

**The runs.** Pausing the whole process for 3 s at random failed 0 of 8 runs. Stalling `fdatasync` for 3.5 s from the page's first read of the API, with that read held for 2.8 s, failed 5 of 10, on the same path, `/v1/batches/kestrel/0/tree`.

**The fix.** A sole coordinator always waits the longest patience, 10 s. The same runs then failed 0 of 10. It does not wait for ever, so that `/readyz` still shows a dead disk. The test is `a_sole_coordinator_holds_its_readers_through_a_stall_of_its_disk`.
