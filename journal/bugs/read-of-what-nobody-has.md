# A read of something that no node has took 39 s to fail

**How it showed.** With one peer frozen, a node that lacked a blob waited 39 s before it said so. For a blob of 64 MiB it
would wait almost three minutes.

**Cause.** A peer's patience grew with the bytes on their way, since a long answer takes long. Nothing told a peer that is
sending from one that is dead.

**Fix.** While a node waits for a peer's answer, it asks each second whether the peer is there, in the lane for small things.
After 4 s of silence it gives that peer up.

**Cost.** One small message a second for each download that takes longer than that. A download from a peer that pauses for 4
s begins again.

**Test.** `a_frozen_peer_holds_up_a_read_of_what_nobody_has_for_seconds_however_long_it_is`.
