//! Carrying out a rollback, which starts a [`Generation`].
//!
//! The node takes no notice of the lost changes. It also consents to a change that keeps the members
//! as they are, and takes the generation's serial. Once that change is in the anchors, the lost
//! ones are simply old, and clients see the rollback in the chain of eras.
//!
//! A member that was down, or is restored from an earlier generation, or is new, cannot pass the
//! fence. So it is silent, and each member shows the generation to those that are. Such a node stops,
//! and starts again in that generation.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_consensus::Gate;
use coppice_market::{Consent, Membership, Proposal};
use coppice_proof::Address;
use coppice_protocol::{Generation, Rollback};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Reconfigurer;
use super::anchor::ASKING_INTERVAL;
use super::introduction::TIMEOUT;
use crate::peers::Topic;

impl Reconfigurer {
    /// Whether `chain` is of the history that a rollback has given up.
    pub(super) fn is_lost(&self, chain: &Membership) -> bool {
        self.anchor.rollback().is_some_and(|it| it.voids_chain(chain, &self.anchor.saved()))
    }

    /// From the opening of its gate, this node has promises to keep. If an earlier release must run
    /// first, that release's gate is the one that counts.
    pub(super) async fn note_entry(self: Arc<Self>) {
        self.replica.switch.until_taken_over().await;
        _ = self.log.status().wait_for(|it| it.gate == Gate::Open).await.is_ok();
        while let Err(error) = self.anchor.note_entry().await {
            tracing::error!(%error, "cannot note that the rollback has begun; trying again");
            sleep(ASKING_INTERVAL).await;
        }
    }

    pub(super) async fn announce(self: Arc<Self>, generation: Generation) {
        let mut readings = BTreeMap::new();
        loop {
            let (known, anchor) = (self.replica.membership(), self.peers.trusted());
            let members = known.enrolled().chain(anchor.voters()).map(|it| it.address).collect();
            let show = |it| timeout(TIMEOUT, self.peers.show(it, Topic::Generation, &generation));
            join_all(self.silent_among(members, &mut readings).into_iter().map(show)).await;
            sleep(ASKING_INTERVAL).await;
        }
    }

    /// Takes a generation from `sender`, who may be anybody.
    pub(super) fn hear_generation(&self, sender: Address, shown: Generation) {
        let own = self.anchor.generation().map_or(0, |it| it.serial());
        if shown.serial() > own
            && !self.next_generation.initialized()
            && shown.binds(self.replica.own, &self.anchor.saved(), sender)
            && shown.check(&self.genesis).is_ok()
            && shown.is_agreed()
        {
            self.replica.withdraw();
            _ = self.next_generation.set(shown);
        }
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
