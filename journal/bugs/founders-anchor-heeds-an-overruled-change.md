# A machine with the founders' anchor waits for an overruled change

**Who found it.** An independent model, testing the runbook.

**How it shows.** A restore that kept the anchors lost two changes, and the members overruled them. One machine was then restored whole from the same backup.
A daemon of the lost era showed it the lost changes, and it said `waiting for change 2` for good.

**Cause.** The backup has no `anchor.overruled`, and a node does not [ask for that](overruled-change-stops-members.md) in the founders' era.

**Open.** By reading, to ask there too is not enough. The node believes only a majority of its anchor's members, and here one founder of three knows: one is restored, and one is replaced.
To believe fewer would let one key hide a true change, and a stop is better than a fork. `coppice coordinator anchor` mends the node. With a rollback in place of the overruling, it rejoined.

**Test.** None.

**Closed** in 0.4.0, which has no overruling: see [generations](../generations.md).
