//! A client's URLs are a fence around the chains of eras that it believes.
//!
//! Machines that were once all the members can serve again after a restore, whatever program they run.
//! But they do not know who has joined since, and the user does. So no chain counts in which half or
//! more of the addresses in the URLs were never members. Former members count, so an old list goes on working.

use std::collections::BTreeSet;

use coppice_market::Membership;
use coppice_proof::{Address, Digest};
use coppice_protocol::{ApiError, RpcUrl, Security};

use crate::eras::proposals;

/// The addresses in the user's URLs. With none, it admits every chain.
#[derive(Clone, Default)]
pub(crate) struct Fence {
    addresses: BTreeSet<Address>,
    /// The last era of each chain that was admitted. There is one for each change of members at most.
    admitted: BTreeSet<Digest>,
}

impl Fence {
    pub(crate) fn of(urls: &[RpcUrl]) -> Self {
        let addresses = urls.iter().filter_map(|url| match url.security {
            Security::Holder(address) => Some(address),
            Security::Authority | Security::Cleartext => None,
        });
        Self { addresses: addresses.collect(), admitted: BTreeSet::new() }
    }

    /// A change that is only agreed does not count, since the old members serve alone until it is complete.
    pub(crate) fn check(&self, chain: &Membership) -> Result<(), ApiError> {
        let was_member = |address| proposals(chain).iter().any(|era| era.includes(address));
        let strangers = self.addresses.iter().filter(|address| !was_member(**address));
        let strangers = Vec::from_iter(strangers.map(Address::to_string));
        if strangers.is_empty() || 2 * strangers.len() < self.addresses.len() {
            return Ok(());
        }
        Err(ApiError::unavailable(format!(
            "the coordinators that answer have never had these members of your URLs: {}. So they are \
             behind or were restored from a backup, or your URLs name others than members",
            strangers.join(", ")
        )))
    }

    /// The same, and it remembers that the chain's present era is inside.
    pub(crate) fn admit(&mut self, chain: &Membership) -> Result<(), ApiError> {
        self.check(chain).map(|()| _ = self.admitted.insert(chain.present().digest()))
    }

    pub(crate) fn is_open(&self) -> bool {
        self.addresses.is_empty()
    }

    /// Whether a chain that ends with this `era` is known to be inside.
    pub(crate) fn has_admitted(&self, era: Digest) -> bool {
        self.is_open() || self.admitted.contains(&era)
    }
}
