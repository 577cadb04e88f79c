# A repeat with `--nonce` called an order refused that had applied

**Found by** an independent model, testing the clients.

**How it showed.** `stake unbond --nonce 2` applied. The same command again exited with 3, and advised the next nonce. So did
`stake withdraw`, and by reading `stake deposit` and `wallet cash-out`.

**Cause.** With no amount given, the repeat worked out another. With no id, that was a different order under a used nonce.

**Fix.** Such an order's id is a hash of its nonce, its command and any recipient. So the network answers `order_altered`, which
the command knows to mean that it has applied. If another id holds the nonce, an equal order still counts as a repeat.

**Cost.** One more look before a true `nonce_conflict`.

**Test.** `an_order_under_a_nonce_applies_once_whatever_amount_a_repeat_works_out`.
