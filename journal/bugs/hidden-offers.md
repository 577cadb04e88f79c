# One coordinator could keep a daemon idle for good

**How it showed.** A gateway hid every offer, overstated every bond, or swallowed the daemon's announcement. The daemon never
worked again, though the other coordinators were in reach.

**Cause.** A daemon asked others only about jobs that it had taken. With none, it could not tell a liar from a quiet market.

**Fix.** Each of these lies leaves a trace in the market: the machine is paused or not announced, or has had to announce itself
again. Once a minute the daemon looks for that at two coordinators. If either shows it and a majority agrees, it changes its gateway.

At first it went back within 30 s, as a client does once its home is ready, so a liar there idled it again and again. Now the next coordinator becomes
its home, and the suspect comes last (`Client::move_home`).

**Cost.** One more connection a minute for each daemon, and a call to a majority after its start and after each lapse. An innocent lapse
changes the gateway too. So a daemon whose offers lapse every minute goes round all the coordinators, and meets a liar once in each round.
The first minute or two cannot be had back for nothing: a liar looks like a quiet market until another coordinator is asked.

**Test.** `a_daemon_does_not_go_back_to_a_gateway_that_has_idled_it`, `hidden_offers_do_not_idle_a_daemon_for_good`, `hidden_offers_and_lapses_do_not_idle_a_daemon_for_good`,
`overstated_bonds_do_not_idle_a_daemon_for_good`, `swallowed_announcements_do_not_idle_a_daemon_for_good`
