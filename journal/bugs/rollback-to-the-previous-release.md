# A rollback to one backup of the previous release never started

**Found by** an independent model, testing the upgrade. No release has it.

**How it showed.** With the new programs, the nodes rolled back to a single backup of 0.4, logged that they were told to trust their disks, and waited for more members with data.

**Cause.** Before it executed the previous release, a node traded the rollback's note for `--trust-disk`, since 0.3.0 knows no generations. Release 0.4.1 does know them, and does that for 0.3.0 itself.

**Fix.** That step is deleted.

**Test.** The case `rollback_to_a_backup_of_040`, among the guards, since it needs the earlier programs.
