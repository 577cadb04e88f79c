# Revoking a hot key just after it had delivered a valid proof cost the bond

**How it showed.** Found by reading, and then shown by the test, with no fault at all. The key is revoked while the coordinators check its proof.

**Cause.** The market judged a signature only when the request reached the log. So the coordinators [did not name](revoked-delivery-keeps-its-bond.md) such a delivery.

**Fix.** A coordinator takes a delivery in only while its key may work, so a majority's names show that it came before they applied the
revocation. They now name it at the expiry like any other, and send it again at once. The market takes it on those names if it is valid.
A forgery is still refused, and its lease loses only the bond. A [parked give-back](parked-give-back.md) is still void.

**Cost.** A rule of the market changes, and no format. The call is refused as `not_authorized`, though the proof counts later. That is
after the expiry, so a rival has often won the reward. A valid proof also counts if it reaches a majority in the moment between the
revocation's commit and their applying it. One that a minority had can be [in doubt](withheld-proof-in-doubt.md), like any other.

**Test.** `a_proof_is_not_slashed_if_its_hot_key_is_revoked_while_it_is_being_checked`,
`a_valid_proof_that_a_majority_had_is_paid_promptly_though_its_hot_key_is_then_revoked`,
`a_forgery_whose_hot_key_is_then_revoked_costs_just_the_bond`, `a_revoked_key_s_proof_that_no_majority_had_saves_no_bond`,
`a_former_key_s_delivery_is_taken_only_if_a_majority_received_it_and_it_is_valid`
