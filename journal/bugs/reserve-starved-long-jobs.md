# My long jobs never started while another rollup kept the fleet busy

**How it showed.** Beside a flood of short jobs, a rollup with leaves of a minute had all of its batches late, though it needed
a small part of the fleet. And one registration of a short window, which never sent a batch, made every batch late of a rollup
whose 64 leaves of 100 s needed a fleet of 68 at once. Both came with [the reserve](no-slot-for-a-first-batch.md).

**Cause.** A long job started only while a tenth of the fleet was idle. A flood takes each slot as it comes free, so that never
happened. And the tenth was kept for a rollup that might come, even if that made one late which was there.

**Fix.** Slots that hold short jobs count as part of the reserve, since they come free soon. Jobs of up to ten minutes leave only what
they can spare, if their rollup can be in time.

**Cost.** Such jobs may keep an idle rollup's first batch waiting for up to ten minutes. Longer ones still get only nine tenths of the fleet
beside a short window, even an idle one. Each lease stores one more flag, and the reserve one more number.

**Test.** `a_flood_of_short_jobs_does_not_starve_long_ones`, `an_idle_registration_does_not_make_long_jobs_late`.
The limit: `very_long_jobs_get_nine_tenths_of_the_fleet_beside_an_idle_registration`.
