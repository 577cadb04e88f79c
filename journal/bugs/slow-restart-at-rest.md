# A restart of a large market at rest could take minutes

**How it showed.** By reading and calculation, not on a real node. At rest the log grows by about 9 kB a second, so a market of 10 MB had a snapshot
every 140 s, and one of 100 MB every 23 minutes. To replay so much log means to digest 4 GB, or 125 GB.

**Cause.** A snapshot was put off until the log had grown by an eighth of its size, since replay cost only as much as the log was long.
But [checkpoints](diverged-replica-serves.md) digest the whole market several times a second, and a replay must make them all again, as they form a chain.

**Fix.** A snapshot is put off twice at most, so one comes every 30 s while the log grows at all. A restart then digests under 1 GB at 10 MB, and under 3 GB at 100 MB.

**Cost.** A large market at rest is copied and written more often.

**Test.** `a_light_log_behind_a_large_state_gets_a_snapshot_within_half_a_minute`.
