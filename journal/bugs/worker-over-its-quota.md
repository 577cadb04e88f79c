# A worker over its quota kept restarting, and kept getting blobs

**Found by** an independent model, reading the code. A library that fails a worker's writes with `EDQUOT` then showed it on real processes.

**How it showed.** Each blob failed the worker's run. It linked again a second later, reported the whole disk as free, and was given the next.

**Cause.** A user's quota does not show in the file system's free space, and a restart forgot the refusal.

**Fix.** After such a refusal the worker reports no free space, as a full one does, so it stays linked and serves what it has. Every 30 s it tries to allocate 64 MiB, and takes blobs again once that works (`disk/quota.rs`).

**Left.** A coordinator over its quota still starts again at each refusal. Its log needs the space in any case.

**Test.** `a_disk_counts_as_full_from_a_refusal_until_a_trial_succeeds`. No test has a real quota.
