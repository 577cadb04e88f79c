# One coordinator's false hints got many jobs done twice

**How it showed.** A coordinator that said that every lease had gone silent caused 29% more offers on machines of 128
slots.

**Cause.** After a false alarm a machine's silence was ignored for 32 proofs, however many false alarms there had been.
A machine with many slots had that many in hand.

**Fix.** Each false alarm adds 32 proofs. So about one job in 33 is done twice, after each machine's first jobs.

**Cost.** After many of a large machine's leases go silent and are then delivered, its stalls are noticed only when they
are due, for longer.

**Test.** `false_hints_get_few_jobs_done_twice_however_many_slots_a_machine_has`.
