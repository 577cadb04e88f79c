# A rollback to a backup from a change of members slashed leases that had been won

**Found by** an independent model, testing restores.

**How it showed.** A network with a bridge was backed up while a change of members waited for Ethereum, and then rolled back. A stock daemon had won its four leases in the lost history.
All four were slashed as expired, 26 s after the network served again.

**Cause.** Only the rollback's own change of members excused the leases. No consent is taken while another change is joint, which with a bridge lasts until Ethereum has finalized its rotation.
The lease clock ran meanwhile.

**Fix.** Each reading names its coordinator's generation, and the leases are excused when a majority's first do. The lease clock moves only by a majority's readings, so no slash can come first.
The change of members still excuses the leases of its own moment, since provers then stop until their owners accept the rollback.

| option | why not |
|---|---|
| A record of its own | It needs a chore and a kind of record, and races the lease clock |
| No readings until the change is agreed | The network would be down until Ethereum's finality |

**Cost.** One more number in each reading. A backup that must first run under release 0.4 has the bug until its upgrade.

**Tests.** `a_majority_s_first_readings_in_a_generation_excuse_the_leases_once_and_before_any_slash`, `a_rollback_excuses_the_leases_of_a_backup_whose_change_of_members_awaits_its_rotation`.
