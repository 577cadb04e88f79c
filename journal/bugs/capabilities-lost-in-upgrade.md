# A daemon that was upgraded before its network got none of the new jobs

**How we knew.** Independent models, testing the clients and the operator's tools, kept a new daemon running through an upgrade from 0.1.0. A batch of five leaves missed its window beside that idle daemon.

**Cause.** Release 0.1 drops an announcement's capabilities. The daemon mends what differs from the market's view of it, and that view had none.

**Fix.** The view lists the capabilities that the network knows and the machine has not announced. A daemon that has one of them announces itself again.
Listing those that it *has* announced would make a later daemon announce for ever to an earlier network.

That was not enough on real processes: a network that goes from 0.1 only as far as 0.2 lists nothing. So a daemon also announces itself once more when its client first confirms later rules than those of 0.1.

**Cost.** One field, and at most one needless announcement in a run. A daemon of 0.2.0 does not read it, and still needs a restart.

**Test.** `crates/coordinator/tests/simulated/capabilities.rs`. The part for networks of 0.1 and 0.2 went [with their support](../one-predecessor.md).
