//! Reasons to turn a candidate away that Raft does not know.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{VoteRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::NodeId;
use crate::gate::partial::may_vote;
use crate::node::Node;
use crate::peers::wire::{Answer, Refusal};
use crate::peers::{complaints, failover};
use crate::raft::{LeaderId, Raft, Types};

type Ballot = VoteRequest<Types>;

/// Gives a candidate that has asked for real votes the time to win.
///
/// It has passed a pre-vote, so it very likely will. But on slow links a second candidate can set
/// out in the round trip before the winner is heard from, depose it, and fail to win itself; then
/// the cluster sits out a second timeout. So for a while no pre-vote succeeds, ours or another's.
#[derive(Clone, Default)]
pub(crate) struct Truce {
    until: Arc<Mutex<Option<Instant>>>,
}

impl Truce {
    fn begin(&self, length: Duration) {
        *self.until.lock() = Some(Instant::now() + length);
    }

    pub(crate) fn check(&self) -> Answer<()> {
        let over = self.until.lock().is_none_or(|until| until <= Instant::now());
        over.then_some(()).ok_or(Refusal::Electing)
    }
}

/// The votes that the others were seen to hold, in their answers to pre-votes. See [`may_vote`].
#[derive(Default)]
pub(crate) struct SeenVotes {
    latest: BTreeMap<NodeId, LeaderId>,
    campaign: Option<LeaderId>,
    before_campaign: BTreeMap<NodeId, LeaderId>,
}

impl SeenVotes {
    pub(crate) fn note(&mut self, voter: NodeId, vote: LeaderId) {
        self.latest.insert(voter, vote);
    }

    /// What had been seen of `voter` before the first request of this `campaign` was sent.
    pub(super) fn before(&mut self, campaign: LeaderId, voter: NodeId) -> Option<LeaderId> {
        if self.campaign < Some(campaign) {
            (self.campaign, self.before_campaign) = (Some(campaign), self.latest.clone());
        }
        self.before_campaign.get(&voter).copied().filter(|_| self.campaign == Some(campaign))
    }
}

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
    node.truce.begin(node.config.election_timeout);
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
    node.truce.check()?;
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
