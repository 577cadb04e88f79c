# A thief's connections kept a staked client's rates after its key was revoked

**How it showed.** By reading. A connection that a hot key had made a regular stayed one until it closed, with one of the
account's seats.

**Cause.** The port remembered the account that a connection acts for, and not the key.

**Fix.** It remembers both. At a call, and at most once a second, it asks the market whether that key may still work. If not,
the connection is a stranger again. Uploads that the thief began still count against the account until their verdicts expire,
which is within the promised minute.

**Cost.** One look at the market a second for each busy regular.

**Test.** `a_connection_is_a_stranger_again_once_its_key_is_revoked`.
