# A farm's stopped machine counted on panels either not at all, or for ever

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** Six farms restarted their only machines that run programs, and two liars had a sound job shown as failing. Where the farms had retired those machines, an unprovable job was never shown.

**Cause.** Absence was timed for the account. The lottery went by the machines in service, and the count by all that had ever been announced.

**Fix.** Each machine knows since when it has been out of service. A prover counts if a willing machine has served in the last ten minutes, and only `is_willing` decides that. The lottery draws from a wider set.

**Cost.** A field of each machine, and a step in the migration.

**Tests.** `a_farm_is_awaited_while_its_only_machine_for_the_job_restarts`, `and_stops_counting_once_that_machine_has_gone_for_good`.
