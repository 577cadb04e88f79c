# A small network that restarted during a change waited for its operator

**Who found it.** An independent model, testing restarts of containers. `mistyped_cards_cost_nothing_though_every_member_reboots` failed for it too.

**Cause.** The seal was broken from the endorsement until a glance after the change was complete. A process that was killed meanwhile, and had no watermark, had no assurance.

**Fix.** An anchor that has the promotion lacks nothing that its node has endorsed, so it is sealed as it is saved. The seal names the old file and the draft before the one replaces the other.

**Cost.** Three more syncs for each renewal of an anchor.

**What remains.** A kill between the endorsement and the saving of the promotion, which normally follows at once, still needs the word. Then the anchor does lack a change.

**Tests.** `a_founder_s_anchor_has_its_seal_from_the_moment_that_it_has_the_change`, `a_seal_holds_at_every_step_of_a_renewal`.

**A like stop in the simulation was the simulation's fault.** In seed 31000279 two members shrank to one, which lost its power before it saved the promotion. The runbook's operator gives the word to a machine that has only rebooted.
The simulated one withheld it, since the anchor was behind. It now gives it, still only in a network of one or two, and never to an old disk that lacks a change.
