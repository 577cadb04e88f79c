# `stake unbond` leaves most of the stake in place

**How it showed.** By reading, and then by a test. Given no amount, `stake unbond` and `stake withdraw` take all that there is. With
one lying coordinator they took as little as it liked, and exited with 0. `prover init` could be made to stake too much in the same way.

**Cause.** The order went by a majority, but its amount came from a plain read.

**Fix.** All three read the account from a majority.

**Cost.** Unbonding all of a stake whose bonds change many times a second may find no majority. Stop the prover, or give an amount.

**Test.** `one_coordinator_cannot_say_how_much_all_of_the_stake_is`.
