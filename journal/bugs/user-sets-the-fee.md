# A rollup's user could set the operator's fee

**How it showed.** A batch whose first transaction came from a user, and looked like a declaration of an hour's work for
each leaf, cost 400 times the usual fee.

**Cause.** The stand-in reads a declaration from the batch's first transaction, and nothing recorded who had put it there.

**Fix.** `Transactions` remembers whether `with_leaf_work` made its first transaction. If it did not, and that one reads as a
declaration, `sealed_for` puts an empty transaction before it. Submitting, quoting and checking all go through that.
It does so even after empty ones: the first version did not, and so two lists made one batch.
Refusing such a batch was the other choice, but then a user could stop a rollup.

**Cost.** Such a batch has four more bytes. A declaration that is read from a file no longer counts: give `--work-per-leaf`.
A client that does not use the SDK must follow [the same rule](../../docs/api/stand-in.md#uneven-leaves).

**Test.** `a_user_s_transaction_that_looks_like_a_declaration_does_not_set_the_fee`, and
`the_sdk_quotes_submits_and_checks_a_user_s_declaration_as_any_other_transaction`.
