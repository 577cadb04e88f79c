# One signed stream for each coordinator, and deposing a leader that censors

**The problem.** A leader that dropped one prover's deliveries had all of that prover's leases slashed, and
stayed leader. Each record was proposed by itself, so the leader could log a member's clock readings and
leave out its verdicts. We knew from reading, and `docs/guarantees.md` listed it as outside the model.

## The stream

A coordinator's records now travel in *segments*: numbered, hash-chained, and with one signature for all the
records in each. A replica takes a segment only if it names the present head of its stream. So a reading that
says "cleared until T" cannot enter the log before a receipt that was made earlier.

| decision | other options | why |
|---|---|---|
| A hash chain | `(boot, serial)` alone | A boot that loses the race for a serial signs that serial again. Its first try's successors would then fit after the second. A digest has no such case |
| Early segments wait in replicated state, 16 for each member | Skip them and resend (go-back-N); or have the leader put them in order | Up to 16 are in flight, and after an election all are resent at once. Skipping costs a round trip for each inversion. Ordering at the leader trusts the leader. The price is at most 20 MB of snapshot for a liar |
| The stream uses consensus's bundler, and a segment is one entry | Cut segments, and then bundle those | Two queues in a row add their waits |
| Each boot starts with an empty segment | Start with real records | The last boot's segments may still land. Only the empty one ever has to be signed twice |
| A record is opaque bytes inside its segment | One decoded structure | Garbage spoils only itself, and clients' signatures are recovered in parallel |

The bundler had one queue for each `Haste`, so an urgent reading could overtake a receipt. It now has one.

## Censorship

1. A segment that is unlogged for 1 s goes to every member.
2. A member that finds it well signed and next in its stream holds its own *cleared time* (`cleared_until`), and after 2 s proposes it.
3. A member whose own or relayed proposal is unlogged for 6 s under one leader complains. A majority's
   complaints [replace the leader](election-timeout.md).

That is 9 s and an election. A member complains only about a proposal of its own, so it needs no evidence
from others, and two false complainers are just a minority.

- **Overload is not censorship.** The three times run ten times slower while entries take over 1 s from
  being written here to being applied. We first thought of complaining only when one's own later records
  overtake the relayed one. A leader escapes that by dropping everybody's.
- **The wait in step 2** came from a measurement. With five nodes whose syncs took 1 s, proposing at once made
  720 relays in a minute, each a copy of a segment that was already on its way.
- **A flood by one follower** would make the others wait as a censor does. So each member may have only 8 MB
  in the leader's log that is not yet applied.
- **Equivocation.** A liar can give each member another fork of its stream. A relay is over once the stream's head
  is none of those that its segments follow, and all its segments go in one entry, so one round trip settles it.
- **Sending every signed head to every member,** as first designed, was not built. A head without its
  segment lets a liar hold everybody's cleared time, and costs messages while all is well.

## The model

`cargo test -p coppice-market --test model` explores both sets of rules whole, for three and five members. The
largest search has about 550,000 states. Each of 16 rules is switched off in turn, and must then be seen to fail.

Working out the model's adversary changed the plan in three places. A leader can also stop *sending* the log to two
members. They are then out of service just when a proof needs them, and are a majority with the leader when they return.

| rule that was added | what happens without it |
|---|---|
| A member's cleared time stands still for one `slash_delay` after any absence | The two return, clear the margin at once, and have no receipt |
| Holders and provers resend for as long as the lease lives | The two never get the proof |
| No slash ever goes ahead without a cleared majority | The leader keeps them away until the upper limit |

**Wrong guesses.** Our first model showed that order was *not* needed, because the hold on cleared times covered it.
That holds only if relays are prompt, which they are not in an overload. The model now has both cases, and
with quick copies it is safe with no relay at all. And the seeded simulation's new fault found a deadlock that
no model has: a suspect that still led, without a quorum and with the longest log, never campaigned, and its appends were refused.

**Left out of the model:** the lease clock's lead of up to 2 s, changes of members, and Raft itself.

## Limits

- A leader can delay each record by up to 9 s and stay leader. Cleared times wait meanwhile.
- A leader that keeps the *log* from a minority is not deposed: that looks exactly like two false complainers. Nobody is
  slashed, provided that a copy of a proof takes less than `slash_delay`. A test of the model shows that limit.
- A leader that also overloads its followers is deposed after 90 s, and not 9.
