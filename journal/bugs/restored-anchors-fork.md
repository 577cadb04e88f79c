# Old members whose anchors are restored too can serve without a change that they have forgotten

**How it showed.** First in a test: three members grew to five while one founder was away, and the other two got back their disks *and their anchors*.
The three founders served without a payment that the newcomers held. We took that for a rare case, and wrote "never restore the anchor" in the runbook.
That guess was wrong. The anchor lies beside the key, so an ordinary backup has it. With real processes, one founder that grew to three and was
then restored forked in 4 runs of 4, with every link working. Both sides acknowledged writes, and no log mentioned a fork.

**Cause.** No file on a machine survives a restore of that machine. The newcomers knew better, but did not introduce themselves, because the market
recorded that the founder had saved the new anchor. And a node that served took no introduction.

**Fix.** Others remember for the machine (`membership/later_era.rs`).

- The proof is a `Promotion`: a change, with the `Learning` endorsements of a majority of the node's *saved* anchor. Anybody may show it, on either port.
- The node saves it, and answers and confirms nothing until it has applied the change. It signs no readings either, so no lease expires on a fork.
  It campaigns only if its log holds the change, or a sole founder would fork by electing itself.
- The boot gate then waits for the members of that change. Otherwise a founder that a client had told could elect a newcomer that lacks what the founder once acknowledged.
- Each member shows its anchor to every member whose readings have stopped.
- A node with no watermark listens for 3 s, unless a leader lets it through the gate.

A restore that is meant now needs [a rollback](newcomer-of-a-lost-change.md).

| option | result |
|---|---|
| Keep the anchor elsewhere on the machine | Not built. A restore of the machine brings back every place |
| No promotion until every staying member has saved it | Not built. The sole founder had saved it |
| Take a stranger's whole chain | [Removed keys capture the node](stranger-heard-first.md). Only the first change is taken, and its newcomers are not asked who the members are |
| Consents as the proof | Not built. A cancelled change has them too |
| Silence by the market's clock | Tried, and 2 of the 11 tests failed. That clock stands still when the restored nodes are a majority, so the newcomer said nothing until it fell out of service, after 2.5 to 10 s. Each member now counts readings by its own clock, twice a second |
| Listen for 3 s after every reboot | Tried. `booting_one_node_after_another_with_a_fast_clock_moves_nothing` failed, since a reboot beside a healthy majority took over 3 s. That majority has been listening all along, so only a start with no leader waits |
| Leave the report of a fork to consensus | Tried. With real processes the newcomers had rebooted and sent the founders no entry, so all five nodes stopped and none said why. A node now reports a fork when it passes a read barrier and still lacks the change |
| No campaign until the change is *applied* | Tried, and 2 of 200 wide seeds (9100091, 9100119) never served again. We had guessed that a restarted node applies what it knows to be committed. It waits for a leader. So it now searches its log for an endorsement of the change |
| Rounds of introductions, as before | One member that does not answer makes a round take 4.5 s, by its time limits, which is longer than the listening. Attempts now overlap |

**Cost.** 3 s at the founding of a network, and at a start after a majority has rebooted. A folder that was just founded looks like a backup of one.
The peer port completes a handshake with any key, and hangs up afterwards.

**What remained,** until [a later fix](restored-founder-forks.md). Let one member grow to three, and be restored while nobody who knows of that can reach it. Every byte that it can read is that of a network of one
after a reboot, which must serve. It stops when it is reached, and reports a fork. Three founders whose newcomers were off for 10 s did just that. A longer wait would
only move that limit, and slow every start after a power cut. Members do not dial removed nodes, so only clients tell those.
Removed keys that are a majority of a restored anchor can forge a promotion; the present anchor voids it.

**Test.** `crates/coordinator/tests/simulated/later_eras.rs`, and the outside case `restored_machine`.
