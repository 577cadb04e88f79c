# A revoked worker was still served, and a restore revived it

**Found by** an independent model, testing workers on real processes. Another found the restore by reading.

**How it showed.** A coordinator crashed, its only worker was revoked, and it started again. A minute later the other members and their workers still served that worker.

**Causes.** A process that had had no worker announced nothing, so its peers kept the list of the process before. And the revoked names were in one file, whose absence meant that there were none.

**Fix.** Each process tells every member its list, even an empty one, until that member has answered.
Each coordinator also gives its revoked names to the others, which save them and answer with all that they have. Each name has its coordinator's stamp, so a peer cannot add one.
After each start a coordinator links no worker until it has heard enough members to make a majority. At first it did, and so served a revoked worker until a peer answered.

| option | why not |
|---|---|
| Let a silent member's list expire | Its workers may have the only copies in reach |
| A list of allowed workers | An older backup has the revoked name on it |
| Revocations in the log | The command must work while its coordinator is down, so the file stays. A restored node would learn no sooner |

**Cost.** One short call to each peer every 30 s, and a read of the file each second. A coordinator that starts out of reach of a majority has no workers meanwhile.

**What is left.** The others hear of a revocation only while its coordinator runs. One that is restored from before it was a member does not wait for them. A sole coordinator has only its file.

**Tests.** `a_worker_that_does_not_return_to_its_restarted_coordinator_is_listed_nowhere`, `a_coordinator_that_has_lost_its_list_of_revoked_workers_gets_it_back_from_a_peer`
