# The settler needed the word "revert" from its node

**Fixed.** Found by an independent model, testing behind a proxy that played Nethermind's errors.

**How it showed.** On a network with a bridge, the settler sent nothing, and ended with `ethereum_unreachable`.

**The cause.** It told a bridge from a roster by a call that was meant to revert, and knew a revert only by that word, in lower case, in the message.

**The fix.** It looks once for the roster's function in the contract's code, so no ordinary path reverts. A revert is known by its code, its data or its message.

**What it cost.** Nothing. On a bridge, each step that sends saves two requests.

Tests: `a_rollup_on_a_bridge_is_read_without_any_revert`, `a_revert_is_known_in_every_clients_words`.
