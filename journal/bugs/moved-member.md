# A consent to move the leader stopped the network, and old logs never found a member that had moved

**Found by** an independent model, testing the operator's tools on real processes.

**How it showed.** A majority consented to new ports for the leader, which still ran at its old ones. Both followers left service, and no
election followed. And after a move, a node that was restored from before it waited at its boot gate for good. With all restored, none served.

**Cause.** A peer had one route, and whoever spoke last set it: the anchor, the log, or the contact in each call of consensus. So followers sent
proposals to the new port while their pings, which kept the old contact, were answered. A gate dialled by its old disk, whatever the anchor said.
Each change of the route also dropped the peer's connections.

**Options.**
- Restart the watch for a deaf leader when its contact changes, and have a mover hand over first. The mover then still counts as failed until it
  is restarted, which stops a network of two, or of three with one down. Not built.
- Dial only the latest era's place. That mends old logs, but not a consent that comes first, nor a mistyped card. Not built.
- **Keep a list for each peer, and dial it in order.** The peer proves its key in the handshake, so a wrong place is harmless.

A list alone cannot help one of two members that is restarted elsewhere first: the consent needs it, and nobody knows where it is. To take the place
from a consent that is not yet logged would not do, since the command that makes one first reads the members from a majority. So a caller says where it listens.

**Fix.** `coordinator/src/peers/places.rs` alone chooses: the cards' places, latest change first and back to the one that last answered, then those
that logs and peers name, then the peer's own word. The dialler reads the list for each new connection, and drops none that works.
The directory of workers uses the place that answered.

**Cost.** One header in each call between coordinators, which earlier releases ignore. A place that is silent delays a new connection by 250 ms.
A node whose card names a proxy is dialled directly if that proxy fails, unless `[peers]` names it.

**What is left.** Nodes that all move before any consent cannot find each other, and need `[peers]`. Clients [fall back on earlier cards](clients-leave-a-mover-early.md) too.

**Test.** All of `coordinator/tests/cluster/moves.rs`, and `the_latest_change_comes_first_whoever_spoke_last`
