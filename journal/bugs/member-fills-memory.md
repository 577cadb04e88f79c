# One coordinator could fill the memory of all the others

**How it showed.** By reading, and then in a test of the peer port's handler. A member's key could keep 1,024 calls of 264 MiB
open on each connection, or ask for as many blobs and read none.

**Cause.** Only the sender kept to a bound. The receiver limited each message, but not their sum.

**Fix.** Each sender has a room of 1 GiB on the receiver, for its messages over 64 KiB and for the answers of that size
until they have left (`server/peers/room.rs`). What does not fit is refused, which a sender treats like a lost message.
An answer is counted once it has been made, so the reads that are in progress are not counted.

**Cost.** None below 1 GiB in flight from one peer, which an honest sender does not reach.

**Test.** `one_member_s_calls_and_unread_answers_take_a_bounded_amount_of_memory`.
