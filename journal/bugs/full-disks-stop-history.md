# On full disks every node stops, with open batches and ballast left

**Found by** an independent model, testing the core. **It is open.**

**How it showed.** Another program filled all three disks under a backlog. With 160 batches of 256 leaves, all three nodes stopped applying the log after four minutes, with 127 MiB of spares unused. With final proofs of 1 MB it took 17 s. No read was answered, no hot key could be revoked, and `/readyz` blamed the majority. Once space was freed all was whole in 4 s, and nothing was lost. A leader that is stuck so goes on leading.

**Cause,** from reading. History that has no room waits in memory, and beyond `MOST_POSTPONED_BYTES` its one writer waits for ever (`machine/disk/lsm.rs`). Admission does not know that bound. The archive also shelves final proofs into it, since the gauge counts the ballast as free.

**A fix to try.** Shelve nothing while writes are postponed, and serve the custody blob. Admit no more jobs than the bound holds, or spill postponed history into spares.

**Test.** The cases `full_disks_with_a_backlog` and `full_disks_with_a_backlog recursive-stand-in 0 1000000 120 --once`, of the group `open`.
