# An operator that paid nothing had an honest prover slashed

**How it showed.** An operator sent one malformed batch of 64 MiB to every gateway, eight times over. Every proof was then
turned away as `busy`, and an honest daemon lost eight bonds.

**Cause.** Batches and proofs shared a gateway's one room for uploads. An account is charged once for a request, but each copy
took room. And each kept it until a majority had had all its bytes, since a gateway sent a batch round before it looked at it.

**Fix.** `vetting/room.rs` has a room for batches and another for proofs. Copies of a request share one place, and go round one at a
time, except a proof's while its room is nearly empty. No account takes more than it leaves free. A gateway checks a batch of 256 KiB or more before it
sends it round. For a backend it checks only the encoding, since one backend's word must not refuse a batch. The bytes are now hashed
before they get room, so junk that is sent to a full gateway no longer counts as a proof's arrival.

**Cost.** A gateway can hold 512 MiB more at worst. A long batch waits for its gateway's check, and then for the others'.

**Test.** `crowding` in the coordinator's `simulated` tests: `a_proof_gets_in_while_batches_fill_their_room`,
`copies_of_a_batch_go_round_one_at_a_time` and `a_long_batch_that_cannot_be_proved_goes_no_further_than_its_gateway`.
