//! Incarnations: how the others remember which run of a member is the latest. No I/O.
//!
//! A [watermark](super::watermark) shows that a disk is as *this machine* left it. It cannot show
//! that the key has not run elsewhere since. So every node keeps a table of the members' latest
//! incarnations, on its disk. This is the crash vector of Michael et al., "Recovering Shared Objects
//! Without Stable Storage" (2017).
//!
//! - **A start that has no watermark** merges the others' tables and takes a higher incarnation. A
//!   majority of the *other* voters must sync it before this node votes or acknowledges.
//! - **A start that has one** keeps the incarnation in it, once *witnesses* that make a majority
//!   with it know of no later one. They include one of the majority above.
//! - **A witness** is a node that has merged the tables since it last may have lost its own.
//! - **The table travels with every membership,** so that new voters know what the old ones did.
//! - **Every request has a [`Stamp`],** so that a process which was only paused or cut off while
//!   its key ran elsewhere is refused.
//!
//! A key that has gone back looks like a sound witness to those who know of no later run. So two that
//! left together and go back together can pass, if nobody whom they reach heard of either later run.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::survey::{Report, Round, newest_roster};
use crate::NodeId;

/// Far more members than a cluster has in its life. It bounds what a liar can add.
const MAX_MEMBERS: usize = 1 << 10;
/// How far one merge raises an incarnation, so that a liar cannot use the numbers up.
const MAX_STEP: u64 = 1 << 20;

/// Counts a member's starts that had no watermark to rely on. Zero is none.
pub(crate) type Incarnation = u64;

/// The latest incarnation of each member that a node has heard of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    pub(crate) fn only(id: NodeId, incarnation: Incarnation) -> Self {
        Self(BTreeMap::from([(id, incarnation)]))
    }

    pub(crate) fn of(&self, id: NodeId) -> Incarnation {
        self.0.get(&id).copied().unwrap_or(0)
    }

    /// Rises with every change, so it tells a table from its own earlier states.
    pub(crate) fn total(&self) -> u64 {
        self.0.values().copied().fold(0, u64::saturating_add)
    }

    /// Says whether anything has changed.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (&id, &theirs) in &other.0 {
            let own = self.of(id);
            if theirs > own && (own > 0 || self.0.len() < MAX_MEMBERS) {
                self.0.insert(id, theirs.min(own.saturating_add(MAX_STEP)));
                has_changed = true;
            }
        }
        has_changed
    }

    /// What may be believed of the table of `peer`. One that is no voter speaks only for itself.
    pub(crate) fn told_by(&self, peer: NodeId, is_voter: bool) -> Self {
        if is_voter { self.clone() } else { Self::only(peer, self.of(peer)) }
    }
}

/// The incarnations of both ends of a request, as one of them knows them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) sender: Incarnation,
    pub(crate) receiver: Incarnation,
}

impl Stamp {
    /// Whether neither end knows of a later run of the other, given what the receiver knows.
    pub(crate) fn agrees_with(self, known: Self) -> bool {
        self.sender >= known.sender && self.receiver <= known.receiver
    }
}

/// A node that knows less of itself than the `latest` merged table does has gone back, and is no witness.
pub(super) fn dismiss_superseded(round: &mut Round, latest: &Incarnations) {
    for (id, report) in round {
        report.is_witness &= report.incarnations.of(*id) >= latest.of(*id);
    }
}

/// Whether a disk that reaches its watermark may be relied on, if these know of no later run.
pub(super) fn is_vouched_for(round: &Round) -> bool {
    newest_roster(round).is_some_and(|roster| roster.has_majority(round, |it| it.is_witness))
}

/// Whether a majority of the voters other than `own` answer as `counts` asks. Where the gate settles
/// for a bare majority, so does this, and the node `counts_itself`.
pub(super) fn most_others(
    round: &Round,
    (own, counts_itself): (NodeId, bool),
    counts: impl Fn(&Report) -> bool,
) -> bool {
    newest_roster(round).is_some_and(|roster| {
        roster.voters.iter().all(|voters| {
            let asked = || voters.iter().filter(|id| counts_itself || **id != own);
            let agree = asked().filter(|id| **id == own || round.get(id).is_some_and(&counts));
            asked().count() == 0 || 2 * agree.count() > asked().count()
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_can_neither_use_up_the_numbers_nor_swell_the_table() {
        let mut table = Incarnations::only(NodeId(0), 1);
        table.merge(&Incarnations((0..5_000).map(|id| (NodeId(id), u64::MAX)).collect()));
        assert_eq!((table.0.len(), table.of(NodeId(0))), (MAX_MEMBERS, 1 + MAX_STEP));
        assert_eq!(table.told_by(NodeId(7), false), Incarnations::only(NodeId(7), MAX_STEP));
    }
}
