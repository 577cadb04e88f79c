//! Asking for [incarnations](super::incarnation) and telling of them, on both sides of the call.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;

use super::attestation::{dismiss_superseded, is_announced, is_vouched_for};
use super::forgotten::{has_a_peer_listened, is_floor_outdated, unassured_doubt};
use super::incarnation::{Incarnations, Run};
use super::survey::{Report, Round, newest_roster, steady};
use super::{
    Freshness, PROBE_TIMEOUT, ROUND_PAUSE, Roster, comparison, contacts_in, counts_itself, probe,
    round_of, unconfirmed,
};
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::wire::Request;
use crate::{Fatal, Gate, Member, NodeId};

/// How often a running node tries the members that have yet to hear of its incarnation.
const TELLING_PAUSE: Duration = Duration::from_secs(1);

/// Whether the key has not run since the watermark was written, elsewhere or on this machine before
/// a restore. If it has, the watermark is given up.
///
/// It asks for as long as it takes. Those who are no attesters yet get through their own gates with
/// this node's answers, and then are.
pub(super) async fn is_latest(node: &Node) -> Result<bool, Fatal> {
    let mut round = Round::from([(node.config.id, node.found_on_disk.clone())]);
    loop {
        if let Some(awaited) = unconfirmed(node) {
            node.set_gate(Gate::WaitingFor(awaited));
        } else {
            let (has_listened, eras) =
                (node.peers.transport.has_listened(), node.peers.transport.eras());
            let contacts;
            let comparing = comparison::compare(node, contacts_in(node, &round));
            ((round, contacts), ()) = join(probe(node, &round), comparing).await;
            if is_superseded(node) || node.log.watermark().is_restored() {
                *node.freshness.lock() = Freshness::Old;
                return node.log.watermark().give_up(node.boot()).await.map(|()| Ok(false))?;
            }
            let doubt = unassured_doubt(node, &round);
            // With an assurance, its watermark is as good as anybody's.
            round.entry(node.config.id).and_modify(|own| own.is_attester |= doubt.is_none());
            if doubt.is_none()
                && is_vouched_for(&round)
                && (has_listened || has_a_peer_listened(node, &round, &contacts).await)
                && eras == node.peers.transport.eras()
            {
                return Ok(true);
            }
            node.set_gate(match doubt.filter(|_| has_listened) {
                Some(doubt) => Gate::WaitingForAssurance(doubt),
                None => Gate::WaitingFor(voters_without(&round, |it| it.is_attester)),
            });
        }
        sleep(ROUND_PAUSE).await;
    }
}

/// Takes an incarnation above all that have been merged, and has enough of the others sync it.
/// `known` is the round of probes by which the gate was passed.
///
/// Each must answer twice without restarting in between. Otherwise one could lose the incarnation
/// and merge the others' tables before it is in those.
///
/// An earlier start may have died while it did this, so its incarnation is announced first. Otherwise
/// several could leave a high one with a few, who would later take the running node for superseded.
pub(super) async fn announce(node: &Node, known: &Round) -> Result<(), Fatal> {
    let (id, mut earlier, mut has_warned) = (node.config.id, Round::new(), false);
    let mut contacts = contacts_in(node, known);
    // Those who were silent a moment ago would only hold up a first attempt.
    contacts.retain(|id, _| known.contains_key(id));
    let is_enough = |round: &Round| {
        let (own, highest) = ((id, counts_itself(node)), node.log.incarnation_of(id));
        is_announced(round, own, highest, node.config.old_disks)
    };
    let has_latest = || node.log.watermark().incarnation() > 0 && !is_superseded(node);
    let mut latest = known.clone();
    loop {
        if !has_latest() && is_enough(&latest) {
            let next = node.log.incarnation_of(id).saturating_add(1);
            let signature = node.peers.transport.sign(&Run::statement(next));
            node.log.merge(&Incarnations::only(id, next, signature))?;
            node.log.watermark().note_incarnation(next)?;
            earlier.clear();
        }
        let asks = contacts.iter().map(|(&peer, contact)| tell(node, Member::new(peer, contact)));
        latest = round_of(node, join_all(asks).await);
        if is_enough(&steady(&earlier, &latest)) && has_latest() {
            return Ok(());
        }
        if !is_enough(&latest) || !earlier.is_empty() {
            if !is_enough(&latest) && !std::mem::replace(&mut has_warned, true) {
                let awaited = voters_without(&latest, |_| true);
                tracing::warn!(node = %id, ?awaited, "waiting for more members to note this start");
            }
            contacts.extend(contacts_in(node, known).into_iter().chain(contacts_in(node, &latest)));
            sleep(ROUND_PAUSE).await;
        }
        earlier = latest.clone();
    }
}

