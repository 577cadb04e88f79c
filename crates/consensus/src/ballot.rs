//! Two reasons to turn a candidate away that Raft does not know.

use openraft::raft::{VoteRequest, VoteResponse};
use tokio::time::Instant;

use crate::node::Node;
use crate::raft::{Raft, Types};
use crate::wire::{Answer, Refusal};

type Ballot = VoteRequest<Types>;

pub(crate) async fn vote(node: &Node, raft: &Raft, ballot: Ballot) -> Answer<VoteResponse<Types>> {
    check_floor(node, &ballot)?;
    let response = raft.vote(ballot).await.or(Err(Refusal::Stopped))?;
    if response.vote_granted {
        *node.voted.lock() = Some(Instant::now());
    }
    Ok(response)
}

/// A node that has just voted gives its candidate time to win. Otherwise, on slow links, a second
/// candidate sets out in the round trip before the winner is heard from, deposes it, and cannot
/// win itself; and the cluster sits out a second timeout.
pub(crate) async fn pre_vote(
    node: &Node,
    raft: &Raft,
    ballot: Ballot,
) -> Answer<VoteResponse<Types>> {
    check_floor(node, &ballot)?;
    if node.voted.lock().is_some_and(|voted| voted.elapsed() < node.config.election_timeout) {
        return Err(Refusal::JustVoted);
    }
    raft.pre_vote(ballot).await.or(Err(Refusal::Stopped))
}

/// Raft compares a candidate's log with ours. The boot gate compares it with what ours should be.
fn check_floor(node: &Node, ballot: &Ballot) -> Answer<()> {
    (ballot.last_log_id >= *node.log_floor.lock()).then_some(()).ok_or(Refusal::Gated)
}
