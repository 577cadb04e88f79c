//! Changing who leads and who belongs.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use crate::member::Seat;
use crate::node::Node;
use crate::peers::leader;
use crate::raft::Raft;
use crate::{Members, NodeId, Unavailable};

/// Long enough to send a newcomer a large snapshot.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

/// Passes the lead to the voter with the longest log, if this node leads and is not alone.
pub(crate) async fn hand_over(node: &Node) -> Result<(), Unavailable> {
    let id = node.config.id;
    let Some(raft) = node.raft.get() else { return Ok(()) };
    let Some(heir) = heir(raft, id) else { return Ok(()) };
    raft.trigger().transfer_leader(heir).await.or(Err(Unavailable::Stopped))?;
    let mut status = node.status.subscribe();
    let succeeded = status.wait_for(|status| status.leader.is_some_and(|leader| leader != id));
    timeout(leader::TIMEOUT, succeeded).await.map(drop).or(Err(Unavailable::TimedOut))
}

fn heir(raft: &Raft, id: NodeId) -> Option<NodeId> {
    let figures = raft.metrics().borrow_watched().clone();
    let (matched, heard) = (figures.replication?, figures.heartbeat?);
    let others = figures.membership_config.voter_ids().filter(|voter| *voter != id);
    others.max_by_key(|voter| (matched.get(voter).copied(), heard.get(voter).copied()))
}

/// Newcomers catch up as learners and are then named as next to vote. The voters change by joint
/// consensus, and those who leave are learners again before they are dropped. The boot gate relies
/// on these stages: it waits for a node from before it may campaign, until it cannot be leading.
///
/// Every stage is safe to repeat, so the next leader can finish what this one began.
pub(crate) async fn change(
    node: &Node,
    voters: Members,
    learners: Members,
) -> Result<(), Unavailable> {
    let raft = node.raft.get().filter(|raft| raft.is_leader()).ok_or(Unavailable::NotLeader)?;
    let wanted: BTreeSet<NodeId> = voters.keys().copied().collect();
    let present: BTreeSet<NodeId> = raft.voter_ids().chain(raft.learner_ids()).collect();
    let newcomers: BTreeSet<NodeId> = &wanted - &present;

    let everyone: Members = voters.into_iter().chain(learners).collect();
    let mut learning = learning(raft, &everyone);
    let admitted = commit(raft, seat(&everyone, &learning)).await?;
    let patience = raft.wait(Some(CATCH_UP_TIMEOUT));
    let caught_up = patience.metrics(
        |figures| {
            let Some(matched) = &figures.replication else { return true };
            let is_current =
                |id: &NodeId| matched.get(id).is_some_and(|last| *last >= Some(admitted));
            let current = wanted.iter().filter(|id| is_current(id)).count();
            newcomers.iter().all(is_current) && 2 * current > wanted.len()
        },
        "newcomers catch up",
    );
    if caught_up.await.is_err() {
        commit(raft, ChangeMembers::RemoveNodes(newcomers)).await?;
        return Err(Unavailable::TimedOut);
    }

    if !learning.is_disjoint(&wanted) {
        learning = &learning - &wanted;
        commit(raft, seat(&everyone, &learning)).await?;
    }
    commit(raft, ChangeMembers::ReplaceAllVoters(wanted.clone())).await?;
    if !wanted.contains(&node.config.id) {
        hand_over(node).await?;
        return Err(Unavailable::NotLeader);
    }
    let leavers = raft.learner_ids().filter(|id| !everyone.contains_key(id)).collect();
    commit(raft, ChangeMembers::RemoveNodes(leavers)).await?;
    // A disk does not say what is committed, but a membership on it shows that the one before is.
    // So after this repeat, any one disk can tell a cold start not to wait for those who left.
    commit(raft, seat(&everyone, &learning)).await.map(drop)
}

/// Those of `members` that have never been next to vote.
fn learning(raft: &Raft, members: &Members) -> BTreeSet<NodeId> {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let seat_of = |id| stored.membership().get_node(id).map(|seat| Seat::read(seat));
    members.keys().filter(|id| seat_of(id).is_none_or(|seat| seat.is_learning)).copied().collect()
}

fn seat(members: &Members, learning: &BTreeSet<NodeId>) -> ChangeMembers<NodeId, String> {
    let seats = members
        .iter()
        .map(|(id, contact)| (*id, Seat { contact, is_learning: learning.contains(id) }.write()));
    ChangeMembers::SetNodes(seats.collect())
}

async fn commit(
    raft: &Raft,
    change: ChangeMembers<NodeId, String>,
) -> Result<crate::raft::LogId, Unavailable> {
    let keep_leavers_as_learners = true;
    let changed =
        timeout(leader::TIMEOUT, raft.change_membership(change, keep_leavers_as_learners));
    match changed.await.or(Err(Unavailable::TimedOut))? {
        Ok(written) => Ok(written.log_id),
        Err(error) if error.forward_to_leader().is_some() => Err(Unavailable::NotLeader),
        Err(error) => {
            tracing::warn!("the membership did not change: {error}");
            Err(Unavailable::Overloaded)
        }
    }
}
