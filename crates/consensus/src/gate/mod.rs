//! The boot gate: how a node that may have forgotten its promises rejoins without breaking them.
//!
//! A Raft node promises two things: not to follow a leader older than one it voted for, and not to
//! vote for a candidate that lacks an entry it acknowledged. An old or empty disk forgets both, and
//! an old disk looks like any other. So on every start a node does this:
//!
//! 1. It stays silent, answering only probes, until it has learnt a [`Floor`]: a vote and a log
//!    position at least as high as anything it may have promised that could still matter.
//!    - If the disk reaches the [`Watermark`] in the machine's memory, and the others know of no later
//!      [`incarnation`] of this node and have no later [`observations`] of it, it has forgotten nothing.
//!      Otherwise it takes a new incarnation.
//!    - If there is a leader, the leader commits a fresh entry. It does so without us, so a
//!      majority of *others* now stands behind that leader and that entry. They are the floor.
//!    - If not, the node hears from every member, twice over. See [`survey`]. A cluster that allows
//!      for fewer old disks needs fewer answers. See [`partial`].
//! 2. It saves the floor's vote as its own and starts Raft. It takes entries and snapshots, but does
//!    not campaign, and votes only for candidates whose logs reach the floor.
//! 3. When its own log reaches the floor, on disk, the gate is open.
//!
//! A restored machine may also have [`forgotten`] who the members are.
//!
//! This is safe while the nodes that have lost data and not yet passed the gate are a minority,
//! and no more than [`Config::old_disks`](crate::Config::old_disks) if that is set.

mod attestation;
pub(crate) mod attester;
mod barrier;
pub(crate) mod comparison;
mod disk_report;
pub(crate) mod fence;
pub(crate) mod floor_eras;
pub(crate) mod forgotten;
mod incarnation;
mod mark;
#[cfg(test)]
mod model;
mod moment;
pub(crate) mod observations;
pub(crate) mod partial;
mod roster;
mod survey;
mod watermark;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use self::attestation::most_others;
use self::barrier::Barriers;
use self::fence::PartialSurvey;
use self::floor_eras::FloorEras;
use self::forgotten::{
    is_floor_outdated, others_are_a_majority, unassured_doubt, under_steady_eras, until,
};
pub(crate) use self::incarnation::{Incarnation, IncarnationPair, Incarnations, Run};
pub use self::mark::Footnote;
#[cfg(test)]
pub(crate) use self::mark::Mark;
pub(crate) use self::mark::Saved;
pub(crate) use self::roster::Roster;
pub(crate) use self::survey::{Floor, Report};
use self::survey::{Round, conclude};
pub use self::watermark::Freshness;
pub(crate) use self::watermark::Watermark;
use crate::node::Node;
use crate::peers::wire::Request;
use crate::raft::{LogId, Raft};
use crate::{Fatal, Gate, LogIndex, Member, Members, NodeId};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_PAUSE: Duration = Duration::from_millis(50);

/// Asks the others, for as long as it takes, what this node may have forgotten, and binds the node
/// to that. Raft must not start before this returns.
pub(crate) async fn enter(node: &Node, partial: &mut PartialSurvey) -> Result<(), Fatal> {
    let id = node.config.id;
    match node.freshness() {
        Freshness::Current => {
            if attester::is_latest(node).await? {
                tracing::info!(node = %id, "the disk is as the last process left it");
                return Ok(());
            }
            tracing::warn!(node = %id, "the disk is old: its key has run since its watermark");
        }
        Freshness::Old => tracing::warn!(node = %id, "the disk is behind its watermark"),
        Freshness::Unknown => {}
    }
    learn_floor(node, partial).await
}

async fn learn_floor(node: &Node, partial: &mut PartialSurvey) -> Result<(), Fatal> {
    loop {
        let attempt = async {
            // The members of another era may know of another run with the same incarnation.
            node.log.watermark().note_incarnation(0)?;
            let (floor, round) = ask_the_others(node, partial).await;
            set_log_floor(node, floor.log);
            attester::announce(node, &round).await?;
            adopt_vote(node, floor).await
        };
        if let Some((adopted, eras)) = under_steady_eras(node, attempt).await {
            return adopted.map(|()| *node.floor_eras.lock() = FloorEras::Learnt(eras));
        }
    }
}

