# A restarted daemon forgot which kinds of job it fails

**Found by** reading [the fix for such machines](one-kind-of-job-always-fails.md).

**How it showed.** Each job killed a daemon, which was restarted. It claimed all of 8 such jobs, and lost 8 bonds.

**Cause.** Strikes were only in memory, and a job that ended the process never became one.

**Fix.** They are saved beside the inputs. A lease that is taken up from an earlier run is a strike, which counts only if it is slashed. At its start the daemon asks how its failed leases have ended.
A restart was also how an owner ended a bar, which can last a day. So a clean stop shortens each bar to 2 minutes, and one more failure brings the long bar back.

**Cost.** One small synced file at each change of a strike. A mended machine idles for up to 2 minutes. A daemon that loses its home, or is never back before its lease expires, still learns nothing from a job that kills it.

**Test.** `a_daemon_remembers_which_jobs_kill_it_and_tries_one_soon_after_a_clean_stop`.
