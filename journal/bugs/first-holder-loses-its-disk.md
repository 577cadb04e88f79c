# A proof was slashed if its first holder lost its disk before the second got it

**How it showed.** A had a proof, lost its disk and recovered. Then B got the proof, and could not pass it on before the expiry. Two of three
had received it in time, and only one had ever failed. It was slashed.

**Cause.** Since [the inquiry](slash-on-a-forgetful-word.md), a node doubts only what a peer holds as it starts. No peer had the proof yet, so A denied it.

**Fix.** A node that knows its disk to have lost something logs a doubt with no witness, for each lease that was claimed before it was back. It then cannot
deny a proof that another names. A plain staller is slashed on time all the same.

It knows that if a memo which the watermark lists is missing. After a reboot there is no watermark, so each reading now says how far its signer's log
is synced. A node whose own last reading tells of more than it found is on an old or empty disk. To doubt after every reboot would be simpler, but
would let more [withheld proofs](withheld-proof-in-doubt.md) off.

If B was down at the expiry too, nobody had heard of the proof. So a gateway that has found no majority for a valid proof now names it at once, and does not wait for the expiry.
The log then remembers what A's disk forgets.

## The limits

Both rest on one event, *the silent loss*: A receives a valid proof and syncs it, and loses its disk before any message has left it. No protocol can prevent that, since a
message leaves only after what it tells of has come. Afterwards no node, and not the prover either, has anything that it would not have if the proof had been lost on its way to A.
There are three nodes. A has recovered before the next fault, so only one has failed at a time.

**A withheld proof keeps its bond.**

1. The silent loss. Then an honest prover gets the proof to B in time, and to nobody else.
2. A loses its disk at the same moment, and never had the proof. A cheat gives it to B alone, and otherwise does just what the honest prover did.

Every node sees the same in both. Two of three received the proof in the first, so it must not be slashed. Then neither is the second.

**A punctual proof is slashed.**

1. The silent loss. Then B receives the proof in time, and dies for good before any message has left it. The prover reaches nobody else until the expiry.
2. A and B fail at the same moments, and the prover stalls.

A and C see the same in both. The second must be slashed, or one lost disk and one dead node would let off every staller of that time. So the first is slashed too. To wait for B would not help, as it never returns.

**Would the daemon's word help?** Say that each node answered with a signed receipt, and the daemon showed those. It has none in these runs, as no message left A or B. It can show the
proof after the expiry, but so can a staller that has finished late.

**Is the second a broken promise?** A majority did receive the proof, though it was never in two places, and we do not rest on that. But a daemon that reaches A or C before the expiry gives them the proof again,
and is paid. So this prover has stopped, or is cut off from every node that is up until the expiry. Such a prover [may lose its bond](../../docs/guarantees.md#to-provers) in any case.

The window is wider than the argument needs. A gateway names a proof only once its round has failed, which takes up to 30 s if a peer is silent, and the others name it at the expiry.
Receipts, or a name for every proof as it comes, would narrow it, and only for a prover that is cut off. They would take a signature or an entry of the log for each proof and node.

A node that has rebooted does not notice a copy of its disk that is newer than its last reading, or the loss of its blobs alone. Each looks like a crash just before the memo's sync, and that
looks like any reboot. Such a node denies a proof that nobody else had when it asked.

**Cost.** The formats of a reading and of a doubt. A valid proof that a minority had is excused, if it would be a majority with those who lost a disk during its lease.
A proof that finds no majority costs two more records in the log.

**Test.** `a_proof_is_not_slashed_if_its_first_holder_loses_its_disk_before_the_second_gets_it`, `a_proof_is_not_slashed_if_it_never_was_in_two_places_and_its_last_holder_dies`.
These are expected to fail, and show the limits: `a_proof_that_one_node_has_costs_its_bond_though_another_has_lost_its_disk`,
`a_proof_is_not_slashed_if_each_of_its_holders_fails_before_it_can_tell_anybody`

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).
