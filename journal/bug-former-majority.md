# A founder alone makes a client believe in a payment that never was

**How it showed.** By reading, and then by a test. A network grew from one member to three. The founder told a client that
it was still the only member, and its answer passed as a majority's, though the client had all three URLs and the
network's id. Two founders of three, in a network of five, could do the same, and so could removed keys.

**Cause.** A poll took a majority of any set of members that one coordinator named, if the set's signatures were good.
Those of an earlier set stay good. To prefer the latest set is no cure, since an earlier majority can sign for successors.

**Fix.** The URLs that the user gave decide (`client/majority.rs`). An answer stands if most of them gave it. The first
time that they have not, they are asked who the members are. From then on only that set and its successors count.

**Still open.** The liars succeed if they hold half or more of the given URLs that answer within 2 s. With one URL
nothing can tell them from a network that never changed. The expected-to-fail test is
`not_even_to_a_client_that_has_no_other_url`.

**Cost.** None while most of the given URLs answer. Otherwise one more call to each, of up to 2 s, once for each client.
A liar that holds half of those URLs can stop the client, by naming a change of members that was agreed and not completed.

**Test.** `those_who_were_once_a_majority_cannot_speak_for_the_network`.
