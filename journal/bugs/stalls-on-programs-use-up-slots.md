# Stalls on a program's jobs used up a fast fleet

**Found by** the survey, with `--conditions=objections`.

**How it showed.** Seed 600002 had 39 late batches and 31 refused, and 600004 had 56 late.

**Wrong guess.** That the objections did it. They only gave the survey its first rollups with programs. With one objector in place of 778, seed 600002 was as late. With no stalls it was in time.

**Cause.** Every lease of a program's job was [a newcomer's](generous-budget-shortens-leases.md): over ten times the declared work. A stall holds its slot until expiry. On machines twelve times as fast as the reference, that is the time of over 120 jobs, so 3% of stalls took the fleet.

**Fix.** A real system's merges have no budget: the backend states their work. So each machine has a second pace, measured on merges alone. A program's lease is five times what that pace needs, at least the declared work, and at most a newcomer's.

**Rejected.** To end an overdue lease when a rival wins would either let every staller off, or slash the honest again. To free only the slot would send jobs to a machine that is still busy.

**Cost.** A field of each machine. One that is over five times slower at leaves than at merges, and slower than declared, has only the report of lack of time. With the stand-in an operator chooses the merges' work too.

**Left.** A stall on a program still holds its slot for 2.5 times as long as on another job, and longer on a machine that is over five times as fast as declared, or has proved no merge. The survey's reference does not allow for that, and some of its scenarios stay late.
Seeds 610020 and 610067 of `--conditions` are such: they have 40 and 5 late batches, and none with the same objectors and no stalls or drags. Seed 610071 is not traced.

**Tests.** `stalls_on_a_program_do_not_use_up_a_fleet_that_is_faster_than_declared` had 27 of 60 batches late. `quick_merges_shorten_a_lease_to_no_less_than_the_declared_work` holds the bounds.
