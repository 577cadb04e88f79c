//! Reading and changing who the coordinators are.

use std::time::Duration;

use coppice_market::{Consent, Membership, Proposal};
use coppice_protocol::{ApiError, RpcUrl};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Signer, transport::call};

/// The longest and the shortest that a client goes between two looks at the membership.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// The coordinators, past, present and proposed, checked against the genesis file.
    pub async fn membership(&self) -> Result<Membership, Error> {
        self.ask_membership(false).await
    }

    /// The same as one coordinator sees it. That may be out of date, but needs no majority.
    pub async fn local_membership(&self) -> Result<Membership, Error> {
        self.ask_membership(true).await
    }

    /// Keeps this client and its clones on the present coordinators, wherever it started. It never
    /// ends: spawn it beside anything that runs for long.
    pub async fn follow_membership(self) {
        let mut eras_seen = 0;
        loop {
            if let Ok(membership) = self.local_membership().await
                && membership.eras.len() > eras_seen
            {
                eras_seen = membership.eras.len();
                let urls = |proposal: &Proposal| -> Vec<_> {
                    proposal.members.iter().map(RpcUrl::of).collect()
                };
                let ever = membership.eras.iter().flat_map(|era| urls(&era.agreement.proposal));
                self.transport.revise(&urls(membership.present()), &ever.collect::<Vec<_>>());
            }
            sleep(SHORTEST_PAUSE).await;
            let pause = self.transport.jitter(LONGEST_PAUSE);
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
        let signed_at = self.client().market().await?.time;
        self.client().send(&self.sign(Consent { proposal, signed_at }).await?).await.map(drop)
    }
}
