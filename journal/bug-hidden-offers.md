# One coordinator could keep a daemon idle for good

**How it showed.** A gateway hid every offer, overstated every bond, or swallowed the daemon's announcement. The daemon never
worked again, though the other coordinators were in reach.

**Cause.** A daemon asked others only about jobs that it had taken. With none, it could not tell a liar from a quiet market.

**Fix.** Each of these lies leaves a trace in the market: the machine is paused or not announced, or has had to announce itself
again. Once a minute the daemon looks for that at two coordinators. If either shows it and a majority agrees, it changes its gateway.

**Cost.** One more connection a minute for each daemon, and a call to a majority after its start and after each lapse. An innocent lapse
changes the gateway too. A client returns to its home, so a liar there can idle the daemon again, for up to two minutes each time.

**Test.** `hidden_offers_do_not_idle_a_daemon_for_good`, `hidden_offers_and_lapses_do_not_idle_a_daemon_for_good`,
`overstated_bonds_do_not_idle_a_daemon_for_good`, `swallowed_announcements_do_not_idle_a_daemon_for_good`
