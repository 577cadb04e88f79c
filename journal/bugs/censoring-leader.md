# A leader that censors one account goes on leading

**How it showed.** An altered leader blanked every record that named one account, and broke no rule of Raft. A rollup
was kept out for a minute, over 554 tries at the four honest coordinators.

**Cause.** Nobody watched the leader. A node did not even notice that its own bundle had come back with other bytes.

**Fix.** `consensus/src/censorship.rs`. A bundle that comes back altered, or stays out while a later one gets in, is
sent again in a trial. The leader fails if it alters it, or if three times in a row it takes a ping of the same length
and then logs a fresh entry, but not the bundle. A leader that is slow, or behind a narrow link, fails the ping or the
entry too, which is no evidence. The node then [complains](deaf-leader.md), and relays the commands to the other
voters, who each hold their own trial. A leader of whom a majority complains is replaced, and barred for a minute. The
relay is the idea of `log/watchdog.rs` in `21b9819`, but none of its code, which goes by timers. **What is left:** a
leader that delays a command by less than 5 s, or that stalls everything while it answers pings, cannot be told from a
slow one.

A censor could at first make every trial unclear, by refusing its ping or its entry. So a bundle of up to 16 KiB also
counts as left out if it is not logged in 5 s while one of the node's later bundles is. Such a censor lasts about 35 s.
[Longer bundles](censor-of-long-records.md) came later.

**Cost.** One new message between peers, and some seconds until the election. Commands that timed out may be sent once
more, which they must bear anyway.

**Test.** `a_leader_that_alters_or_drops_one_command_is_replaced_though_only_one_node_is_sent_it`,
`a_censor_is_replaced_though_it_also_refuses_what_a_trial_asks_of_it`,
`a_leader_that_logs_what_is_relayed_stays_whatever_a_minority_has_found`,
`a_leader_that_takes_no_long_message_in_time_is_not_taken_for_a_censor`
