//! How a member that missed an addition finds the newcomers.
//!
//! It takes no call from a key that it does not know, and all those that it knows may be down. So a
//! newcomer *introduces* itself to each member whose anchor may lack it. It sends its own, which
//! proves that it has a vote, and says where it is. The member then asks it like any other.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_market::Member;
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Steward;

const INTERVAL: Duration = Duration::from_millis(500);
/// For a new connection, and the message.
const PATIENCE: Duration = Duration::from_secs(3);

impl Steward {
    pub(super) async fn introduce_self(self: Arc<Self>) {
        loop {
            sleep(INTERVAL).await;
            let (own, anchor) = (self.replica.own, self.peers.trusted());
            let is_founder = anchor.membership().eras[0].agreement.proposal.includes(own);
            if is_founder || !anchor.has_vote(own) {
                continue;
            }
            // Whoever has saved the present era's anchor knows all its members.
            let known = self.replica.membership();
            let knows_us = |member: &Member| {
                self.replica.is_in_service()
                    && anchor.present().includes(own)
                    && known.anchor_of(member.address) >= anchor.present().serial
            };
            let members = anchor.voters().filter(|it| it.address != own && !knows_us(it));
            let calls = members.map(async |member| {
                let standing = self.ask_standing_of(member.address).await;
                if standing.is_none_or(|it| !it.anchored.is_enrolled(own)) {
                    let _ = timeout(PATIENCE, self.peers.show(member.address, &anchor)).await;
                }
            });
            join_all(calls).await;
        }
    }

    /// The members that a node knows have the first word, and the last if enough of them answer.
    /// A stranger's proof may be of a branch that removed keys have signed, or that a restore has lost.
    pub(crate) fn takes_introductions(&self) -> bool {
        self.is_stranded.load(Ordering::Relaxed)
    }

    /// `sender` may be anybody.
    pub(crate) fn hear_introduction(&self, sender: Address, message: &[u8]) {
        if self.takes_introductions()
            && let Some(shown) = codec::decode(message)
        {
            self.peers.learn(sender, &shown);
        }
    }
}
