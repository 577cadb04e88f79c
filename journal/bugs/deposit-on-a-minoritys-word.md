# Two coordinators of five could take a deposit

**Fixed for deposits. Open for `rollup deploy` and `bridge relay`,** where it costs gas and no tokens.

**How it showed.** Two operators wrote a second genesis file with the same five cards, deployed its bridge with a guardian of their own, and ran that network at their published places.
A user ran `wallet deposit` six times, with all five URLs and their addresses. Two deposits went to the other bridge, and each run said `Deposited`, with exit status 0.
That contract need not be ours: the command compares only its network, token and unit with the genesis file.

**The cause.** A client that is not given the network's id believes the first two URLs that agree. That was harmless while all it could lose was a signature for a network that does not exist.
But the genesis file now says where tokens go.

| option | |
|---|---|
| Have every client wait for a majority | `status` must work without one, and each command would wait for the third-nearest coordinator |
| Ask the members' majority, as other reads do | The false genesis file says who the members are |
| Require `--network` | Safe, but `dev --chain` and every first try would need one more flag |
| **Before a deposit, ask a majority of the user's own URLs** | Chosen. `--network` skips it |

**What is open.** `rollup deploy` can be led to a false network's members in the same way. `rollup settle` then refuses the contract as another network's, whenever it hears the true one.
A relay that is misled posts nothing, and the coordinators' `CoppiceSheetOverdue` says so. Neither was tried, and neither has a test. `--network` prevents both.

Test: `no_tokens_go_to_a_bridge_on_the_word_of_two_of_five`.
