//! Forgotten members: a restored machine may not know whom its boot gate has to ask.
//!
//! The transport can prove a later era at any moment. So the gate keeps four rules:
//!
//! - **Every start listens** for such a proof, unless a leader has a majority without this node. That
//!   majority has listened for longer. A watermark can be restored too, so a node that has one also
//!   listens, unless any other member has been running meanwhile.
//! - **Silence proves nothing.** Where there is a [`Doubt`] about its disk, a start with no leader needs an
//!   *assurance* that no backup holds, even if it has a watermark.
//! - **A floor holds only for the [`Eras`] under which it was learnt.** If those change before the gate
//!   is open, the node takes no part in Raft until it has learnt a floor again. And the gate stays
//!   closed while the log lacks a proved change, since that change may not be the last.
//! - **A node that is catching up follows a leader only while a majority confirms the members.** Without
//!   that, the leader's key may have been removed since the floor was learnt.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::floor_eras::FloorEras;
use super::survey::Round;
use super::{PROBE_TIMEOUT, ROUND_PAUSE};
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Doubt, Eras, Member, Members};

/// How long a leader's request waits for the members to be confirmed. On a thin line the request itself
/// has held their answers up, and this is time for the round that it spoilt and for another.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The doubt about this start, unless enough members give an assurance. An attester runs Raft, or has its watermark
/// and no doubt of its own. Half of the members include one of every majority that could have gone on without this node.
pub(super) fn unassured_doubt(node: &Node, round: &Round) -> Option<Doubt> {
    let members = node.peers.transport.eras().present;
    let attesters = members.keys().filter(|id| round.get(id).is_some_and(|it| it.is_attester));
    node.doubt().filter(|_| 2 * attesters.count() < members.len())
}

/// Whether this start needs an assurance, and has had none yet.
pub(crate) fn awaits_assurance(node: &Node) -> bool {
    node.doubt().is_some() && node.raft.get().is_none()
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

/// Refuses a leader while this node is catching up, and no majority confirms the members. The node's own word
/// counts, since the others had confirmed them when it learnt its floor, and it has forgotten nothing since.
pub(crate) async fn check_members_confirm(node: &Node) -> Answer<()> {
    let is_in_doubt = || {
        node.raft.get().is_some()
            && !node.is_open()
            && node.peers.transport.unconfirmed(true).is_some()
    };
    timeout(CONFIRMATION_TIMEOUT, until(|| !is_in_doubt())).await.or(Err(Refusal::Gated))
}

/// Whether this node is catching up to a floor that it learnt under other eras than the present ones.
pub(crate) fn is_floor_outdated(node: &Node) -> bool {
    match &*node.floor_eras.lock() {
        FloorEras::NoFloor => false,
        FloorEras::Learnt(eras) => *eras != node.peers.transport.eras(),
        FloorEras::GivenUp => true,
    }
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
