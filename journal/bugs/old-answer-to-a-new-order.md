# The SDK said `Ok` for an order that it never made

**Found by** an independent model, testing the clients.

**How it showed.** The withdrawal of an offer applied, and its answer was lost. The same `Signer` offered the rollup again, and withdrew again. That gave `Ok`,
the offer stood, and the other account took the rollup. Changes of terms went the same way.

**Cause.** An equal instruction repeats an order in doubt, and gets its first answer. The list of what ends a doubt knew only hot keys, and ended in `_ => false`.

**Fix.** `superseding.rs` has exhaustive matches. To extend the list was not enough, since another terminal can undo the order, and this signer never sees that.
So a *setting*, which is safe to give twice, is repeated only while the account's nonce shows no later order. Money is still repeated until the same signer moves it back:
to pay twice is the worse mistake.

Two more turned up in the same lines. A doubt was dropped before the undoing order was signed, so an order that was refused at its look could have a stake paid twice.
And `set_terms` returned at once if the terms were in force, though its own earlier change was still on its way.

That last fix looked only at the signer's own doubts. An independent model, testing it, stalled one `set-terms`, set the terms back with a second, and then let the first through.
So terms that are in force are now always ordered. The market takes the nonce and the fee, and changes nothing, also once the first batch is accepted.

The same tester found two faults of the fix itself. Any withdrawal ended the doubt of an unbonding, and the reverse, so their repeats applied twice: only an order that moves the whole amount back does so now.
And the repeat of an offer that had been accepted meanwhile was refused. It also reported `Ok` for a repeated faucet order whose money had been spent. That order did apply, so this stays.

**Cost.** A repeat reads the nonce, which is one round trip. A setting that is given anew pays a second order fee.

**Test.** `a_setting_whose_answer_was_lost_is_made_again_after_any_terminal_has_undone_it`, and the six after it in `doubts.rs`.
