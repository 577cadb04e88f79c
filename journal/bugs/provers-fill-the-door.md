# Provers took every connection

**How it showed.** A node with 1,024 files has 128 seats. Of 140 idle daemons, 128 joined. The node then reset every operator and
every `/healthz`, and warned of nothing.

**Cause.** Only a stranger gives way, regulars could have every seat, and every client begins as a stranger.

| option | why not |
|---|---|
| Keep a quarter of the seats for strangers, and no more | The surplus provers stay strangers and displace each other. An operator, a stranger too, can lose its connection during each long upload |
| A new regular displaces the oldest | Each displaced prover reconnects and displaces another, so provers at work lose their connections without end |
| **That quarter, and no role has more than seven eighths of the rest** | |

Only the last was built.

**Cost.** With the defaults a node has 36,582 seats for provers as regulars, and had 50,000. With 128 seats it has 84. The other seats
still serve provers, as strangers, while nobody else needs them.

**Test.** `no_role_takes_the_seats_of_strangers_or_of_another_role`
