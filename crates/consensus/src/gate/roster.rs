//! Whose answers the gate needs. This part has no I/O.
//!
//! It needs those of every node that may lead or campaign: the voters, a newcomer from the moment
//! that it is next to vote, and a leaver until it is dropped. See `membership` for those stages.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::member::Seat;
use crate::raft::{LogId, StoredMembership};
use crate::{Eras, Members, NodeId};

/// A membership, and the entry that made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub(super) entry: LogId,
    /// One set of voters, or two in the middle of a change.
    pub(super) voters: Vec<BTreeSet<NodeId>>,
    /// Voters and learners.
    pub(super) members: Members,
    /// The members before it, unless it is known to be committed.
    pub(super) former: Members,
    /// Those of `members` and `former` that can neither lead nor campaign.
    pub(super) excused: BTreeSet<NodeId>,
    /// The last set of `voters` is not the entry's, and only has to answer: see [`Self::widen_to`].
    #[serde(skip)]
    pub(super) is_widened: bool,
}

impl Roster {
    pub(crate) fn of(stored: &StoredMembership, committed: &StoredMembership) -> Option<Self> {
        let members = |of: &StoredMembership| {
            of.nodes().map(|(id, seat)| (*id, Seat::read(seat).contact.to_owned())).collect()
        };
        let seats = || stored.nodes().chain(committed.nodes());
        let only_learns = |id: &NodeId| {
            stored.voter_ids().all(|voter| voter != *id)
                && seats().filter(|seat| seat.0 == id).all(|(_, seat)| Seat::read(seat).is_learning)
        };
        Some(Self {
            entry: (*stored.log_id())?,
            voters: stored.membership().get_joint_config().clone(),
            members: members(stored),
            former: members(committed),
            excused: seats().map(|(id, _)| *id).filter(only_learns).collect(),
            is_widened: false,
        })
    }

    /// The voters, and the learners.
    pub(crate) fn split(&self) -> (Members, Members) {
        self.members.clone().into_iter().partition(|(id, _)| self.is_voter(*id))
    }

    /// Those who have left have done so for good, whatever this roster knows of it.
    pub(super) fn excuse_removed(&mut self, eras: &Eras) {
        let left: Vec<_> = eras.removed.iter().filter(|id| !self.is_voter(**id)).collect();
        self.excused.extend(left);
    }

    /// If this roster may be from before the present era, that era's members must answer as voters do.
    ///
    /// The disks that were a majority then may be a minority now, and all old. A majority of the
    /// present members holds a later roster, so their answers bring one to light. It may also be from
    /// after that era, if a change returns to an earlier era's members.
    pub(super) fn widen_to(&mut self, eras: &Eras) {
        let present: BTreeSet<NodeId> = eras.present.keys().copied().collect();
        let is_past = |voters: &BTreeSet<NodeId>| {
            eras.earlier.contains(voters) || !voters.is_disjoint(&eras.removed)
        };
        if !self.voters.contains(&present) && self.voters.iter().any(is_past) {
            self.excused.retain(|id| !present.contains(id));
            self.members.extend(eras.present.clone());
            self.voters.push(present);
            self.is_widened = true;
        }
    }

    /// Those of `members` whose answers are needed.
    pub(super) fn needed<'a>(&'a self, members: &'a Members) -> impl Iterator<Item = NodeId> + 'a {
        members.keys().copied().filter(|id| !self.excused.contains(id))
    }

    /// The members that may lead or campaign.
    pub(super) fn contenders(&self) -> Members {
        self.needed(&self.members).map(|id| (id, self.members[&id].clone())).collect()
    }

    /// Whether the entry itself gives `id` a vote.
    pub(super) fn is_voter(&self, id: NodeId) -> bool {
        self.voters.iter().rev().skip(self.is_widened.into()).any(|voters| voters.contains(&id))
    }

    pub(super) fn has_majority<T>(
        &self,
        round: &BTreeMap<NodeId, T>,
        counts: impl Fn(&T) -> bool,
    ) -> bool {
        self.voters.iter().all(|voters| {
            2 * voters.iter().filter(|id| round.get(id).is_some_and(&counts)).count() > voters.len()
        })
    }
}
