//! Answering candidates, with the reasons to refuse one that openraft does not know.

use std::collections::BTreeMap;

use openraft::raft::{VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::NodeId;
use crate::gate::partial::may_vote;
use crate::node::Node;
use crate::peers::wire::{Answer, Refusal};
use crate::raft::{LeaderId, LogId, Raft, Types, Vote};

type Ballot = VoteRequest<Types>;

/// The answer to a request for a pre-vote. It binds the voter to nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct PreVote {
    pub(super) vote: LeaderId,
    pub(super) supports_leader: bool,
    pub(super) is_granted: bool,
}

/// Raft's state at one moment.
pub(super) struct OwnState {
    pub(super) vote: Vote,
    pub(super) last: Option<LogId>,
    /// A voter that is being removed counts until that is committed.
    pub(super) is_voter: bool,
}

pub(super) async fn own_state(raft: &Raft, id: NodeId) -> Answer<OwnState> {
    let own = raft.with_raft_state(move |state| {
        let members = [state.membership_state.effective(), state.membership_state.committed()];
        OwnState {
            vote: *state.vote_ref(),
            last: state.log_ids.last().copied(),
            is_voter: members.iter().any(|members| members.voter_ids().any(|voter| voter == id)),
        }
    });
    own.await.or(Err(Refusal::Stopped))
}

/// The votes that the others were seen to hold, in their answers to pre-votes. See [`may_vote`].
#[derive(Default)]
pub(crate) struct SeenVotes {
    latest: BTreeMap<NodeId, LeaderId>,
    campaign: Option<LeaderId>,
    before_campaign: BTreeMap<NodeId, LeaderId>,
}

impl SeenVotes {
    pub(super) fn note(&mut self, voter: NodeId, vote: LeaderId) {
        self.latest.insert(voter, vote);
    }

    /// What had been seen of `voter` before the first request of this `campaign` was sent.
    pub(crate) fn before(&mut self, campaign: LeaderId, voter: NodeId) -> Option<LeaderId> {
        if self.campaign < Some(campaign) {
            (self.campaign, self.before_campaign) = (Some(campaign), self.latest.clone());
        }
        self.before_campaign.get(&voter).copied().filter(|_| self.campaign == Some(campaign))
    }
}

pub(crate) async fn vote(
    node: &Node,
    raft: &Raft,
    ballot: Ballot,
    seen: Option<LeaderId>,
) -> Answer<VoteResponse<Types>> {
    check_floor(node, &ballot)?;
    let _voting = node.voting.lock().await;
    if node.config.old_disks.is_some() {
        let own = node.report().await?;
        may_vote(own.vote, own.last, seen).then_some(()).ok_or(Refusal::Electing)?;
    }
    let candidate = ballot.vote.leader_id.node_id;
    node.election.lock().may_vote_for(candidate).then_some(()).ok_or(Refusal::Suspected)?;
    let response = submit(node, raft, ballot).await?;
    if response.vote_granted {
        node.election.lock().suspects.remove(candidate);
    }
    Ok(response)
}

/// Gives Raft a request for a vote. Raft refuses all but its leader's chosen successor for a fixed
/// time after each heartbeat, so a node that supports no leader presents the candidate as that.
pub(crate) async fn submit(
    node: &Node,
    raft: &Raft,
    mut ballot: Ballot,
) -> Answer<VoteResponse<Types>> {
    let vote = own_state(raft, node.config.id).await?.vote;
    {
        let mut election = node.election.lock();
        election.observe(vote);
        if !election.supports_leader() {
            ballot.leadership_transfer_from = Some(vote);
        }
    }
    raft.vote(ballot).await.or(Err(Refusal::Stopped))
}

/// Terms are not compared. A candidate that is behind learns the term from the real vote.
pub(crate) async fn pre_vote(node: &Node, raft: &Raft, ballot: Ballot) -> Answer<PreVote> {
    check_floor(node, &ballot)?;
    let own = own_state(raft, node.config.id).await?;
    let LeaderId { term, node_id: candidate } = ballot.vote.leader_id;
    let (mut election, now) = (node.election.lock(), Instant::now());
    election.observe(own.vote);
    let has_stepped_down =
        election.detector.leader.is_some_and(|it| it.node_id == candidate && it.term < term);
    let is_granted = (has_stepped_down || !election.takes_appends())
        && election.campaign_ends <= now
        && election.may_vote_for(candidate)
        && ballot.last_log_id >= own.last;
    let is_ahead = (own.last, node.config.id) > (ballot.last_log_id, candidate);
    if is_granted && !(election.is_asking && is_ahead) && election.deferred_to.insert(candidate) {
        election.deferred_until = election.deferred_until.max(now + election.timeout());
    }
    let supports_leader = election.supports_leader() && !has_stepped_down;
    Ok(PreVote { vote: own.vote.leader_id, supports_leader, is_granted })
}

/// Raft compares a candidate's log with ours. The boot gate compares it with what ours should be.
fn check_floor(node: &Node, ballot: &Ballot) -> Answer<()> {
    (ballot.last_log_id >= *node.log_floor.lock()).then_some(()).ok_or(Refusal::Gated)
}
