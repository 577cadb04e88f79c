# One coordinator that lied could save a staller's bond, when another rebooted or the members changed

**How it showed.** Found by reading, and then played in a test. One of three coordinators told a node that had rebooted that it had a proof for a staller's lease.
Then it fell silent, and the lease was excused. It was the same when the members changed, since all of them inquire then. A made-up name in the log did as well as a false answer.

**Cause.** An answer to an inquiry (`receipts/inquiry.rs`), a name and a doubt hold nothing that a prover has signed. A node logged a
[doubt](forgery-unchecked-after-a-restart.md) for each that it heard of. So one machine's word took away another's vote, and the staller need not know of it.

**Fix.** An *exhibit* is a prover's signed request, put in the log only to show that it exists. Every replica checks the signature, and the lease remembers one bit for each kind
of request. Until that is set, nobody takes up a doubt, and a node that has lost its disk can still deny. An answer carries the exhibits that the log lacks, and the node that asked logs them ahead
of its doubts. A node that gives a name logs its exhibit next, in a record of its own: a leader that censors the request must not hold up the name by that.

A revoked key's signature must count too, or an honest prover could lose its bond. At first any key's did, once the prover had changed its key. Now an account remembers
the hot keys that it has replaced while a lease was open. It forgets them at its first change of key after those leases have ended.

**The limit: a liar that works with the staller.** Take two runs of A, B and C, in which B reboots.

1. A and B receive a valid proof. A has [no space for its bytes](forgery-unchecked-after-a-restart.md), and its process restarts before the check. Then B comes back on an old disk, and asks.
2. A staller signs for junk, and gives the request to A. A lies, and says just what it said in the first run. B comes back on its own disk, and asks.

B and C see the same in both: a signed request, and no bytes to check. A majority had the proof in the first run, so the second cannot be slashed either. It would not help if B fetched and checked
the proof, since A would say that it has none. The liar gains nothing where [a majority can deny](withheld-proof-in-doubt.md) without those who have rebooted or left.

**Cost.** A new record in the log, a stored form and a rule of the market, and the format of an answer. A request that is named or asked about is in the log once more, without its proof.
A leader that keeps an exhibit out also keeps the node that asked from counting as recovered, until it is replaced or that lease ends.

**Test.** `a_staller_is_slashed_though_a_coordinator_lies_to_one_that_has_rebooted`, `a_staller_is_slashed_though_a_coordinator_lies_while_the_members_change`,
`a_staller_is_slashed_though_a_coordinator_names_a_request_that_it_has_made_up`, `an_exhibit_counts_only_for_its_own_prover_lease_and_kind`,
`a_revoked_key_s_proof_is_not_slashed_if_its_last_holder_only_answers_an_inquiry`, `after_changes_of_its_hot_key_only_the_keys_that_worked_for_a_lease_can_show_a_request`.
The limit is shown by `a_staller_is_slashed_though_it_signs_for_a_coordinator_that_lies_after_a_reboot`, which is expected to fail.

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).
