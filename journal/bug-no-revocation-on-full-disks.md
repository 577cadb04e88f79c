# A stolen key could not be revoked while the disks were full

**How it showed.** By reading, and then in the market's tests: with a majority under two margins of free space, the
revocation got `out_of_space`.

**Cause.** Every order needed at least the space that open batches need.

**Fix.** Revoking a hot key needs no space. Naming one does, so there is at most one such order for each account, and the
last margin holds it.  Still open: when other programs take the space that was reserved on a majority's disks, open batches
wait until somebody frees it. And a node stops if its log cannot be written, since it could keep no promise. Only space that
is allocated in advance would mend the first.

**Cost.** None.

**Test.** `a_stolen_key_can_be_revoked_however_full_the_disks_are`.
