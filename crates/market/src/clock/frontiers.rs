//! How far each coordinator has logged its arrivals, and for which periods it cannot tell.
//!
//! - A *frontier* says that every undecided request that the member received before it has an arrival in the log.
//! - A *gap* runs from a member's last frontier to its next boot, if that boot may have lost part of the journal.
//! - A gap is *covered* once every live member's frontier has passed it. If a majority had a request and only a
//!   minority has failed, the log then has an arrival for it.

use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{LeaseTime, Quorum, Span};

/// Beyond this many, a member's two oldest gaps are merged. That can only prevent a slash: losses in turn
/// then look like losses at one time. So it is more reboots than a lease is likely to see.
const MAX_GAPS: usize = 64;
/// Gaps are also merged after this time, since each command hashes them all.
const KEPT_APART: Span = Span::seconds(24 * 3_600);

/// What a coordinator that has started again may have lost since its last frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JournalLoss {
    /// Its machine has rebooted, so its disk may be a moment old.
    Possible,
    /// Its disk is known to have lost data.
    Certain,
}

/// A period for which a member cannot say what it received. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub from: LeaseTime,
    pub until: LeaseTime,
    pub loss: JournalLoss,
    pub is_covered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Progress {
    frontier: LeaseTime,
    /// The lease clock at the member's latest reading.
    heard_at: LeaseTime,
    /// The lease clock at the first reading after a restart, until that restart has a gap.
    restarted_at: Option<LeaseTime>,
    /// Oldest first.
    gaps: Vec<Gap>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Frontiers {
    members: BTreeMap<Address, Progress>,
    /// Each earlier set of members, and when it stopped being a quorum by itself. Oldest first.
    former_quorums: Vec<(Quorum, LeaseTime)>,
}

impl Frontiers {
    /// A member without a reading for this long has failed, and no gap waits for it.
    pub(crate) const FAILURE_TIMEOUT: Span = Span::seconds(10);

    pub(crate) fn of(&self, member: Address) -> LeaseTime {
        self.members.get(&member).map(|it| it.frontier).unwrap_or_default()
    }

    pub(crate) fn heard_at(&self, member: Address) -> LeaseTime {
        self.members.get(&member).map(|it| it.heard_at).unwrap_or_default()
    }

    pub(crate) fn gaps(&self, member: Address) -> impl Iterator<Item = &Gap> {
        self.members.get(&member).into_iter().flat_map(|it| &it.gaps)
    }

    pub(crate) fn has_uncovered_gap(&self, member: Address) -> bool {
        self.gaps(member).any(|gap| !gap.is_covered)
    }

    /// The earlier sets of members that were a quorum at some moment `since`, each with its last moment.
    pub(crate) fn former_quorums(
        &self,
        since: LeaseTime,
    ) -> impl Iterator<Item = &(Quorum, LeaseTime)> {
        self.former_quorums.iter().rev().take_while(move |(_, until)| *until >= since)
    }

    /// Whether the log has all that `member` had received when the latest change of members became joint.
    pub(crate) fn has_handed_over(&self, member: Address) -> bool {
        let joint_since = self.former_quorums.last().map(|&(_, until)| until);
        Some(self.of(member)) > joint_since && !self.has_uncovered_gap(member)
    }

    /// Notes that a change of members has become joint, so that `quorum` is no longer enough.
    pub(crate) fn retire(&mut self, quorum: Quorum, now: LeaseTime) {
        self.former_quorums.push((quorum, now));
    }

    /// Call it before [`Self::note_reading`], if the member's last reading came from another boot.
    pub(crate) fn note_restart(&mut self, member: Address, now: LeaseTime) {
        self.members.entry(member).or_default().restarted_at = Some(now);
    }

    /// One reading both reports a `loss` and first moves the frontier past it, so no gap goes unrecorded.
    pub(crate) fn note_reading(
        &mut self,
        member: Address,
        frontier: LeaseTime,
        loss: Option<JournalLoss>,
        now: LeaseTime,
    ) {
        let it = self.members.entry(member).or_default();
        if let Some(loss) = loss
            && let Some(until) = it.restarted_at.take()
        {
            it.gaps.push(Gap { from: it.frontier, until, loss, is_covered: false });
        }
        if it.gaps.len() > MAX_GAPS
            || it.gaps.get(1).is_some_and(|gap| gap.until + KEPT_APART < now)
        {
            let oldest = it.gaps.remove(0);
            let next = &mut it.gaps[0];
            (next.from, next.loss) = (oldest.from.min(next.from), oldest.loss.max(next.loss));
        }
        (it.frontier, it.heard_at) = (frontier, now);
    }

    /// A liar's frontier may stand still, so no gap waits for longer than the `timeout`.
    pub(crate) fn cover_gaps(&mut self, quorum: &Quorum, now: LeaseTime, timeout: Span) {
        if self.members.values().flat_map(|it| &it.gaps).all(|gap| gap.is_covered) {
            return;
        }
        let members = quorum.members().into_iter().filter_map(|it| self.members.get(&it));
        let live = members.filter(|it| now - it.heard_at < Self::FAILURE_TIMEOUT);
        let lowest_frontier = live.map(|it| it.frontier).min();
        for gap in self.members.values_mut().flat_map(|it| &mut it.gaps) {
            gap.is_covered |= lowest_frontier > Some(gap.until) || now - gap.until >= timeout;
        }
    }
}
