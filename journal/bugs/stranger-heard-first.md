# Removed keys capture a node as it starts, though all its members are up

**How it showed.** Found by reading, and then played in a test. Three members became seven and then three again, while one was cut off.
It came back on an empty disk. One of the four leavers showed it the era of seven, and after that an era which the four had made up.
It shut out its two true members, and never served.

**Cause.** A node took [introductions](newcomers-not-found.md) from the moment that it started, so a stranger could be heard before any member.

**Fix.** A node first asks the members that it knows. It takes introductions only after that (`Steward::listening_since`). At first it took none while enough of them answered, which [let thieves hold it](floor-of-an-old-era.md).
A node that reaches none of them can still be misled in that way, so [such a removal is not complete](era-between-anchors.md) until it is back.

**Cost.** A member that missed an addition, and whose old members are down, finds the newcomers up to a second later.

**Test.** `keys_that_came_and_went_cannot_capture_a_node_before_it_has_asked_its_members`
