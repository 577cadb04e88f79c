# Changing the coordinators

Three things count coordinators: Raft's votes, the market's verdicts and clock, and the copies of
data beside the log. Raft's own change of members covers only the first, and its leader alone
decides it. We needed all three to move together, by the will of a majority, through any crash.

## Who decides

A consent is an ordinary signed request, and the market counts them. It names the **whole** proposed
set and a serial, so add, remove, replace and cancel are one command, and a consent is spent by the
next agreement. Signatures do not expire by themselves, so a consent lasts a day, and its signer's
next one voids it. The market keeps each era with its consents. A client checks that chain back to
the genesis file, so one coordinator cannot send it to a stranger. The chain proves that a change
was agreed, not that it was completed or when: for that the client still trusts whom it asked.

## When the count changes

| option | what goes wrong |
|---|---|
| Switch when the consents arrive | One node that agrees to two absent newcomers is a minority of three, and stops |
| Wait until the newcomers are repaired, then switch | Under load they never quite are. A proof acknowledged between "ready" and the switch is with a majority of the old set only |
| **Learn, go joint, then switch** | One more round of signed "ready" |

We reasoned about the first two, and built only the third. In the joint stage a verdict needs a
majority of both sets, which closes the list of things that the new set may lack. Each of its members
then fetches that list and says so. Raft's voters change in the same stage.

The obvious test of "ready" was storage's `Health`. It is wrong for this: it forgives whatever has
been missing for less than two surveys. With it in place of `gather_all`, the power-cut sweep in
`tests/simulated/membership.rs` fails at its first step, with "a proof has 1 copies".

## What it costs

Three real nodes in one process, unoptimised, proving batches, beside a client that made one payment
after another. Three runs each, on a machine with a load average of about 260. The probe was
temporary; the setting is that of `cargo test -p coppice-coordinator --test cluster membership`.

| change | learning | joint | slowest payment |
|---|---|---|---|
| none, for 4 s | | | 67 to 153 ms |
| three grow to five | 2.5 to 3.0 s | 0.42 to 0.70 s | 72 to 131 ms |
| the leader is replaced | 2.4 to 2.5 s | 0.67 to 0.69 s | 111 to 129 ms |

The history was a few batches. Learning grows with it, and we have not measured a large one.

## Traps, found by reading rather than by a failure

- **A cold start waits for learners too.** So a newcomer becomes a learner only once it answers the
  leader, and stops being one after ten silent seconds.
- For the same reason **a removed node cannot stop when its own log says so**: Raft has yet to drop
  it, and it is never sent the entry that does. It asks, and believes a majority of the present
  members. That also covers a node that was down throughout.
- **Behind the boot gate a node admitted only the founders**, because consensus published no members
  until Raft had started. With every founder replaced, a cold start would have deadlocked. Status now
  starts from the disk's roster, and the test that replaces every founder ends in a cold start.
- **A newcomer must know its Raft id before it has heard from anyone**, so the id is the first eight
  bytes of its address, and no longer a place in the genesis file. A removed key never returns.
- A node that is cut off while a newcomer takes the lead refuses that leader's certificate. It
  learns of the newcomer from its peers, now by [signed consents](trust-anchor.md). Without that, its test waits for ever.

## Unknown formats against garbage

A node cannot stop at every record that it cannot read, or one bad coordinator could stop them all.
Nor can it skip a newer format, or it diverges. The two look alike, so the record cannot be the
judge. The version in force is part of the agreed proposal: only a majority raises it, a node stops
before the next entry if it does not know it, and until then anything unreadable is garbage. There
is only a version 1, so no command raises it yet. The node may stop before it has answered the
deciding consent: our first test demanded that answer, and failed once for want of it.
