//! Reading and changing who the coordinators are.

use coppice_market::{Consent, Membership, Proposal};
use coppice_protocol::ApiError;

use crate::{Client, Error, Signer, transport::call};

impl Client {
    /// The coordinators, past, present and proposed, checked against the genesis file.
    pub async fn membership(&self) -> Result<Membership, Error> {
        self.ask_membership(false).await
    }

    /// The same as one coordinator sees it. That may be out of date, but needs no majority.
    pub async fn local_membership(&self) -> Result<Membership, Error> {
        self.ask_membership(true).await
    }

    async fn ask_membership(&self, local: bool) -> Result<Membership, Error> {
        let genesis = self.genesis().await?;
        let membership = call!(self, get_membership, local).await?;
        genesis.check_membership(&membership).map_err(|flaw| {
            self.move_on();
            ApiError::unavailable(flaw)
        })?;
        Ok(membership)
    }
}

impl Signer {
    /// Consents, as a coordinator, to a proposal from [`Membership::propose`]. The change begins
    /// when a majority has consented to the same one.
    pub async fn consent(&self, proposal: Proposal) -> Result<(), Error> {
        let signed_at = self.client().market().await?.time;
        self.client().send(&self.sign(Consent { proposal, signed_at }).await?).await.map(drop)
    }
}
