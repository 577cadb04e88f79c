# The simulation took a corrected date for a frontier that had passed its request

**Found by** seed 180000018 of the simulation, once other changes had dealt its run anew: "node 1 has passed its request for bursty/4/0.1/0".

**Cause,** from reading. The check dated a request by the node's own lease clock when it first saw the request. On thin lines that clock was behind, and a node [dates such a request anew](../../crates/coordinator/src/replica/hindsight.rs) when it has caught up. Its frontier then rightly moves to the new date.

**Fix.** The check allows the node's new date, but no later one than the furthest lease clock of any node at that first moment. A request that was not dated anew is judged as before.

**Test.** That seed, which every check runs.
