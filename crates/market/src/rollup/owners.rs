//! A rollup changes its operator in two steps: the present one offers it, and the next one accepts.
//!
//! So a mistyped address loses no rollup, and nobody is given one unasked. Open batches go on, and
//! what is left of each one's escrow goes back to the account that paid it.

use coppice_pages::PagedSet;
use coppice_proof::{Address, RollupName};
use serde::{Deserialize, Serialize};

use super::{Rollup, Rollups};
use crate::Refusal;

/// A rollup's operators, other than the present one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Succession {
    pub offered_to: Option<Address>,
    /// They may repeat their requests, and upload what those have named. Each has burnt an order's fee
    /// for its offer, as much as a new account does.
    former: PagedSet<Address>,
    /// The operator's next nonce after it last accepted the rollup, or changed its terms.
    terms_nonce: u64,
}

impl Rollup {
    pub(crate) fn check_operator(&self, account: Address) -> Result<(), Refusal> {
        let name = self.registration.name;
        if self.operator == account { Ok(()) } else { Err(Refusal::NotYourRollup(name)) }
    }

    /// Refuses a batch that its operator signed under earlier terms, when it had this `seen_nonce`.
    pub(crate) fn check_terms_seen(&self, seen_nonce: Option<u64>) -> Result<(), Refusal> {
        let is_outdated = seen_nonce.is_some_and(|seen| seen < self.succession.terms_nonce);
        if is_outdated { Err(Refusal::Expired) } else { Ok(()) }
    }

    pub(crate) fn was_operated_by(&self, account: Address) -> bool {
        self.succession.former.contains(&account)
    }

    pub(crate) fn check_offered_to(&self, account: Address) -> Result<(), Refusal> {
        let is_offered = self.succession.offered_to == Some(account);
        if is_offered { Ok(()) } else { Err(Refusal::NotOffered(self.registration.name)) }
    }
}

impl Rollups {
    pub(crate) fn offer(&mut self, name: RollupName, to: Option<Address>) {
        self.get_mut(name).succession.offered_to = to;
    }

    /// Makes the batches expire that were signed before the operator came to its `next_nonce`.
    pub(crate) fn outdate_signatures(&mut self, name: RollupName, next_nonce: u64) {
        self.get_mut(name).succession.terms_nonce = next_nonce;
    }

    pub(crate) fn hand_over(&mut self, name: RollupName, to: Address) {
        let Rollup { operator, succession, .. } = self.get_mut(name);
        succession.offered_to = None;
        succession.former.insert(std::mem::replace(operator, to));
    }
}
