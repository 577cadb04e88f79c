//! Finding the floor when there is no leader. This part of the gate has no I/O.
//!
//! Every member must answer, since any of them may be a candidate or a leader that still counts a
//! promise which we have forgotten.
//!
//! And every member must answer twice, in consecutive rounds, without restarting in between. The
//! answers in one round are not simultaneous: an entry can reach a node that has answered, be
//! committed, and be lost by a node that has yet to answer. With two rounds there is an instant, the
//! one between them, from which each member remembers everything until its second answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Incarnations, Roster};
use crate::member::Boot;
use crate::raft::{LeaderId, LogId};
use crate::{Config, Gate, NodeId, Position};

/// What a node must respect in place of the promises that it may have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub(crate) vote: Option<LeaderId>,
    pub(crate) log: Option<LogId>,
}

impl Floor {
    pub(super) fn at_barrier(entry: LogId) -> Self {
        Self { vote: Some(entry.leader_id), log: Some(entry) }
    }

    /// After a rollback, answers that lack the backup's end do not count. They would elect a leader without
    /// it, and give this node an incarnation that the backup has seen already.
    pub(super) fn reaches_backup(&self, config: &Config) -> bool {
        self.log >= config.backup_end.map(Position::log_id)
    }

    /// A learner cannot campaign, so a floor that only it reaches would block every election. Its
    /// log counts only if it was leading, on its way out. A newcomer is a learner until its own log
    /// says otherwise, and whatever it has helped to commit by then is with most of the old voters.
    pub(super) fn of_survey(earlier: &Round, latest: &Round, newest: &Roster) -> Self {
        let can_campaign = |(id, report): &(&NodeId, &Report)| {
            newest.is_voter(**id) && report.roster.as_ref().is_some_and(|own| own.is_voter(**id))
        };
        let voters = latest.iter().filter(can_campaign).map(|(_, report)| report);
        let leaders = earlier.values().chain(latest.values()).filter(|report| report.leading);
        Self {
            vote: earlier.values().chain(latest.values()).filter_map(|report| report.vote).max(),
            log: voters.chain(leaders).filter_map(|report| report.last).max(),
        }
    }
}

/// A node's answer to a probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) boot: Boot,
    pub(crate) vote: Option<LeaderId>,
    pub(crate) last: Option<LogId>,
    /// The last membership in its log, which only an empty disk lacks.
    pub(crate) roster: Option<Roster>,
    /// Whether that membership would outlast a restart of its process.
    pub(crate) is_roster_synced: bool,
    pub(crate) leading: bool,
    /// It started on an empty disk or one behind its watermark, and has not caught up.
    pub(crate) has_lost_data: bool,
    pub(crate) incarnations: Incarnations,
    /// It has not lost any of those since it merged the others'.
    pub(crate) is_attester: bool,
}

/// The answers to one round of probes, this node's own among them.
pub(super) type Round = BTreeMap<NodeId, Report>;

pub(super) fn newest_roster(round: &Round) -> Option<&Roster> {
    round.values().filter_map(|report| report.roster.as_ref()).max_by_key(|roster| roster.entry)
}

/// The `latest` answers of those who also answered `earlier`, and have not restarted since.
pub(super) fn steady(earlier: &Round, latest: &Round) -> Round {
    let mut steady = latest.clone();
    steady.retain(|id, report| earlier.get(id).is_some_and(|before| before.boot == report.boot));
    steady
}

/// The floor, if two consecutive rounds establish one; otherwise what stands in the way.
pub(super) fn conclude(earlier: &Round, latest: &Round, config: &Config) -> Result<Floor, Gate> {
    let empty = || {
        let empty = latest.iter().filter(|(_, report)| report.roster.is_none());
        Gate::TooManyEmpty(empty.map(|(id, _)| *id).collect())
    };
    let newest = newest_roster(latest).ok_or_else(empty)?;
    let steady = steady(earlier, latest);

    // Until a majority has synced the newest membership, a node that it drops could be elected. One
    // that an earlier, committed membership dropped could not, whoever has yet to hear of that.
    let drops_nobody = newest.needed(&newest.former).all(|id| newest.members.contains_key(&id));
    let holds_newest = |report: &Report| {
        report.is_roster_synced
            && report.roster.as_ref().is_some_and(|held| held.entry == newest.entry)
    };
    let established = drops_nobody || newest.has_majority(latest, holds_newest);
    let former = newest.needed(&newest.former).filter(|_| !established);
    let members = newest.needed(&newest.members).chain(former);
    let awaited: BTreeSet<NodeId> = members.filter(|id| !steady.contains_key(id)).collect();

    let enough = awaited.is_empty()
        || (config.takes_bare_majority() && newest.has_majority(&steady, |_| true));
    if !enough {
        return Err(Gate::WaitingFor(awaited));
    }
    if !config.has_promised_nothing
        && !newest.has_majority(latest, |report| report.roster.is_some())
    {
        return Err(empty());
    }
    let floor = Floor::of_survey(earlier, latest, newest);
    if floor.reaches_backup(config) { Ok(floor) } else { Err(Gate::WaitingFor(awaited)) }
}
