//! Incarnations: how the others remember which run of a member is the latest. No I/O.
//!
//! A [watermark](super::watermark) shows that a disk is as *this machine* left it. It cannot show
//! that the key has not run elsewhere since. So every node keeps a table of the members' latest
//! incarnations, on its disk. This is the crash vector of Michael et al., "Recovering Shared Objects
//! Without Stable Storage" (2017).
//!
//! - **A start that has no watermark** merges the others' tables and takes a higher incarnation. It
//!   votes and acknowledges only once enough of the *other* voters have synced that: [`is_announced`].
//! - **A start that has one** keeps the incarnation in it, once *attesters* that make a majority
//!   with it know of no later one. They include one of the majority above.
//! - **An attester** is a node that has merged the tables since it last may have lost its own.
//! - **The table travels with every membership,** so that new voters know what the old ones did.
//! - **Every request has a [`IncarnationPair`],** so that a process which was only paused or cut off while
//!   its key ran elsewhere is refused.
//! - **A member signs its incarnation,** so that nobody else can say that it has been superseded.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Far more members than a cluster has in its life. It bounds what a liar can add with keys of its own.
const MAX_MEMBERS: usize = 1 << 10;

/// Counts a member's starts that had no watermark to rely on. Zero is none.
pub(crate) type Incarnation = u32;

/// An incarnation, and its member's signature of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) incarnation: Incarnation,
    pub(crate) signature: Bytes,
}

impl Run {
    /// What is signed.
    pub(crate) fn statement(incarnation: Incarnation) -> [u8; 4] {
        incarnation.to_be_bytes()
    }
}

/// The latest run of each member that a node has heard of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(BTreeMap<NodeId, Run>);

impl Incarnations {
    pub(crate) fn only(id: NodeId, incarnation: Incarnation, signature: Bytes) -> Self {
        Self(BTreeMap::from([(id, Run { incarnation, signature })]))
    }

    pub(crate) fn of(&self, id: NodeId) -> Incarnation {
        self.0.get(&id).map_or(0, |run| run.incarnation)
    }

    /// The same table, without the other members.
    pub(crate) fn about(&self, id: NodeId) -> Self {
        Self(self.0.get(&id).map(|run| (id, run.clone())).into_iter().collect())
    }

    /// Rises with every change, so it tells a table from its own earlier states.
    pub(crate) fn total(&self) -> u64 {
        self.0.values().map(|run| u64::from(run.incarnation)).sum()
    }

    /// Says whether anything has changed.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (&id, run) in &other.0 {
            if run.incarnation > self.of(id) {
                self.0.insert(id, run.clone());
                has_changed = true;
            }
        }
        has_changed
    }

    /// What is new in a peer's table, and may be believed. There is always room for a known member.
    /// No honest table holds a forgery, so the first one ends the work.
    pub(crate) fn news_in(
        &self,
        told: &Self,
        is_member: impl Fn(NodeId) -> bool,
        is_signed: impl Fn(NodeId, &Run) -> bool,
    ) -> Self {
        let mut room = 0..MAX_MEMBERS.saturating_sub(self.0.len());
        let news = told.0.iter().filter(|(id, run)| run.incarnation > self.of(**id));
        let news =
            news.filter(|(id, _)| self.of(**id) > 0 || is_member(**id) || room.next().is_some());
        let news = news.take_while(|(id, run)| is_signed(**id, run));
        Self(news.map(|(id, run)| (*id, run.clone())).collect())
    }
}

/// The incarnations of both ends of a request, as one of them knows them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct IncarnationPair {
    pub(crate) sender: Incarnation,
    pub(crate) receiver: Incarnation,
}

impl IncarnationPair {
    /// Whether neither end knows of a later run of the other, given what the receiver knows.
    pub(crate) fn agrees_with(self, known: Self) -> bool {
        self.sender >= known.sender && self.receiver <= known.receiver
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_can_neither_swell_the_table_nor_crowd_a_member_out_of_it() {
        let run = Run { incarnation: Incarnation::MAX, signature: Bytes::new() };
        let flood = Incarnations((1..5_000).map(|id| (NodeId(id), run.clone())).collect());
        let mut table = Incarnations::only(NodeId(0), 1, Bytes::new());
        let mut hear = |told: &Incarnations| {
            let news = table.news_in(told, |id| id == NodeId(9_000), |_, _| true);
            table.merge(&news);
            (table.0.len(), table.total())
        };
        let (length, total) = hear(&flood);
        assert_eq!((length, hear(&flood)), (MAX_MEMBERS, (length, total)));
        let newcomer = Incarnations::only(NodeId(9_000), 1, Bytes::new());
        assert_eq!(hear(&newcomer), (length + 1, total + 1));
        assert_eq!(flood.about(NodeId(7)), Incarnations(BTreeMap::from([(NodeId(7), run)])));
    }
}
