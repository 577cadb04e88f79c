# A daemon claimed more jobs than it could run

**Found by** an independent model, testing daemons on real processes.

**How it showed.** A daemon with 2,048 slots claimed for all of them, and at most 512 jobs reached its backend.

**Cause.** Each job has a blocking thread, and tokio allows 512 by default.

**Fix.** The limit is now above the most slots that a network can allow. Threads still start only as they are needed.

**Test.** `a_thousand_jobs_run_at_once`.
