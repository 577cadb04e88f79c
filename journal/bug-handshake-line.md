# A flood from my own address keeps me from connecting

**How it showed.** Found by reading, and then reproduced: 60 connections that came again and again took every handshake
of their address.

**Cause.** A connection that found no handshake left was closed. The flood tried again at once, and so took each new one
first.

**Fix.** Connections wait in line for a handshake, and the sources take turns at the port. A flood then gets no more
than one turn for each connection that it holds. **Still open:** a flood from the same address that holds more
connections than there are seats for strangers (8,192) keeps the newcomer from the line, and it must try again.
Nothing tells the two apart before the handshake. That would take a credential in the client's first message.

At first such a flood shut the newcomer out however often it tried: whoever reached the head of the line was the oldest
stranger, and was displaced before its handshake ended. So one that would only join a line now displaces nobody
(`a_newcomer_that_tries_again_gets_in_though_its_own_address_overfills_the_seats`).

**Cost.** During such a flood a handshake waits for up to 4 s, and the flood's connections hold strangers' seats
meanwhile.

**Test.** `a_newcomer_gets_its_turn_during_a_flood_from_its_own_address`, and
`a_newcomer_gets_its_turn_though_its_own_address_overfills_the_seats`, which is expected to fail
