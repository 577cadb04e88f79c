//! Carrying out a [`Rollback`] that this node's operator has installed.
//!
//! The node takes no notice of the lost changes. It also consents to a change that keeps the members
//! as they are, and takes the rollback's next serial. Once that change is in the anchors, the lost
//! ones are simply old, also to a later newcomer that never had the rollback.

use std::sync::Arc;

use coppice_market::{Consent, Membership, Proposal};
use coppice_protocol::Rollback;
use tokio::time::sleep;

use super::Reconfigurer;
use super::anchor::ASKING_INTERVAL;

impl Reconfigurer {
    /// Whether `chain` is of the history that a rollback has given up.
    pub(super) fn is_lost(&self, chain: &Membership) -> bool {
        self.anchor.rollback().is_some_and(|it| it.voids_chain(chain, &self.anchor.saved()))
    }

    pub(super) async fn skip_lost_serials(self: Arc<Self>, rollback: Rollback) {
        let serial = rollback.next_serial();
        loop {
            self.replica.until_in_service_is(true).await;
            let consent = {
                let market = self.replica.market();
                let known = market.membership();
                if known.latest().serial >= serial {
                    return;
                }
                let proposal =
                    Proposal { serial, ..known.propose(known.present().members.clone()) };
                Consent { proposal, signed_at: market.now(), lease_time: market.lease_time() }
            };
            let _ = self.log.commit(&self.identity.consent(consent)).await;
            sleep(ASKING_INTERVAL).await;
        }
    }
}
