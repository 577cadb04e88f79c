# A worker whose reads hung stayed a holder, and a hung disk held repair up

**How we knew.** An independent model, testing workers on the programs of 0.2.0, hung the disk of a coordinator's only worker. After 75 s the coordinator had copied 6 of 20 witnesses.
By reading, it added that a disk on which only reads hang is never noticed. A test confirmed that.

**Causes.** A disk's delay was that of its oldest write. And a blob with no known place was first asked of every worker, the hung one included, which took 10 s of a budget that allows one long blob at a time.

**Fix.** The delay covers reads too. Each read is a task of its own, since every caller gives up before 10 s have passed. While a worker's disk hangs, a coordinator asks its peers at the same time as its workers.
To leave the hung worker out would have been simpler, but its disk may hang only on writes, and have the only copy.

A worker of release 0.2.0 does not report a hung read. Its coordinator counts a blob as lost when a read of it times out, but the next sweep takes that back.

**Cost.** One task for each read that misses the cache. It was not measured.

**Tests.** `a_worker_whose_reads_hang_counts_as_lost`, `repair_does_not_wait_for_a_disk_that_hangs`
