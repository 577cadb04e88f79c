# `resume` and `worker revoke` fail on a full disk on which the node would serve

**Found by** an independent model, testing the operator's tools. **It is open.**

**How it showed.** Beside a program that takes every free byte, the nodes start by themselves after a short power cut. After a long one `resume` ends with 1, though each node holds 43 MB of ballast.

**Cause,** from reading. `server/stamp_file.rs` needs a new block, and no spare is lent to it.

**A fix to try.** Lend it one.

**Test.** The case `resume_on_a_full_disk`, of the group `open`.
