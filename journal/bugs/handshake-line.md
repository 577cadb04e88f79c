# A flood from my own address keeps me from connecting

**How it showed.** Found by reading, and then reproduced: 60 connections that came again and again took every handshake
of their address.

**Cause.** A connection that found no handshake left was closed. The flood tried again at once, and so took each new one
first.

**Fix.** Connections wait in line for a handshake, and the sources take turns at the port. A flood then gets no more
than one turn for each connection that it holds.

**The limit.** A flood from the same address that holds more connections than there are seats for strangers (8,192) can keep the newcomer from the line,
and it must try again. This has no fix. Take more connections from one address than a node has seats, all with the same first bytes, in a given order. The node
must close some. Whichever it closes, there is a run in which that one is the newcomer and the rest are the flood, and the node sees the same in both.
To favour the newest or the oldest only tells the flood when to come. To leave them in the kernel's queue moves the bound there, and shuts out other addresses too.
A credential in the first message would not help: keys are free, and a newcomer has no stake to show until it has connected.

At first such a flood shut the newcomer out however often it tried: whoever reached the head of the line was the oldest
stranger, and was displaced before its handshake ended. So one that would only join a line now displaces nobody
(`a_newcomer_that_tries_again_gets_in_though_its_own_address_overfills_the_seats`).

**Cost.** During such a flood a handshake waits for up to 4 s, and the flood's connections hold strangers' seats
meanwhile.

**Test.** `a_newcomer_gets_its_turn_during_a_flood_from_its_own_address`, and
`of_more_connections_from_one_address_than_there_are_seats_some_must_try_again`, which shows the limit
