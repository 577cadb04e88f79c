# A batch was "refused", and then admitted and paid for

**Found by** an independent model, testing the clients' leads.

**How it showed.** A batch's upload was 20 s behind. The rollup changed hands, and `batch submit` exited with 3, `not_your_rollup`. The rollup was handed back,
the first copy arrived, and the operator paid for it.

**Cause.** The list of refusals that last dated from when owners, terms and rules were fixed.

**Fix.** The list is an exhaustive match. `not_your_rollup`, `too_large`, `out_of_range`, `unknown_system` and `system_retired` can pass, so a signed request
that gets one stays in doubt until it has expired. The market now checks the expiry before the operator. Otherwise a former operator's doubt would never end.

`unprovable` can pass too, through a change of terms. But it always comes after the signature, so every bad batch would have ended with "may yet apply".

| option | against |
|---|---|
| Wait for the expiry before saying so | A minute or more for each bad batch |
| Name the profile in the submission | One more read before each batch, and a new field in a struct that programs build |
| Make the refused copy void in the log, as for abandons | A free entry for each bad batch, and a bounded memory of them |
| Compare the time of the signature with that of the change | The client knows the clock only to 10 s |
| **Sign the nonce that the look saw** | A field in the request, and one in the rollup |

Only the last was built. The look's answer has the nonce already, and a change of terms or of hands uses one. A batch that was signed before such an order is `expired`,
and the SDK signs it again. Earlier releases ignore the field.

**Cost.** A batch that races a change of its terms is signed and sent again. With `--sequence`, the five refusals give status 5, as `backlog_full` does.
A client of 0.2.0 signs no nonce, and keeps the fault.

**Test.** `a_signed_batch_of_a_former_operator_is_refused_only_once_it_has_expired`, `a_batch_that_was_signed_under_other_terms_has_expired` and
`an_unprovable_batch_stays_refused_after_a_change_of_terms`.
