# A name was dialled as if it had one address

**How it showed.** Each coordinator's name had an IPv6 and an IPv4 address, and packets to the first vanished. `curl` got through, and a transfer ended with status 5.

**Cause.** Tokio tries a name's addresses one after another, and waits for each as long as the kernel does. Our own timeout came first, and each new try began at the same address.
The client, the peer port and the workers all dialled that way.

| option | |
|---|---|
| Divide the timeout among the addresses | Costs 4 s for each connection, which is longer than a first survey waits for a member |
| Remember the address that worked | Needs state, and every command is a new process |
| **Start the next address after 250 ms, and keep the first that answers** | Chosen. `protocol/tcp.rs` serves all three |

**Test.** `a_silent_address_hides_no_other_and_a_slow_one_is_not_given_up`.
