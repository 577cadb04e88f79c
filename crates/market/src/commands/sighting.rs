//! A coordinator says what it has seen of the bridge's contract. This is the only way in which a bridged
//! network gets money. The other commands meet the bridge here too.

use coppice_proof::Digest;

use crate::{Bridge, Endorsement, Market, Pot, Reason, Receipt, Refusal, Sighting, Stage};

impl Market {
    /// The bridge, if the network was founded with one.
    pub fn bridge(&self) -> Option<&Bridge> {
        self.bridge.as_deref()
    }

    pub(crate) fn note_sighting(&mut self, sighting: Sighting) -> Result<Receipt, Refusal> {
        self.check_enrolled(sighting.coordinator)?;
        let bridge = self.bridge.as_mut().ok_or(Refusal::NoBridge)?;
        bridge.check_sighting(&sighting)?;
        bridge.note_sighting(sighting);
        self.recount_sightings();
        Ok(Receipt::Applied)
    }

    /// To be called after a change to the sightings or to the quorum.
    pub(crate) fn recount_sightings(&mut self) {
        let Some(bridge) = &mut self.bridge else { return };
        bridge.review_sightings(&self.membership);
        let quorum = self.membership.quorum();
        while let Some(bridge) = &mut self.bridge {
            let Some(inflow) = bridge.take_inflow(&quorum, self.ledger.amount(Pot::Mint)) else {
                return bridge.turn_sheet(&self.membership, self.ledger.supply().next_serial);
            };
            let (to, reason) = (Pot::Balance(inflow.account), Reason::Deposit(inflow.number));
            self.pay(Pot::Mint, to, inflow.amount, reason);
        }
    }

    /// Readings do this, since they never cease and no client waits for one.
    pub(crate) fn hash_some_holdings(&mut self) {
        if let Some(bridge) = self.bridge.as_mut().filter(|it| it.is_hashing()) {
            bridge.hash_some();
        }
    }

    /// Refuses whatever would spend money, once the contract no longer heeds the ledger.
    pub(crate) fn check_not_frozen(&self) -> Result<(), Refusal> {
        let is_frozen = self.bridge().is_some_and(Bridge::is_frozen);
        if is_frozen { Err(Refusal::BridgeFrozen) } else { Ok(()) }
    }

    /// No era begins without its endorsements, and so none before the contract knows its members.
    pub(crate) fn endorse(
        &mut self,
        proposal: Digest,
        word: Endorsement,
    ) -> Result<Receipt, Refusal> {
        let awaits_rotation = |bridge: &Bridge| bridge.awaits_rotation(&self.membership);
        if word.stage == Stage::Joint && self.bridge().is_some_and(awaits_rotation) {
            return Err(Refusal::ChangeUnderWay);
        }
        self.membership.endorse(proposal, word)
    }
}
