# A token that bars the dead address made a working relay say that it fails

**Fixed.** Found by an independent model, testing the bridge.

**How it showed.** Every sheet was posted, but each idle step failed. So `CoppiceRelayStuck` paged, and `coppice_relay_ether` was gone.

**The cause.** The claim of burnt tokens, which is a chore, failed the whole step.

**The fix.** A chore that fails is logged once, and tried again at the next finalized block.

**What it cost.** No metric shows that burnt tokens stay under the cap.

Test: `a_token_that_bars_the_dead_address_fails_no_step_of_the_relay`.
