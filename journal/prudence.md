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

## The daemon's guards in full

As of release 0.4.0. [The guide](../docs/guides/prover.md#what-you-can-lose) has the outline.

| how a job ends | you get |
|---|---|
| Your proof is the first | the reward that the offer stated. It is 1.5 times the usual reward if another prover already had the job. After you lose such a race, later offers pay 1.5 times too, until your lost work is paid for |
| Another prover wins before your lease is due, or you leave the offer alone | nothing, and lose nothing |
| You give the job back within a quarter of the time to due | nothing, and lose nothing |
| You give it back later | nothing. You lose the bond if anybody proves the job, unless you make good. Until that is known the bond stays locked: for one window at most, and for ten minutes or twice the time to due if that is less |
| You give it back later, for lack of time | the same, but the bond is at stake only if another prover then proves the job on time, in less time than your lease allowed |
| The lease expires, and you make good | the reward if your proof is still the first, and else nothing. The bond is safe, and your record has a miss |
| The lease expires, and you do not | lose the bond: from one reward for a leaf to five for the root, for each job of the lease |
| You deliver a bad proof | lose the minimum stake, or ten bonds if that is more. [In a few cases](../docs/limits.md#wrong-slashes-and-missed-ones) it costs less |

- It checks its inputs and its own proof, and never sends one that fails.
- It claims only when it has fetched and checked all the inputs, unless the lease has time to fetch them eight times. Each job starts as soon as its own have come.
  Each leaf of a rollup's own program is also run first. If that fails, the daemon objects to the leaf, which costs only offers of that rollup.
- It declines a job that it would not finish in four fifths of the time allowed, or a merge whose proof it could not upload in time. That is free, and other jobs still come.
  If the job's own work or size is the reason, the daemon reports that, and the job gets longer leases or is shown as failing.
  If a lease has no time to fetch the inputs twice more, the claim asks for that time.
- It makes good by itself, also after a restart with no disk. A job that it gave back is tried again once another machine has proved it, or just before the time is over.
- It [restarts a backend](../docs/backends.md#a-provers-device) that fails sound jobs, and uses fewer slots if jobs fail side by side. It stops claiming while a backend is broken, and `/readyz` says why.
- After two of a rollup's jobs have run out of memory,
  with more work than any that it has proved, it declines such jobs of that rollup for an hour.
- After two of a rollup's leaves, merges or roots have failed too late for a free give-back, and another machine has proved one, it declines that kind until it has made them good, unless a job is much smaller.
  Until another has, it declines them for only 25 s, once an hour at most. Otherwise it tries one again after 2 minutes, and then ever more seldom, down to once a day. Such failures in two rollups extend that to the whole proof system.
  A slashed proof counts, as on too thin an uplink, and so does a job that kills the daemon. Leases that were held together count once, and a restart keeps the count.
  When you have mended the machine, stop the daemon with SIGTERM: it then tries each kind again 2 minutes later.
- It gives back a job that fails however the backend is mended, whose proof is too large, or that takes longer than its lease.
- It never risks more than `max_at_risk`. That counts its unsettled bonds, and the losses that it has not earned back. A restart
  under the same name keeps the count, so once the limit is used up, raise it to go on. With a limit, the daemon needs a majority of the
  coordinators in reach. If one job's bond is above the whole limit, the daemon reports that.

On SIGTERM the daemon takes no more jobs, and finishes those in hand, with any that an earlier run has left. It also tries once more each lease that it could still make good. If no coordinator tells it of those within 20 s, it exits with 1. It still takes offers that were made before the market heard of the stop. Only an offer whose inputs it is still fetching or running lapses, which costs no stake but lowers its reliability. If the machine must go sooner, as a spot machine
may, send a second signal, at least half a second later. The daemon then gives back each job that has used less than a quarter of its time to due, which is
free, and stops. A later lease costs its bond, unless the daemon is started again in time to make good.
The bond of a lease that expired or was given back late may be slashed after the stop. The last line gives the sum of those (`unsettled` in JSON, null if no majority answered within 3 s).
A lease of an abandoned batch is still paid, so the daemon finishes that too. Leaving such a lease costs nothing.

If its URLs are down as it starts, the daemon turns to the other members that its home has noted. With no `--network` it goes to the network on which its account last worked
with those URLs, or else to one where the account has leases. Until a URL answers, it tops up only to its earlier stake or target, and only if the account has stake there, unbonding or not.
If the URL then names another network, it finishes its leases and moves there.
