# A machine that dropped all its leases every minute stayed half trusted

**How it showed.** After five outages of 64 leases, with one proof after each, its reliability was 55%. The first test, since deleted, asked for under 20%.

**Cause.** Leases that fail together count as one miss, however often that happens.

**Fix.** Above a miss rate of a half, all but the first five of them count. Counting every one made the fast machines of
`gpus-and-cpus-long-leaves` lose their records to stalls that fell together by chance, and 31 batches late.

**Cost.** A machine with such a habit needs more trials to be trusted again. A record stores one more byte.

**Test.** `a_habit_of_outages_leaves_little_trust`.
