# A prover's welcome, and the receipt for a repeat, could come from damaged memory

**How it showed.** A test flipped a bit in a node's market, and a prover that connected at once was told a wrong rule. A repeated submission got a wrong fee in the same way.

**Cause.** Both answers are read from the state, but [waited only for the latest checkpoint](diverged-replica-serves.md), which was older than the damage.

| what waits for the next checkpoint | |
|---|---|
| Every notice and every read of inputs | By calculation up to 0.1 s at 1 MB of state and 0.35 s at 10 MB, twice for each level of a tree |
| **The welcome, and a repeat's receipt** | One wait for each connection and each repeat |

The first option gains nothing. Later notices are events, which the digest of their entry covers. A prover checks inputs by the digest in its offer, which is such an event.

**Cost.** The SDK confirms an order or an abandon by repeating it to a majority, so that step now waits as a read does.

**Test.** `a_prover_hears_nothing_from_a_market_that_has_just_been_damaged`, `a_repeat_gets_no_receipt_from_a_market_that_has_just_been_damaged`.
