//! Who may speak to this node as a coordinator.
//!
//! That is the membership in its own log, or its first contacts while it has none. A node that
//! is behind also believes hearsay, until its own roster is current again.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use coppice_consensus::{Members, NodeId, Status};
use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::codec;
use tokio::sync::watch;

use super::{Peers, node_id};

/// A member's contact, as consensus carries it: `address@host:port`. It holds the address because a
/// node must know a member's certificate before its market has heard of that member.
pub(crate) fn contact(address: Address, place: &str) -> String {
    format!("{address}@{place}")
}

/// The inverse of [`contact`].
pub(crate) fn read_contact(contact: &str) -> Option<(Address, &str)> {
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

impl Peers {
    /// Keeps the roster in step with the log.
    pub(crate) async fn follow_log(self: Arc<Self>, mut status: watch::Receiver<Status>) {
        loop {
            let latest = status.borrow_and_update().clone();
            let members: Members = latest.voters.into_iter().chain(latest.learners).collect();
            if !members.is_empty() {
                members.values().for_each(|contact| _ = self.locate(contact));
                let mut roster = self.roster.write();
                let hearsay = std::mem::take(&mut roster.hearsay);
                roster.update(members, hearsay);
            }
            if status.changed().await.is_err() {
                return;
            }
        }
    }

    pub(crate) fn is_in_own_roster(&self, peer: Address) -> bool {
        self.roster.read().own.contains_key(&node_id(peer))
    }

    /// Admits those whom `hearsay` names, in place of any earlier hearsay.
    pub(crate) fn believe(&self, hearsay: Members) {
        let mut roster = self.roster.write();
        let own = std::mem::take(&mut roster.own);
        roster.update(own, hearsay);
    }

    pub(crate) fn answer_roster(&self) -> Bytes {
        codec::encode(&self.roster.read().own)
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