/// Also gives the last round of answers, which are enough to show every member's incarnation.
async fn ask_the_others(node: &Node, partial: &mut PartialSurvey) -> (Floor, Round) {
    let config = &node.config;
    if config.trust_disk {
        tracing::warn!(
            node = %config.id,
            "told to trust this disk: a bare majority will do, and commands may be lost"
        );
    }
    let mut earlier = Round::from([(config.id, node.found_on_disk.clone())]);
    let mut barriers = Barriers::default();
    loop {
        if let Some(awaited) = unconfirmed(node) {
            node.set_gate(Gate::WaitingFor(awaited));
            earlier.retain(|id, _| *id == config.id);
            sleep(ROUND_PAUSE).await;
            continue;
        }
        let has_listened = node.peers.transport.has_listened();
        let comparing = comparison::compare(node, contacts_in(node, &earlier));
        let ((latest, contacts), ()) = join(probe(node, &earlier), comparing).await;
        let answered = latest.keys().copied().collect();
        let has_listened = has_listened && node.peers.transport.has_asked(&answered);
        let doubt = unassured_doubt(node, &latest);
        let knows_members = has_listened && doubt.is_none();
        let waiting = match conclude(&earlier, &latest, config) {
            Ok(floor) if knows_members => return (floor, latest),
            Ok(_) => match doubt.filter(|_| has_listened) {
                Some(doubt) => Gate::WaitingForAssurance(doubt),
                None => Gate::WaitingFor(BTreeSet::new()),
            },
            Err(waiting) => waiting,
        };
        if most_others(&latest, (config.id, counts_itself(node)), |report| report.is_attester)
            && (node.peers.transport.has_listened() || others_are_a_majority(node, &latest))
            && let Some(floor) = barriers.attempt(node, &latest, &contacts).await
        {
            return (floor, latest);
        }
        if knows_members
            && let Some(floor) = partial.attempt(node, (&earlier, &latest), &contacts).await
        {
            return (floor, latest);
        }
        // One that has begun to answer need only answer again, which is no news and no reason to wait.
        if latest.keys().all(|id| earlier.contains_key(id)) {
            node.set_gate(waiting);
            sleep(ROUND_PAUSE).await;
        }
        earlier = latest;
    }
}

/// Whose word the transport still needs before it knows who the members are.
pub(crate) fn unconfirmed(node: &Node) -> Option<BTreeSet<NodeId>> {
    node.peers.transport.unconfirmed(counts_itself(node))
}

/// This node's own word counts only where the gate settles for a bare majority. So neither the
/// transport nor an incarnation waits for anybody whom the floor does without.
fn counts_itself(node: &Node) -> bool {
    let has_data = node.freshness() != Freshness::Old && node.found_on_disk.roster.is_some();
    node.config.takes_bare_majority()
        || node.freshness() == Freshness::Current
        || node.config.old_disks == Some(0) && has_data
}

/// If Raft is running, it refuses the vote until its last leader has been silent for a while.
async fn adopt_vote(node: &Node, floor: Floor) -> Result<(), Fatal> {
    let Some(vote) = floor.vote else { return Ok(()) };
    while fence::raise_vote(node, vote).await? < floor.vote {
        sleep(ROUND_PAUSE).await;
    }
    Ok(())
}

/// Waits for the log to reach the floor, and opens the gate.
pub(crate) async fn catch_up(
    node: &Node,
    raft: &Raft,
    mut partial: PartialSurvey,
) -> Result<(), Fatal> {
    loop {
        let floor = *node.log_floor.lock();
        let caught_up = async {
            node.log.synced_through(floor).await;
            until(|| node.freshness() == Freshness::Current || node.peers.transport.may_lead())
                .await;
        };
        let has_caught_up = tokio::select! {
            biased;
            () = until(|| is_floor_outdated(node)) => false,
            () = caught_up => true,
            floor = survey_again(node, &mut partial) => {
                set_log_floor(node, floor.log);
                false
            }
        };
        if is_floor_outdated(node) {
            tracing::info!(node = %node.config.id, "the members have changed, so the floor is learnt again");
            *node.floor_eras.lock() = FloorEras::GivenUp;
            learn_floor(node, &mut partial).await?;
        } else if has_caught_up {
            break;
        }
    }
    *node.floor_eras.lock() = FloorEras::NoFloor;
    node.log.watermark().activate()?;
    node.terms.take_word_for(Members::new());
    *node.log_floor.lock() = None;
    *node.leader_seen.lock() = Instant::now();
    raft.runtime_config().elect(node.peers.transport.may_lead());
    node.set_gate(Gate::Open);
    Ok(())
}

