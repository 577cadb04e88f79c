//! The forewarnings of growths that this node has been shown since it started, for its boot gate.

use std::collections::BTreeSet;

use coppice_consensus::NodeId;
use coppice_market::{Member, Proposal};
use coppice_proof::Address;

use super::roster::MOST_REPORTED;
use super::{Peers, node_id};

/// What a node last said of where it stands.
pub(super) struct Heard {
    /// The serial of the last change in its anchor.
    anchored_at: u64,
    forewarning: Option<Proposal>,
}

impl Peers {
    /// Notes that `node` has said where it stands. Only a voter's `forewarning` is heeded.
    pub(crate) fn note_standing(
        &self,
        node: Address,
        anchored_at: u64,
        forewarning: Option<Proposal>,
    ) {
        let forewarning = forewarning.filter(|it| it.members.len() <= MOST_REPORTED);
        self.forewarnings.lock().insert(node_id(node), Heard { anchored_at, forewarning });
    }

    /// Whether each present member among `nodes` has had its turn to show a forewarning.
    pub(super) fn has_standings_of(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let members = self.roster.read().eras().present;
        let heard = self.forewarnings.lock();
        nodes.iter().all(|node| heard.contains_key(node) || !members.contains_key(node))
    }

    /// Those who may have become members since the trusted anchor, and have not said that they know of no such change.
    pub(crate) fn unheard_newcomers(&self) -> Vec<Member> {
        let trusted = self.trusted();
        let heard = self.forewarnings.lock();
        let growths =
            trusted.voters().filter_map(|it| heard.get(&node_id(it.address))?.forewarning.as_ref());
        let open = growths.filter(|growth| growth.serial > trusted.latest().serial);
        let unheard = open.flat_map(|growth| &growth.members);
        let unheard = unheard.filter(|it| {
            heard
                .get(&node_id(it.address))
                .is_none_or(|it| it.anchored_at > trusted.latest().serial)
        });
        BTreeSet::from_iter(unheard).into_iter().cloned().collect()
    }
}
