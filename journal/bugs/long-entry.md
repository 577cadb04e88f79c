# One member's long proposal made every node discard its log

**How it showed.** A member posted a 5 MiB proposal to the leader. At their next start the other four set their log
and snapshot aside, and acknowledged transfers were gone.

**Cause.** The log wrote an entry of any length, and refused to read one over 4 MiB. Only an honest proposer kept to a limit.

**Fix.** One bound, `MAX_ENTRY_WEIGHT`: the heaviest bundle that the bundler can make. The leader refuses a heavier
proposal, and every follower a heavier entry, whether it holds commands or members. No message over 4 MiB is decoded.
That limit alone would not do: an entry just under it would get in, and could then never be sent on. An assertion
ties the two together.

**Cost.** None.

**Test.** `an_entry_that_could_not_be_sent_on_or_read_back_is_refused_by_leader_and_follower`.