/// A floor may name an entry that only a leader held, and lost in a crash. Nobody could reach it,
/// so a node that sits without a leader asks everybody again.
async fn survey_again(node: &Node, partial: &mut PartialSurvey) -> Floor {
    let mut earlier = Round::from([(node.config.id, node.found_on_disk.clone())]);
    loop {
        sleep(node.config.election_timeout).await;
        if node.status.borrow().leader.is_none() {
            let (latest, contacts) = probe(node, &earlier).await;
            if let Ok(floor) = conclude(&earlier, &latest, &node.config) {
                return floor;
            }
            if let Some(floor) = partial.attempt(node, (&earlier, &latest), &contacts).await {
                return floor;
            }
            earlier = latest;
        }
    }
}

fn set_log_floor(node: &Node, floor: Option<LogId>) {
    *node.log_floor.lock() = floor;
    node.set_gate(Gate::CatchingUp(LogIndex(floor.map_or(0, |floor| floor.index))));
}

/// This node, the configured peers, the transport's members, and everybody that `round` names.
fn contacts_in(node: &Node, round: &Round) -> Members {
    let mut rosters: Vec<_> = round.values().filter_map(|report| report.roster.as_ref()).collect();
    rosters.sort_by_key(|roster| roster.entry);
    let mut contacts = node.config.peers.clone();
    contacts.extend(node.peers.transport.eras().present);
    let named = rosters.into_iter().flat_map(|roster| [&roster.former, &roster.members]);
    contacts.extend(named.flat_map(Members::clone));
    contacts.entry(node.config.id).or_default();
    contacts
}

/// One round of probes, to everybody that is known from the last.
async fn probe(node: &Node, earlier: &Round) -> (Round, Members) {
    let contacts = contacts_in(node, earlier);
    let probes = contacts.iter().map(async |(&id, contact)| {
        let report = match id == node.config.id {
            true => node.report().await,
            false => {
                node.peers.ask(&Member::new(id, contact), &Request::Probe, PROBE_TIMEOUT).await
            }
        };
        report.ok().map(|report| (id, report))
    });
    (round_of(node, join_all(probes).await), contacts)
}

/// Merges the incarnations in these answers, and reads their rosters together with what the
/// transport knows of the members.
fn round_of(node: &Node, answers: Vec<Option<(NodeId, Report)>>) -> Round {
    let mut round: Round = answers.into_iter().flatten().collect();
    let eras = node.peers.transport.eras();
    if node.found_on_disk.roster.is_none() {
        node.terms.start_from(term_of_most(node, &round, &eras.present));
    }
    // A report that names a term beyond the horizon is no answer.
    round.retain(|id, report| {
        let latest = report.vote.max(report.last.map(|last| last.leader_id));
        latest.is_none_or(|vote| node.terms.check_horizon(*id, vote).is_ok())
    });
    attester::take_in(node, &mut round);
    for roster in round.values_mut().filter_map(|report| report.roster.as_mut()) {
        roster.excuse_removed(&eras);
        if !node.config.takes_bare_majority() {
            roster.widen_to(&eras);
        }
    }
    round
}

/// The highest term that a majority of the other `members` say they have reached.
fn term_of_most(node: &Node, round: &Round, members: &Members) -> u64 {
    let term = |id| round.get(id).and_then(|report| report.vote).map_or(0, |vote| vote.term);
    let mut terms: Vec<_> = members.keys().filter(|id| **id != node.config.id).map(term).collect();
    terms.sort_by_key(|term| Reverse(*term));
    terms.get(terms.len() / 2).copied().unwrap_or(0)
}
