# A member that missed an addition does not find the newcomers

**How it showed.** Found by reading, and then played in a test. Three members became five while one was cut off. It came back
when the other two founders were down. It and the newcomers were a majority, and nobody served.

**Cause.** A node asks only the members of its anchor and of its log, and takes no call from a key that it does not know.

**Fix.** A newcomer shows its anchor to each member whose own may lack it (`coordinator/src/membership/introduction.rs`). That
[proves its vote](learner-s-false-anchor.md), and says where the newcomers are. A node that [has asked its members in vain](stranger-heard-first.md) takes this one message from
anybody, on a connection that can carry nothing else (`server/peers/introduction.rs`). The boot gate also asks the members that it learns of so.

**Cost.** A stranger can have such a node read 1 MiB and check an era's signatures, at a stranger's rates. A newcomer
tries twice a second to reach a member that has not reported the present anchor. An anchor of over 1 MiB, which is about 300 changes of
five members, cannot be shown, and a member that is stranded then needs a copy by hand.

**Test.** `a_member_that_missed_an_addition_makes_a_majority_with_the_newcomers`, `a_member_that_saw_only_the_consents_makes_a_majority_with_the_newcomers`,
`a_member_that_missed_two_changes_is_found_by_a_network_that_does_without_it`, and over real sockets
`newcomers_introduce_themselves_to_a_member_that_missed_their_addition` and the test after it
