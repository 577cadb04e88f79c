//! Reasons to turn a candidate away that Raft does not know.

use openraft::raft::{VoteRequest, VoteResponse};

use crate::gate::partial::may_vote;
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::{complaints, failover};
use crate::raft::{LeaderId, Raft, Types};

type Ballot = VoteRequest<Types>;

pub(crate) async fn vote(
    node: &Node,
    raft: &Raft,
    mut ballot: Ballot,
    seen: Option<LeaderId>,
) -> Answer<VoteResponse<Types>> {
    check_floor(node, &ballot)?;
    complaints::check_candidate(node, ballot.vote.leader_id.node_id).await?;
    let _voting = node.voting.lock().await;
    if node.config.old_disks.is_some() {
        let own = node.report().await?;
        may_vote(own.vote, own.last, seen).then_some(()).ok_or(Refusal::Electing)?;
    }
    node.truce.begin();
    // Raft waives a leader's lease for the successor whom that leader has chosen.
    ballot.leadership_transfer_from =
        ballot.leadership_transfer_from.or(failover::lost_leader(node));
    raft.vote(ballot).await.or(Err(Refusal::Stopped))
}

pub(crate) async fn pre_vote(
    node: &Node,
    raft: &Raft,
    ballot: Ballot,
) -> Answer<VoteResponse<Types>> {
    check_floor(node, &ballot)?;
    complaints::check_candidate(node, ballot.vote.leader_id.node_id).await?;
    node.truce.check_granting()?;
    let response = judge_pre_vote(node, raft, ballot).await?;
    // Raft may have been asked for a real vote first, and have waited for the disk since.
    node.truce.check_granting()?;
    if response.vote_granted {
        node.truce.give_way();
    }
    Ok(response)
}

async fn judge_pre_vote(node: &Node, raft: &Raft, ballot: Ballot) -> Answer<VoteResponse<Types>> {
    if let Some(vote) = failover::lost_leader(node) {
        // Raft would grant no pre-vote until that leader's lease had run out.
        let own = node.report().await?;
        if own.vote == Some(vote.leader_id) && ballot.vote > vote && ballot.last_log_id >= own.last
        {
            return Ok(VoteResponse::new(vote, own.last, true));
        }
    }
    raft.pre_vote(ballot).await.or(Err(Refusal::Stopped))
}

/// Raft compares a candidate's log with ours. The boot gate compares it with what ours should be.
fn check_floor(node: &Node, ballot: &Ballot) -> Answer<()> {
    (ballot.last_log_id >= *node.log_floor.lock()).then_some(()).ok_or(Refusal::Gated)
}
