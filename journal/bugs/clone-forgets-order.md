# An order applies twice if a clone of the signer goes between

**How it showed.** An order's answer was lost. Another task gave an order through a clone, and then the first was
repeated. Both copies applied.

**Cause.** A signer and its clones remembered one order in doubt, and the next replaced it.

**Fix.** They keep every request that is in doubt until it has a final answer, up to 1,024. The exception is a hot key
that a later order has replaced: to name it again is a new order.

**Cost.** None.

**Test.** `an_order_whose_answer_is_lost_applies_once_though_a_clone_gives_another_meanwhile`.
