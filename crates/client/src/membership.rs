//! Reading and changing who the coordinators are.

use coppice_market::{Consent, Membership, Proposal};
use coppice_protocol::{ApiError, RpcUrl};
use tokio::time::{sleep, timeout};

use crate::timeouts::{MAX_MEMBERSHIP_INTERVAL, MIN_MEMBERSHIP_INTERVAL};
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

    /// Learns the present coordinators from any that answers, and forgets those who have left.
    pub async fn discover(&self) -> Result<(), Error> {
        let membership = self.local_membership().await?;
        let urls = |proposal: &Proposal| -> Vec<_> {
            // The market knows less of URLs than we do.
            let dialable =
                proposal.members.iter().filter(|it| it.rpc_url.parse::<RpcUrl>().is_ok());
            dialable.map(RpcUrl::of).collect()
        };
        let ever: Vec<_> =
            membership.eras.iter().flat_map(|it| urls(&it.agreement.proposal)).collect();
        self.transport.revise(membership.present().serial, &urls(membership.present()), &ever);
        Ok(())
    }

    /// Keeps this client and its clones on the present coordinators, wherever it started. It never
    /// ends: spawn it beside anything that runs for long.
    pub async fn follow_membership(self) {
        loop {
            let _ = self.discover().await;
            sleep(MIN_MEMBERSHIP_INTERVAL).await;
            let pause = self.transport.jitter(MAX_MEMBERSHIP_INTERVAL);
            let _ = timeout(pause, self.transport.trouble.notified()).await;
        }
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
        let market = self.client().market().await?;
        let consent = Consent { proposal, signed_at: market.time, lease_time: market.lease_time };
        self.client().send(&self.sign(consent).await?).await.map(drop)
    }
}
