# A change of members had a punctual proof slashed

**How it showed.** On real processes. The members held a valid proof that they could not check, or whose key was revoked. Most of them were then
replaced, and the prover was slashed.

**Cause.** A lease was judged by the present members alone. The newcomers had never had the proof, and denied it.

**Fix.** While both the old and the new members count, each node [asks what the others hold](slash-on-a-forgetful-word.md), and puts a doubt in the log
where it lacks that. Only then does it say that it is ready to go on without the old. A lease also remembers who the members were when its first name
or abstention came. What a majority of those has said stays decisive, so the proof can still be paid.

**Cost.** A rule and a stored form of the market. A change takes a round of questions longer. A proof that only the leavers had, and that they had not yet
named, saves its bond and is paid only if it is sent again in time.

**Test.** `a_proof_is_not_slashed_if_the_members_that_had_it_leave_before_the_expiry`,
`a_proof_is_paid_though_the_members_that_named_it_have_left_and_a_staller_is_slashed`

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).
