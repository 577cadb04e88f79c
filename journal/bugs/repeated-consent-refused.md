# The repeat of a consent that had applied was refused

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A consent applied, and the others then agreed to something else. The same bytes now got `stale_consent`, which says that they never applied.

**Cause.** A consent was known only by its pledge, which a later consent, an agreement or a day removes.

**Fix.** The market remembers the digests of each coordinator's last 256 consents, of both kinds (`market/commands/consents.rs`). A repeat gets `applied`, and pledges nothing again.

**Cost.** Up to 8 KiB for each coordinator. Consents from before the upgrade are known only by their pledges.

**Tests.** Four assertions in the market's `amendments.rs` and `membership.rs` demanded that refusal, to show that a replay does nothing. They now demand the first answer, and an unchanged market.
