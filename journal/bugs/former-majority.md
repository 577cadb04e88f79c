# A founder alone makes a client believe in a payment that never was

**How it showed.** By reading, and then by a test. A network grew from one member to three. The founder told a client that
it was still the only member, and its answer passed as a majority's, though the client had all three URLs and the
network's id. Two founders of three, in a network of five, could do the same, and so could removed keys.

**Cause.** A poll took a majority of any set of members that one coordinator named, if the set's signatures were good.
Those of an earlier set stay good. To prefer the latest set is no cure, since an earlier majority can sign for successors.
Our first fix let most of the user's URLs decide. That failed when the liars held most of them, or were only quicker.

**Fix.** No chain of eras is outvoted any more (`client/electorate.rs`). The client asks every URL that it was given, and every
member that they name, at first and then once a minute. An answer needs half the members of each chain that no other continues,
and so an honest one of the true chain, whichever that is. A chain that a majority confirms is kept in a file, and counts in every
later run. It never rules another out, so a client that was deceived once does not stay deceived. The client waits up to 30 s
for a URL that the chains do not explain.

Two holes were left in that. A removed member could show the true chain, and vote as a present member at its own old URL, if that
named no address. Such a URL now has no vote. And a chain's file was named by its serial and never replaced, so a damaged file, or that of
another chain, kept the true one from being noted. Each chain now has a name of its own.

**Cost.** One more call to every coordinator, for each command and then once a minute. While one is frozen or cut off, a
command takes 2 s longer, and a running client half a second once a minute. A silent URL that is no member's costs half the client's
patience, up to 30 s, once. A former majority can stop a client that is given one of its URLs, by showing a chain that parts from the
true one. The error says so. One liar could do that too, by showing an agreed change as complete, until [each era had a proof](learner-s-false-anchor.md).

**Test.** `those_who_were_once_a_majority_cannot_speak_for_the_network`, `nor_by_signing_for_successors_of_their_own`,
`nor_by_being_quicker_than_the_present_members`, `nor_to_a_new_process_if_an_earlier_one_has_seen_the_change`,
`nor_by_passing_for_a_present_member_at_the_url_that_they_had`, `a_damaged_note_of_a_change_is_written_again`,
`the_command_line_notes_a_change_of_members_for_its_later_runs`, `a_liar_that_shows_a_given_up_change_as_complete_stops_nobody`.

**What has no fix.** The liars succeed with a client that has never seen a later era, and hears from nobody who shows one. Take two
runs. In one the network never changed, and the coordinators that the client does not hear from are down, or their URLs are
wrong. In the other it changed, and the former majority's keys run a copy of the first. The client gets the same bytes in both, signatures
and all. In the first a majority is up, and must serve however long the rest stay away. So the client answers in the second too.
Waiting longer only moves the moment. An expiry on a set of members would not help, since the same keys would sign its renewal.
This is the long-range attack, and its only remedy is news from outside. `not_even_to_a_client_that_has_no_other_url` shows the limit.
The same holds for a URL that names no address and was never published. A present member's proxy and a liar send the same bytes
there, and a liar could pass any challenge on to the true member.
