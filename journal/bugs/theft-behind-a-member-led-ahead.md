# Thieves who lead the honest member ahead raise no alarm of a false sheet

**Found by** an independent model, testing the bridge's fixes.

**How it showed.** Two of three members pointed their stock nodes at a private fork, and settled two true sheets there. On the true chain they posted a sheet 1 that gave them everything. The watcher said only that no member vouches for it, and the honest node blamed its own Ethereum node. `CoppiceSheetNotVouched` would page, and neither of the other two alerts.

**Cause.** A member keeps only its settled and its pending sheet. `relay/watcher/testimony.rs` then takes it to be ahead, which counts as having seen the sheet, and `market/bridge/sheets.rs` calls any lower number behind, whatever its hash.

**Fix.** It is all in the watcher. A member that is one sheet ahead denies a sheet that is not that one's parent.
One that is further ahead counts as having seen the sheet only if the watcher's node may lag: its latest block is over ten minutes old, or it shows another sheet once the members have answered. Ethereum finalizes nothing faster.
Otherwise `CoppiceUnseenSheet` fires, unless somebody vouches. To keep every past hash would prove the theft at any distance, but needs a new stored type, and a list that grows for ever.

**Cost.** None.

**What is left.** Thieves who lead the member two sheets ahead, and keep their own nodes running and vouching, raise only `CoppiceSheetNotVouched`. So does a cut.

**Test.** `a_member_that_is_alone_raises_an_alarm_only_if_no_cut_and_no_false_node_explains_its_word`.
