//! How a node that has been removed finds out.
//!
//! Its own log cannot tell it. It may have been down throughout, and it must answer the others' boot
//! gates until consensus has dropped it, which is an entry that it is never sent. So it asks, and
//! believes a majority of the present members: no one coordinator can talk another into stopping.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Member, Membership, Quorum};
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{GLANCE, Steward};
use crate::peers::{Topic, node_id};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// A client that knows no other coordinator needs a moment to ask this one for its successors.
const FAREWELL: Duration = Duration::from_secs(3);

/// What one coordinator says to another that asks where it stands.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    membership: Membership,
    /// The asker has been removed, and consensus waits for it no longer.
    is_dismissed: bool,
}

impl Steward {
    pub(crate) fn answer_standing(&self, asker: Address) -> Bytes {
        let (membership, status) = (self.replica.membership(), self.log.status().borrow().clone());
        let is_dismissed =
            membership.is_retired(asker) && status.is_settled && !status.includes(node_id(asker));
        codec::encode(&Standing { membership, is_dismissed })
    }

    pub(super) async fn ask_standing(&self, member: &Member) -> Option<Standing> {
        self.peers.introduce(member);
        self.ask_standing_of(member.address).await
    }

    async fn ask_standing_of(&self, peer: Address) -> Option<Standing> {
        self.peers.ask(peer, self.peers.message(Topic::Standing, &()), ASKING_INTERVAL).await
    }

    /// Waits until this node has been removed, and may stop.
    pub(crate) async fn removed(&self) {
        loop {
            sleep(GLANCE).await;
            if self.replica.market().membership().is_retired(self.replica.own) {
                self.log.leave().await;
            }
            if !self.replica.is_in_service() {
                if self.is_dismissed().await {
                    return sleep(FAREWELL).await;
                }
                sleep(ASKING_INTERVAL).await;
            }
        }
    }

    async fn is_dismissed(&self) -> bool {
        let heard =
            join_all(self.peers.acquaintances().into_iter().map(|it| self.ask_standing_of(it)));
        let heard = heard.await.into_iter().flatten().map(|standing| standing.membership);
        let removals = heard.chain([self.replica.membership()]).filter(|membership| {
            membership.is_retired(self.replica.own)
                && self.genesis.check_membership(membership).is_ok()
        });
        // One of them may be a change that was agreed and then given up, so each gets a hearing.
        let eras: BTreeMap<_, _> =
            removals.map(|it| (it.present().serial, it.present().clone())).collect();
        for era in eras.values().rev() {
            let asks = era.members.iter().map(async |member| {
                let standing = self.ask_standing(member).await?;
                standing.is_dismissed.then_some(member.address)
            });
            let witnesses = join_all(asks).await;
            if Quorum::of([era.addresses()]).is_met(|member| witnesses.contains(&Some(member))) {
                return true;
            }
        }
        false
    }
}
