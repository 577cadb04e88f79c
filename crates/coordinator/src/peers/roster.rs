//! Who may speak to this node as a coordinator.
//!
//! That is the members of its trust anchor, those in its own log, and the newcomers of whom it has
//! heard while it is behind. A key that the anchor shows as removed is never among them, whatever
//! an old log says.
//!
//! Fewer may lead it, or stand for election: a newcomer that is still learning has no say.

use std::collections::BTreeSet;
use std::sync::Arc;

use coppice_consensus::{Eras, Members, NodeId, Status};
use coppice_market::{Member, Membership, Proposal};
use coppice_proof::Address;
use coppice_protocol::Anchor;
use tokio::sync::watch;

use super::{Confirmation, Peers, contacts, node_id};

/// Far more than the members of two eras. It bounds what a voter that lies can add.
pub(super) const MOST_REPORTED: usize = 256;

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
    anchored: Members,
    /// The members to come, once the anchor shows them promoted.
    incoming: Members,
    /// The members of that anchor's earlier eras.
    earlier: Vec<BTreeSet<NodeId>>,
    logged: Members,
    expected: Members,
    /// Those in another voter's log, while this node has no leader.
    reported: Members,
    /// Those of a change that is proved to come after the saved anchor.
    successors: Members,
    /// All of the above, but for those removed. It is read for every message.
    admitted: Vec<(NodeId, Address)>,
    pub(super) removed: BTreeSet<Address>,
    /// Those whom the market has named, and who are not members at present.
    bystanders: BTreeSet<Address>,
    /// The members in the market, and the newcomers that it has promoted.
    counted: BTreeSet<Address>,
    /// The same in the markets of the others, while this node is behind.
    counted_elsewhere: BTreeSet<Address>,
}

impl Roster {
    pub(super) fn admitted(&self) -> impl Iterator<Item = (NodeId, Address)> {
        self.admitted.iter().copied()
    }

    pub(super) fn eras(&self) -> Eras {
        let removed = self.removed.iter().copied().map(node_id).collect();
        let mut eras =
            Eras { present: self.anchored.clone(), earlier: self.earlier.clone(), removed };
        // This node may have forgotten promises to whoever was promoted, so the boot gate must hear them.
        for later in [&self.incoming, &self.successors].into_iter().filter(|it| !it.is_empty()) {
            let outdated = std::mem::replace(&mut eras.present, later.clone());
            eras.earlier.push(outdated.into_keys().collect());
        }
        eras
    }

    /// Those on their way in and those who have left may only ask where they stand.
    pub(super) fn is_bystander(&self, address: Address) -> bool {
        self.bystanders.contains(&address) || self.removed.contains(&address)
    }

    /// Whether this node's market, or a checked chain of signatures, has given a member its vote.
    pub(super) fn is_voter(&self, id: NodeId) -> bool {
        let counts = |it| self.counted.contains(&it) || self.counted_elsewhere.contains(&it);
        let member = self.admitted().find(|member| member.0 == id);
        let proved = [&self.anchored, &self.incoming, &self.successors];
        let is_proved = proved.iter().any(|members| members.contains_key(&id));
        member.is_some_and(|(_, address)| is_proved || counts(address))
    }

    /// The admitted nodes that are asked first who the members are. Successors are not, since they
    /// may have been removed again, and could show a chain that they have made up.
    pub(super) fn informants(&self) -> impl Iterator<Item = Address> {
        let lists = [&self.anchored, &self.incoming, &self.logged, &self.expected, &self.reported];
        let known = self.admitted().filter(move |it| lists.iter().any(|of| of.contains_key(&it.0)));
        known.map(|(_, address)| address)
    }

    pub(super) fn note(&mut self, membership: &Membership) {
        let voters =
            if membership.is_promoted() { membership.latest() } else { membership.present() };
        self.counted = &voters.addresses() | &membership.present().addresses();
        let named = membership.agreements().flat_map(|agreed| agreed.proposal.addresses());
        self.bystanders = named.filter(|it| !membership.present().includes(*it)).collect();
    }

    /// A later list may add a member, but never take the number or the address of one that is known.
    fn update(&mut self, change: impl FnOnce(&mut Roster)) {
        change(self);
        self.admitted.clear();
        let lists = [&self.anchored, &self.incoming, &self.logged, &self.expected, &self.reported];
        for (id, contact) in lists.into_iter().chain([&self.successors]).flatten() {
            if let Some((address, _)) = read_contact(contact)
                && !self.removed.contains(&address)
                && self.admitted.iter().all(|known| known.0 != *id && known.1 != address)
            {
                self.admitted.push((*id, address));
            }
        }
    }
}

