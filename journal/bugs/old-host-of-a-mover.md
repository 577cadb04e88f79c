# The old machine of a founder that had moved forked the network

Release 0.4.0 deleted the mover's call and its tests: [a sole member now moves only with a new key](../old-disks-expire.md).

**Who found it.** An independent model, testing moves and restores on real processes.

**How it showed.** A sole founder moved, and grew to three. Its new machine died, and the old one, which had never rebooted, was started again. It acknowledged a payment that the network lacks, with no link cut. 3 runs of 3.

**Cause.** The old machine had its watermark and its seal, so only a call from the others could stop it. They had [given up its place](moved-member.md) once the new one answered.

**Fix.** A peer's last four agreed places stay in its list. So the members' introductions reach the old machine while it listens.

**Cost.** A node that is down is also dialled at its old places.

**With no fault at all.** While the key answered at its new place, nobody called the old one. So the mover now calls each place that it had as the only member, once a second (`coordinator/membership/left_behind.rs`).
A sole member that gets such a call from another process with its own key, and with an anchor as recent, exits. The mover dials for good, which is the cost.

| other option | verdict |
|---|---|
| The old machine breaks its seal when it sees the consent | Not built. It may be stopped before the consent. And it cannot tell a move from a mistyped card, after which it must restart with no person |
| The mover sends an introduction | Not built. An old machine that saw the consent has the same anchor. One that did not would catch up, and supersede the mover |

**The call stopped the wrong machine.** An independent model, testing moves, took the mover's files back to the old place with no new consent. A restart of the machine at the new place then stopped them, and served its older state.
Both anchors were equal, and nothing else was compared. The call now has the incarnation and the log's length. A node that is ahead in both calls back, and the caller stops while it still listens.
One of the two would not do: a machine that was left behind gains an incarnation with each reboot, and entries for as long as it runs. One that has done both out of the mover's reach has forked already.
The tests are `a_mover_whose_files_have_served_at_the_old_place_since_is_the_one_that_stops` and the case `stale_mover`.

**What remains.** If that machine is cut off, or is back at another address, nobody reaches it, and it serves. It was stopped when its files were read, so nothing on it differs from a network of one that
was stopped for a backup. That one must restart with no person. So the old machine's data must be deleted after a move.

**Test.** `the_old_place_is_kept_behind_the_new_one_and_is_first_after_a_move_back`. It used to demand that the place be given up. `simulated/left_behind.rs` has the mover's call.
`the_machine_that_a_sole_founder_has_left_serves_nothing` shows what remains, and is expected to fail.
