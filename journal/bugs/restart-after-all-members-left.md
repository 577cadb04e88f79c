# A restarted daemon never found a network whose members had all been replaced

**How it showed.** A daemon followed the replacement of every coordinator in its config file. After a restart it dialled only
the old URLs, and never worked again. The leases that it held were slashed.

**Cause.** It had noted the new members, but read its notes only once a coordinator had given it the genesis file to check them with.

**Fix.** A client that knows its network's id also dials the members in its latest note. That is only a hint: the genesis file is still
checked against the id, and votes are counted as before. `coppice prover init` writes the id.

**Cost.** None. A client that is given no id cannot know which notes are its own, and needs one URL that works.

**Test.** `a_client_finds_the_members_in_its_notes_though_all_that_it_was_given_are_gone`
