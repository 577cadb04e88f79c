# A member that missed an addition does not find the newcomers

**How it showed.** Found by reading, and then played in a test. Three members became five while one was cut off. It came back
when the other two founders were down. It and the newcomers were a majority, and nobody served.

**Cause.** A node asks only the members of its anchor and of its log, and takes no call from a key that it does not know.

**Fix, in part.** It also asks the newcomers that its own market names, which is from the moment that the change is agreed
(`coordinator/src/membership/anchor.rs`).

**What is open.** A member that missed the agreement too waits until a member that it knows is back. The newcomers would have
to introduce themselves, but a stranger's handshake is refused before it can show any consents.

**Cost.** None.

**Test.** `a_member_that_saw_only_the_consents_makes_a_majority_with_the_newcomers`. Expected to fail:
`a_member_that_missed_an_addition_makes_a_majority_with_the_newcomers`
