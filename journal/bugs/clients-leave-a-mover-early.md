# A consent to move a majority cut the clients off

**Who found it.** An independent model, testing moves on real processes.

**How it showed.** A majority consented to new ports for two of three members, which still ran at their old ones. The nodes served on, but clients and provers found no majority until the movers were restarted.

**Cause.** [The fix for moves](moved-member.md) gave each peer a list of places. Clients still knew only the latest card's.

**Fix.** A connection to a member falls back on the places of its last four cards (`client/transport/former_places.rs`). To keep the old URLs in the round instead would have shown them as dead members for ever.

**Cost.** 250 ms for each connection to a member that has yet to move. Clients of 0.2.0 still wait for the restart.

**Test.** `clients_reach_a_majority_that_has_yet_to_move_to_its_agreed_ports`, and the planted bug `former-place-forgotten`.
