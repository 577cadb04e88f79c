# Fast machines stayed idle while batches were late

**How it showed.** In `gpus-and-cpus-thrifty`, only 62 of the 110 fast machines had ever had a job after 20 minutes,
while 800 jobs waited. In survey seed 711903, 55 batches were late, and a fast machine that was back from an outage had
no job for many minutes. In seed 721185 the same happened to the one prover that owned all the fast machines.

**Cause.** Only a job can improve a score, and a machine with a poor or guessed score gets one only as a trial. Trials
needed a batch with slack, so they stopped when the fleet was short of fast machines. They also went in turn, so a
machine that was known to be fast waited behind hundreds of slow ones.

**Fix.** `placement/trials.rs`. A job that finds only slow machines idle tries one that was fast before its misses, or
a new one if it has to wait anyway. And if the trusted machines are too slow for the deadline, a far faster one gets
the job whatever its misses: it may fail, but they are sure to. That holds for a job's first three leases only, so that
a gang cannot use it to hold them all.

**Cost.** Each new slow machine does one job that is probably wasted. With 1,912 of them, and a quarter of their leases lost to
absences, extra work in `gpus-and-cpus-thrifty` is 25% where it was 9%. In `stragglers` it is still 5.0%. One more index.

**Test.** `sim::tests::late::gpus_and_cpus_{thrifty,uneven_leaves,outages,one_owner}`.
