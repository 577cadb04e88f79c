# The daemon passes on offers, and then rests

**The problem.** The commonest complaint about other markets is honest provers slashed by their own tools:
a broker that locks more than it can finish, or goes on locking while it is broken
(Boundless, issues 351, 1611 and 1697). Ours did the same. Our own test of a hopelessly slow prover lost a bond,
topped its stake up from its balance, and took the next job, for as long as it had money.

**What to limit.**

- *The stake.* That is there already, and topping up defeats it.
- *The bonds in hand.* Simple, but it bounds one moment, and the loop above goes on.
- **The bonds in hand, plus what has been lost and not earned back.** One number, which means "the most
  that tonight can cost". Earnings only pay the deficit off. If they added room, a good week would
  switch the limit off.

At first it counted from the daemon's start, so each restart renewed the allowance. [The market keeps the count now](bugs/over-the-limit.md).
Reaching the limit does not make the daemon exit.

**How to say no.**

- *Tell the market a largest bond and a pace, so that no such offer is made.* It wastes no offers, but
  matching would have to search provers by two more keys, where it now takes the head of a queue.
- **Let the offer lapse.** It costs the job up to 2 s, and the market already pauses such a prover.

Alone, that would loop: the daemon lifts any pause at once. So after a pass it rests for 10 s, doubling
up to 10 minutes, and wakes early when a lease of its own ends and frees a bond.

**What it can finish.** Before its first job of a rollup it goes by `prover init`'s calibration, made with
every slot busy. After that it goes by the quickest of its last three such jobs. A mean would let one
outage, in which inputs could not be fetched, stop it for no reason. It keeps leaves and merges of each
rollup apart, or the fixed costs of a tiny job would make every large one look impossible. After eight
passes it forgets, and risks one job to find out.

The lab's provers have none of this, so that a drill still matches `sim`.
