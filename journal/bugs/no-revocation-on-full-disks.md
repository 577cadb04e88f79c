# A stolen key could not be revoked while the disks were full

**How it showed.** By reading, and then in the market's tests: with a majority under two margins of free space, the
revocation got `out_of_space`.

**Cause.** Every order needed at least the space that open batches need.

**Fix.** Revoking a hot key needs no space. Naming one does, so there is at most one such order for each account, and the
last margin holds it. [Ballast](others-fill-disks.md) keeps room for the log when other programs fill the disk.

**Cost.** None.

**Test.** `a_stolen_key_can_be_revoked_however_full_the_disks_are`.
