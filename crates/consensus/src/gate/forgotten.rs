//! Forgotten members: a restored machine may not know whom its boot gate has to ask.
//!
//! The transport can prove a later era at any moment. So the gate keeps two rules:
//!
//! - **Every start listens** for such a proof, unless a leader has a majority without this node. That
//!   majority has listened for longer. A watermark can be restored too, so a node that has one also
//!   listens, unless any other member has been running meanwhile.
//! - **A floor holds only for the [`Eras`] under which it was learnt.** If those change before the gate
//!   is open, the node takes no part in Raft until it has learnt a floor again. And the gate stays
//!   closed while the log lacks a proved change, since that change may not be the last.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::survey::Round;
use super::{PROBE_TIMEOUT, ROUND_PAUSE};
use crate::node::Node;
use crate::peers::refusal::Refusal;
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Eras, Member, Members};

/// A node that a peer has proved to be on a backup gives forgotten members longer to call. It does not
/// if the others in `round` are a majority: they go on without it, unless their floor needs its log.
pub(super) fn listens_on(node: &Node, round: &Round) -> bool {
    let is_backup = node.found_on_disk.roster.is_some() && node.log.watermark().is_proven_old();
    is_backup
        && !node.config.trust_disk
        && !others_are_a_majority(node, round)
        && node.started.elapsed() < node.peers.transport.listening_after_a_restore()
}

/// Whether the other attesters in `round` are a majority of the members that the transport knows.
/// A roster will not do here, since a removed key can show one in which it is the only voter.
pub(super) fn others_are_a_majority(node: &Node, round: &Round) -> bool {
    let members = node.peers.transport.eras().present;
    let others = members.keys().filter(|id| **id != node.config.id);
    2 * others.filter(|id| round.get(id).is_some_and(|it| it.is_attester)).count() > members.len()
}

/// Whether another voter in `round` is running Raft, and has been shown no change that it lacks.
/// Only such a node answers a read barrier, or refuses it for not being the leader.
pub(super) async fn has_a_peer_listened(node: &Node, round: &Round, contacts: &Members) -> bool {
    let is_asked = |id| id != node.config.id && round.get(&id).is_some_and(|it| it.is_attester);
    let asks = contacts.iter().filter(|(id, _)| is_asked(**id)).map(async |(&id, contact)| {
        let peer = Member::new(id, contact);
        node.peers.ask::<LogId>(&peer, &Request::ReadIndex, PROBE_TIMEOUT).await
    });
    let mut answers: FuturesUnordered<_> = asks.collect();
    while let Some(answer) = answers.next().await {
        if matches!(answer, Ok(_) | Err(Refusal::NotLeader)) {
            return true;
        }
    }
    false
}

/// Whether this node is catching up to a floor that it learnt under other eras than the present ones.
pub(crate) fn is_floor_outdated(node: &Node) -> bool {
    node.floor_eras.lock().as_ref().is_some_and(|eras| *eras != node.peers.transport.eras())
}

/// Gives the result of `work` and the eras under which it was done, unless they change meanwhile.
pub(super) async fn under_steady_eras<T>(
    node: &Node,
    work: impl Future<Output = T>,
) -> Option<(T, Eras)> {
    let eras = node.peers.transport.eras();
    let have_changed = || eras != node.peers.transport.eras();
    tokio::select! {
        biased;
        () = until(have_changed) => None,
        done = work => (!have_changed()).then(|| (done, eras.clone())),
    }
}

pub(super) async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        sleep(ROUND_PAUSE).await;
    }
}
