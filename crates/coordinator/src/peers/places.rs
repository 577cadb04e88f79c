//! Where to dial each peer. Nothing else chooses that, and no caller can overrule it.
//!
//! A member that moves is at its old place until it is restarted, which may be before the consent,
//! long after it, or never. And a log, an anchor or a peer may each be older than the move. So a
//! place is only ever added to a peer's list, and the network dials the list in order. A wrong place
//! costs only time, since the peer must prove its key.

use coppice_market::{Member, Membership, Proposal};
use coppice_proof::Address;

use super::{Peers, roster};

/// For each peer: its true place, and three mistyped cards after it.
const MOST_AGREED: usize = 4;
/// For each peer: one place from before the changes that this node knows, and one from after.
const MOST_RUMOURED: usize = 2;

/// Who says that a peer is at a place.
#[derive(Clone, Copy)]
enum Witness {
    /// The change of members with this serial.
    Change(u64),
    /// A log or another node, with no word of when that was so.
    Rumour,
    /// The peer, when it called.
    Itself,
}

/// All that is known of where one peer is.
#[derive(Default)]
pub(super) struct Places {
    /// Each with the serial of the last change that names it. The latest is first.
    agreed: Vec<(u64, String)>,
    /// The latest is first.
    rumoured: Vec<String>,
    stated: Option<String>,
}

impl Places {
    /// Returns false if this is no news.
    fn learn(&mut self, place: &str, witness: Witness) -> bool {
        let agreed = self.agreed.iter().find(|it| it.1 == place).map(|it| it.0);
        match witness {
            Witness::Change(serial) if agreed < Some(serial) => {
                self.agreed.retain(|it| it.1 != place);
                let rank = self.agreed.partition_point(|it| it.0 >= serial);
                self.agreed.insert(rank, (serial, place.into()));
                self.agreed.truncate(MOST_AGREED);
                self.rumoured.retain(|it| it != place);
            }
            Witness::Rumour if agreed.is_none() && self.rumoured.iter().all(|it| it != place) => {
                self.rumoured.insert(0, place.into());
                self.rumoured.truncate(MOST_RUMOURED);
            }
            Witness::Itself => self.stated = Some(place.into()),
            Witness::Change(_) | Witness::Rumour => return false,
        }
        true
    }

    /// Best first. A place that the peer has left stays in the list: its old machine may be started
    /// again, and must then be told of the changes that it has missed.
    fn in_order(&self) -> Vec<String> {
        let agreed = self.agreed.iter().map(|it| &it.1);
        let mut places = Vec::from_iter(agreed.chain(&self.rumoured).cloned());
        places.extend(self.stated.clone().filter(|it| !places.contains(it)));
        places
    }
}

impl Peers {
    /// Makes sure that the network can dial `member`.
    pub(crate) fn introduce(&self, member: &Member) {
        self.learn(member.address, &member.peer, Witness::Rumour);
    }

    /// The same for a contact of consensus, and says whose it is.
    pub(super) fn locate(&self, contact: &str) -> Option<Address> {
        let (peer, place) = roster::read_contact(contact)?;
        self.learn(peer, place, Witness::Rumour);
        Some(peer)
    }

    /// Takes in the places that an agreed `change` names.
    pub(super) fn locate_members(&self, change: &Proposal) {
        for Member { address, peer, .. } in &change.members {
            self.learn(*address, peer, Witness::Change(change.serial));
        }
    }

    /// The same for every change of a `chain`.
    pub(super) fn locate_all(&self, chain: &Membership) {
        let changes = Vec::from_iter(chain.agreements());
        changes.iter().rev().for_each(|agreed| self.locate_members(&agreed.proposal));
    }

    /// Takes a member's own word for where it listens. Without that, one that has moved before the
    /// consent could not be called, and the consent may need it.
    pub(crate) fn hear_place(&self, member: Address, place: &str) {
        if self.id_of(member).is_some() {
            self.learn(member, place, Witness::Itself);
        }
    }

    /// Where `member` last answered, or else where its card says that it is.
    pub(crate) fn place_of(&self, member: &Member) -> String {
        self.links.answered_at(member.address).unwrap_or_else(|| member.peer.clone())
    }

    fn learn(&self, peer: Address, place: &str, witness: Witness) {
        let mut all = self.places.lock();
        let places = all.entry(peer).or_default();
        if places.learn(place, witness) {
            self.route(peer, places);
        }
    }

    fn route(&self, peer: Address, places: &Places) {
        self.links.locate(peer, places.in_order());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_change_comes_first_whoever_spoke_last() {
        let words =
            [("new", Witness::Change(2)), ("old", Witness::Change(0)), ("old", Witness::Rumour)];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut places = Places::default();
            order.map(|it| words[it]).iter().for_each(|word| _ = places.learn(word.0, word.1));
            assert_eq!(places.in_order(), ["new", "old"]);
        }
    }

    #[test]
    fn the_old_place_is_kept_behind_the_new_one_and_is_first_after_a_move_back() {
        let mut places = Places::default();
        places.learn("old", Witness::Change(0));
        places.learn("new", Witness::Change(1));
        assert_eq!(places.in_order(), ["new", "old"]);
        places.learn("old", Witness::Rumour);
        assert_eq!(places.in_order(), ["new", "old"]);
        places.learn("old", Witness::Change(2));
        assert_eq!(places.in_order(), ["old", "new"]);
    }

    #[test]
    fn rumours_are_bounded_and_displace_neither_an_agreed_place_nor_the_peer_s_own_word() {
        let mut places = Places::default();
        places.learn("agreed", Witness::Change(0));
        places.learn("stated", Witness::Itself);
        (0..100).for_each(|lie| _ = places.learn(&lie.to_string(), Witness::Rumour));
        assert_eq!(places.in_order(), ["agreed", "99", "98", "stated"]);
    }
}