impl Peers {
    /// Keeps the roster in step with the log.
    pub(crate) async fn follow_log(self: Arc<Self>, mut status: watch::Receiver<Status>) {
        loop {
            let latest = status.borrow_and_update().clone();
            let members: Members = latest.voters.into_iter().chain(latest.learners).collect();
            members.values().for_each(|contact| _ = self.locate(contact));
            self.roster.write().update(|roster| roster.logged = members);
            if status.changed().await.is_err() {
                return;
            }
        }
    }

    /// The latest anchor that this node has saved, or been shown since it started.
    pub(crate) fn trusted(&self) -> Anchor {
        self.trusted.lock().clone()
    }

    /// Goes by an anchor from this node's own log, unless one that continues it is trusted already.
    pub(crate) fn trust(&self, own: &Anchor) {
        let mut trusted = self.trusted.lock();
        let later = own.advanced_to(&trusted.membership());
        *trusted = later.filter(|it| it.covers(&own.membership())).unwrap_or_else(|| own.clone());
        self.admit(&trusted);
    }

    /// Goes by a `shown` anchor in place of the one that was trusted `before`, unless that has changed.
    pub(crate) fn replace_trusted(&self, before: &Anchor, shown: Anchor) {
        let mut trusted = self.trusted.lock();
        if *trusted == *before {
            *trusted = shown;
            self.admit(&trusted);
        }
    }

    /// Admits the voters of `anchor`, and shuts out those whom it shows as removed.
    pub(super) fn admit(&self, anchor: &Anchor) {
        self.locate_all(&anchor.membership());
        self.roster.write().update(|roster| {
            roster.anchored = contacts(&anchor.present().members);
            roster.incoming = contacts(anchor.incoming().iter().flat_map(|it| &it.members));
            roster.earlier = earlier_members(anchor);
            roster.removed = anchor.removed();
        });
    }

    /// Admits the members of a proved `change`, until the trusted anchor has an era as recent.
    pub(crate) fn admit_successors(&self, change: Option<&Proposal>) {
        let change = change.filter(|it| it.serial > self.trusted.lock().present().serial);
        let members = || change.iter().flat_map(|it| &it.members);
        let successors = contacts(members());
        if self.roster.read().successors != successors {
            change.iter().for_each(|change| self.locate_members(change));
            if !successors.is_empty() {
                self.set_confirmation(Confirmation::Lacks(successors.keys().copied().collect()));
            }
            self.roster.write().update(|roster| roster.successors = successors);
        }
    }

    pub(super) fn admit_reported(&self, members: &Members) {
        let members = members.iter().take(MOST_REPORTED).map(|(id, it)| (*id, it.clone()));
        self.roster.write().update(|roster| roster.reported = members.collect());
    }

    /// Admits `members`, and lets `voters` lead, in place of any who were expected before.
    pub(crate) fn expect(&self, members: &[Member], voters: BTreeSet<Address>) {
        members.iter().for_each(|member| self.introduce(member));
        self.roster.write().update(|roster| {
            (roster.expected, roster.counted_elsewhere) = (contacts(members), voters);
        });
    }
}

fn earlier_members(anchor: &Anchor) -> Vec<BTreeSet<NodeId>> {
    let eras = anchor.membership().eras;
    let earlier = eras.iter().rev().skip(1);
    earlier.map(|era| contacts(&era.agreement.proposal.members).into_keys().collect()).collect()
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
    fn a_newcomer_is_added_but_nobody_passes_as_a_known_member() {
        let mut roster = Roster { logged: members(&[(0, 10), (1, 11)]), ..Roster::default() };
        roster.update(|roster| roster.expected = members(&[(1, 66), (2, 12), (3, 10)]));
        assert_eq!(admitted(&roster), [(0, 10), (1, 11), (2, 12)]);
    }

    #[test]
    fn a_removed_founder_is_not_admitted_though_an_old_log_names_it() {
        let mut roster = Roster { logged: members(&[(0, 10), (1, 11)]), ..Roster::default() };
        roster.removed.insert([10; 20].into());
        roster.update(|roster| roster.anchored = members(&[(1, 11), (2, 12)]));
        assert_eq!(admitted(&roster), [(1, 11), (2, 12)]);
    }
}
