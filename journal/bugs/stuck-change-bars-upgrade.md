# A network that had lost a proof could not reach the release that mends it

**Found by** an independent model, testing upgrades.

**How it showed.** Under 0.1 and 0.2 [a lost proof ends all changes of members](lost-proof-froze-the-members.md). If one had been tried, `coordinator upgrade` said to cancel it first, and the cancellation
never ended either (2 runs of 2). A network of 0.1.0 stopped at 0.2.1, where the second `upgrade` waited in silence for the first switch's own change.

**Cause.** The command refused during any change, so as not to cancel it by accident. But a cancellation and a switch are changes too.

**Fix.** It refuses only during a change that alters the members. That check is also in 0.2.1, which consents to the first switch. The wait between two switches ends after 20 s.

**What is left.** A change that is stuck in its joint stage still bars the upgrade, by the market's released rules. That takes a loss in the seconds for which the stage lasts.

**Test.** The case `damaged` of `cargo xtask upgrade`. It went [with the cases that test only frozen programs](../one-predecessor.md#the-cases-that-went).
