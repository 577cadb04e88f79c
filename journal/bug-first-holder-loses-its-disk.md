# A proof was slashed if its first holder lost its disk before the second got it

**How it showed.** A had a proof, lost its disk and recovered. Then B got the proof, and could not pass it on before the expiry. Two of three
had received it in time, and only one had ever failed. It was slashed.

**Cause.** Since [the inquiry](bug-slash-on-a-forgetful-word.md), a node doubts only what a peer holds as it starts. No peer had the proof yet, so A denied it.

**Fix.** A node that knows its disk to have lost something logs a doubt with no witness, for each lease that was claimed before it was back. It then cannot
deny a proof that another names. A plain staller is slashed on time all the same.

It knows that if a memo which the watermark lists is missing. After a reboot there is no watermark, so each reading now says how far its signer's log
is synced. A node whose own last reading tells of more than it found is on an old or empty disk. To doubt after every reboot would be simpler, but
would let more [withheld proofs](bug-withheld-proof-in-doubt.md) off.

**What is left.** If B is down at the expiry, the others see just what they see beside a staller, who must be slashed. To wait for B would save only
some such proofs, and put off every slash. And a node that has rebooted does not notice a copy of its disk that is newer than its last reading, or
the loss of its blobs alone. Each looks like a crash just before the memo's sync.

**Cost.** The formats of a reading and of a doubt. A valid proof that a minority had is excused, if it would be a majority with those who lost a disk during its lease.

**Test.** `a_proof_is_not_slashed_if_its_first_holder_loses_its_disk_before_the_second_gets_it`. These are expected to fail, and show the limits:
`a_proof_is_not_slashed_if_it_never_was_in_two_places_and_its_last_holder_dies`, `a_proof_that_one_node_has_costs_its_bond_though_another_has_lost_its_disk`
