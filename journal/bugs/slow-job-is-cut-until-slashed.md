# A daemon cancels a slow job twice, and is slashed, though it had twice the time that it needed

**Found by** an independent model, testing backends and programs with spans.

**How it showed.** A job needed 1.15 times its lease: 272 s, of the 537 s until its last moment. It was cancelled at the expiry, begun again, cancelled after one more lease's length, and slashed.

**Cause.** In `prover/honest/deadlines.rs` the retry gets one lease's length, which has just been too little. With leases of over 300 s, no job that misses its expiry can be made good.

**Fix.** A stop must leave the job better off. A try is stopped at the expiry only if four times its own time is left, and the next then has twice as long.
Otherwise it runs on until the lease's *last start*: three fifths of the lease before the last moment, or a third of the time to make good if that is more. A try that is past that is never stopped.

**Rejected,** by reasoning alone. Never to stop a try: one hang would then cost the bond. To report at the expiry and run on: the book has no state for a job that is both given back and at work, and a report counts until the last moment anyway.

**Cost.** Under a lease of over 75 s, a hung backend is found later: after 1.4 times the lease if that has five minutes or more, and after 200 s more than the lease if it has under 167 s. A job that is too hard for everybody is reported that much later.

**What remains.** A slow try looks like a hung one. Under a lease of five minutes or more, a job that needs 1.4 to 2 times its lease is stopped for a try that cannot end, though it would have been in time.

**Test.** `a_long_lease_is_made_good_whether_its_job_is_slow_or_hangs_once`. The script was `slow_job_is_cut_until_slashed`.
