//! Who may speak to this node as a coordinator.
//!
//! That is the membership in its own log, or its first contacts while it has none. A node that is behind
//! may not know the member who now leads, and only that leader can bring it up to date. So while it
//! hears no leader it asks the members that it does know for their rosters, and admits whom they
//! name until its own is current again. Those whom it knows to have been removed are neither asked
//! nor admitted, since a stolen key is a common reason for a removal.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::{Members, NodeId};
use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{Topic, node_id};
use crate::Node;
use crate::machine::Lane;

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// The most that one peer can add to a roster.
const MAX_MEMBERS: usize = 64;

/// A member's contact, as consensus carries it: `address@host:port`. It holds the address because a
/// node must know a member's certificate before its market has heard of that member.
pub(crate) fn contact(address: Address, place: &str) -> String {
    format!("{address}@{place}")
}

/// The inverse of [`contact`].
pub(super) fn read_contact(contact: &str) -> Option<(Address, &str)> {
    let (address, place) = contact.split_once('@')?;
    Some((address.parse().ok()?, place))
}

#[derive(Default)]
pub(super) struct Roster {
    pub(super) own: Members,
    hearsay: Members,
    /// Both of the above. It is read for every message.
    admitted: Vec<(NodeId, Address)>,
    /// Those on their way in and those who have left, who may only ask where they stand.
    pub(super) bystanders: BTreeSet<Address>,
}

impl Roster {
    pub(super) fn new(founders: Members) -> Roster {
        let mut roster = Roster::default();
        roster.update(founders, Members::new());
        roster
    }

    pub(super) fn admitted(&self) -> impl Iterator<Item = (NodeId, Address)> {
        self.admitted.iter().copied()
    }

    pub(super) fn note(&mut self, membership: &Membership) {
        let named = membership.agreements().flat_map(|agreed| agreed.proposal.addresses());
        self.bystanders = named.filter(|it| !membership.present().includes(*it)).collect();
    }

    /// Hearsay may add a member, but never take the number or the address of one that is known.
    fn update(&mut self, own: Members, hearsay: Members) {
        self.admitted.clear();
        for (id, contact) in own.iter().chain(&hearsay) {
            if let Some((address, _)) = read_contact(contact)
                && self.admitted().all(|known| known.0 != *id && known.1 != address)
            {
                self.admitted.push((*id, address));
            }
        }
        (self.own, self.hearsay) = (own, hearsay);
    }
}

impl Node {
    /// Keeps the roster in step with the log.
    pub(crate) async fn follow_membership(self: Arc<Self>) {
        let mut status = self.log.status();
        loop {
            let latest = status.borrow_and_update().clone();
            let members: Members = latest.voters.into_iter().chain(latest.learners).collect();
            if !members.is_empty() {
                members.values().for_each(|contact| _ = self.peers.locate(contact));
                let mut roster = self.peers.roster.write();
                let hearsay = std::mem::take(&mut roster.hearsay);
                roster.update(members, hearsay);
            }
            if status.changed().await.is_err() {
                return;
            }
        }
    }

    /// Borrows the others' rosters for as long as this node is out of service.
    pub(crate) async fn ask_for_rosters(self: Arc<Self>) {
        loop {
            self.until_in_service_is(false).await;
            let ask = async {
                loop {
                    sleep(ASKING_INTERVAL).await;
                    self.believe(self.gather_rosters().await);
                }
            };
            tokio::select! {
                biased;
                () = self.until_in_service_is(true) => self.believe(Members::new()),
                () = ask => {}
            }
        }
    }

    fn believe(&self, hearsay: Members) {
        let mut roster = self.peers.roster.write();
        let own = std::mem::take(&mut roster.own);
        roster.update(own, hearsay);
    }

    async fn gather_rosters(&self) -> Members {
        let question = self.peers.message(Topic::Roster, &());
        let ask = async |peer| {
            let call = self.peers.call(peer, Lane::Control, question.clone());
            let answer = timeout(ASKING_INTERVAL, call).await.ok()?.ok()?;
            codec::decode::<Members>(&answer).filter(|members| members.len() <= MAX_MEMBERS)
        };
        let is_sound = |(id, contact): &(NodeId, String)| {
            read_contact(contact).is_some_and(|(it, _)| node_id(it) == *id && !self.is_removed(it))
        };
        let peers = self.peers.acquaintances().into_iter().filter(|it| !self.is_removed(*it));
        join_all(peers.map(ask)).await.into_iter().flatten().flatten().filter(is_sound).collect()
    }

    /// Whether consensus has dropped `peer` for good. After a restart the market may not know of
    /// that yet, but every log begins with the founders.
    fn is_removed(&self, peer: Address) -> bool {
        let was_member = self.replica.membership.lock().is_retired(peer)
            || super::check_founder(&self.genesis, peer).is_ok();
        was_member && !self.peers.roster.read().own.contains_key(&node_id(peer))
    }

    pub(super) fn answer_roster(&self) -> Bytes {
        codec::encode(&self.peers.roster.read().own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(list: &[(u64, u8)]) -> Members {
        list.iter().map(|&(id, key)| (NodeId(id), contact([key; 20].into(), "host:1"))).collect()
    }

    fn admitted(roster: &Roster) -> Vec<(u64, u8)> {
        roster.admitted().map(|(id, address)| (id.0, address.as_bytes()[0])).collect()
    }

    #[test]
    fn hearsay_adds_a_newcomer_but_lets_nobody_pass_as_a_known_member() {
        let mut roster = Roster::default();
        roster.update(members(&[(0, 10), (1, 11)]), members(&[(1, 66), (2, 12), (3, 10)]));
        assert_eq!(admitted(&roster), [(0, 10), (1, 11), (2, 12)]);
    }

    #[test]
    fn a_founder_that_the_log_has_dropped_is_no_longer_admitted() {
        let mut roster = Roster::new(members(&[(0, 10), (1, 11)]));
        roster.update(members(&[(1, 11), (2, 12)]), Members::new());
        assert_eq!(admitted(&roster), [(1, 11), (2, 12)]);
    }
}
