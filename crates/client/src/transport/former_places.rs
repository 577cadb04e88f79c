//! Where the members that have moved used to be.
//!
//! The consent to a move may come long before the mover is restarted, so a connection to its new
//! place falls back on its old ones. The member proves its key there, so a wrong place is harmless.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::{RpcUrl, Security};
use parking_lot::Mutex;

/// For each member. It allows for a few mistyped cards in a row.
const MOST_PLACES: usize = 4;

/// Each member's places, the latest first. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct FormerPlaces(Arc<Mutex<BTreeMap<Address, Vec<String>>>>);

impl FormerPlaces {
    /// Takes in the moves of `chain`.
    pub(super) fn note(&self, chain: &Membership) {
        let (present, mut known) = (chain.present(), self.0.lock());
        let cards = chain.eras.iter().flat_map(|era| &era.agreement.proposal.members);
        for card in cards.filter(|it| present.includes(it.address) && !present.members.contains(it))
        {
            if let Ok(RpcUrl { place, .. }) = card.rpc_url.parse() {
                let places = known.entry(card.address).or_default();
                places.retain(|it| *it != place);
                places.insert(0, place);
                places.truncate(MOST_PLACES);
            }
        }
    }

    /// The other places at which the key that `url` names may answer.
    pub(super) fn of(&self, url: &RpcUrl) -> Vec<String> {
        let Security::Holder(member) = url.security else { return Vec::new() };
        let mut places = self.0.lock().get(&member).cloned().unwrap_or_default();
        places.retain(|it| *it != url.place);
        places
    }
}
