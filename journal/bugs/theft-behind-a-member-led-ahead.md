# Thieves who lead the honest member ahead raise no alarm of a false sheet

**Found by** an independent model, testing the bridge's fixes. **It is open.**

**How it showed.** Two of three members pointed their stock nodes at a private fork, and settled two true sheets there. On the true chain they posted a sheet 1 that gave them everything. The watcher said only that no member vouches for it, and the honest node blamed its own Ethereum node. `CoppiceSheetNotVouched` would page, and neither of the other two alerts.

**Cause,** from reading. A member keeps only its settled and its pending sheet. `relay/watcher/testimony.rs` then takes it to be ahead, which counts as having seen the sheet, and `market/bridge/sheets.rs` calls any lower number behind, whatever its hash.

**A fix to try.** Keep the short hashes of past sheets, at 27 bytes an hour, and compare a posted sheet under any number.

**Test.** The case `theft_behind_a_member_led_ahead`, of the group `open`.