/// Merges the tables in these answers. One whose table is not believed is no attester.
pub(super) fn take_in(node: &Node, round: &mut Round) {
    take_word_for_voters(node, round);
    for (&id, report) in round.iter_mut() {
        let is_voter = node.terms.is_voter(id);
        report.is_attester &= is_voter;
        // A failed write raises the alarm, which stops the node.
        _ = node.peers.hear(id, is_voter, &report.incarnations);
    }
    dismiss_superseded(round, &node.log.incarnations());
}

/// This node may lack the entries that made somebody a voter, and have to take another's word.
///
/// Whoever the gate waits for may also stand for election. A newcomer that is next to vote may be
/// alone in holding its promotion, and then only it can reach the floor.
fn take_word_for_voters(node: &Node, round: &Round) {
    let known = round.iter().filter(|(id, _)| node.terms.is_known_voter(**id));
    let rosters = known.filter_map(|(_, report)| report.roster.as_ref());
    let newest = rosters.max_by_key(|roster| roster.entry);
    node.terms.take_word_for(newest.map(Roster::contenders).unwrap_or_default());
}

/// Tells every member of this run, and stops the node if it hears of a later one.
pub(crate) async fn keep_telling(node: &Node) -> Fatal {
    let mut told = BTreeSet::from([node.config.id]);
    // With an outdated floor the node has no incarnation, and is about to take a higher one.
    while !is_superseded(node) || is_floor_outdated(node) {
        let status = node.status.borrow().clone();
        // A later run is one reason for which nobody would lead this one.
        let is_due = |id: &NodeId| status.leader.is_none() || !told.contains(id);
        let due = status.voters.iter().chain(&status.learners).filter(|(id, _)| is_due(id));
        let asks = due.map(|(&id, contact)| tell(node, Member::new(id, contact)));
        let round: Round = join_all(asks).await.into_iter().flatten().collect();
        // Nobody may be able to lead it but a newcomer whose promotion it has missed.
        if status.gate == Gate::Open && status.leader.is_none_or(|it| node.terms.is_known_voter(it))
        {
            take_word_for_voters(node, &round);
        }
        for (id, report) in round {
            told.insert(id);
            _ = node.peers.hear(id, node.terms.is_voter(id), &report.incarnations);
        }
        sleep(TELLING_PAUSE).await;
    }
    Fatal::Superseded
}

/// Answers once what `from` has told is on disk.
pub(crate) async fn answer(node: &Node, from: NodeId, told: &Incarnations) -> Answer<Report> {
    let knows_members = node.raft.get().is_some() || unconfirmed(node).is_none();
    let is_voter = knows_members && node.terms.is_voter(from);
    node.peers.hear(from, is_voter, told).or(Err(Refusal::Stopped))?;
    node.log.sync_incarnations().await.or(Err(Refusal::Stopped))?;
    node.report().await
}

async fn tell(node: &Node, peer: Member) -> Option<(NodeId, Report)> {
    let own = node.log.incarnations().about(node.config.id);
    let report = match peer.id == node.config.id {
        true => answer(node, peer.id, &own).await,
        false => node.peers.ask(&peer, &Request::Attest(own), PROBE_TIMEOUT).await,
    };
    Some((peer.id, report.ok()?))
}

fn is_superseded(node: &Node) -> bool {
    node.log.incarnation_of(node.config.id) > node.log.watermark().incarnation()
}

fn voters_without(round: &Round, answer: impl Fn(&Report) -> bool) -> BTreeSet<NodeId> {
    let voters = newest_roster(round).into_iter().flat_map(|roster| roster.voters.iter().flatten());
    voters.filter(|id| !round.get(id).is_some_and(&answer)).copied().collect()
}
