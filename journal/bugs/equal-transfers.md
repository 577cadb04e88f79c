# Equal transfers all print "Paid", and only some are paid

**How it showed.** Of 24 equal transfers from one wallet, eight at a time, all exited with 0 and 11 were paid. No fault
was needed.

**Cause.** Two processes read the same nonce and signed the same bytes. The market took the second for a repeat of the
first.

**Fix.** An order has a random `id`, and the market compares it. The loser of a nonce gets `nonce_conflict`, and takes
the next. An order with no id is compared without it, so `--nonce` alone still repeats. The id does not come from the
client's `seed`, which two processes may share. `stake unbond` and `stake withdraw` work their amount out anew when they
are repeated: `order_altered` tells them that the order with this id has applied.

**Cost.** A new optional field, `Order.id`, and a new refusal. History keeps the id, so the layout and the rules'
version change.

**Test.** `a_twin_from_another_process_comes_first`, `a_nonce_alone_repeats_an_order_that_had_an_id`.
