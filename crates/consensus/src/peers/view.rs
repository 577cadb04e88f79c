//! A voter's side of a [linearizable read](crate::read).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::raft::{LeaderId, LogId, Raft, read_state};

/// What a voter tells a reader.
#[derive(Serialize, Deserialize)]
pub(crate) struct View {
    /// The voter has granted no later vote.
    pub(crate) vote: LeaderId,
    pub(crate) lead: Option<Lead>,
}

/// What a leader adds, once an entry of its own is committed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lead {
    pub(crate) committed: LogId,
    /// One set of voters, or two in the middle of a change.
    pub(crate) voters: Vec<BTreeSet<NodeId>>,
}

/// A node that may have forgotten a vote gives no view.
pub(crate) async fn view(node: &Node, raft: &Raft) -> Answer<View> {
    node.is_open().then_some(()).ok_or(Refusal::Gated)?;
    let vote = node.saved_vote().ok_or(Refusal::Stopped)?;
    if vote.node_id != node.config.id {
        return Ok(View { vote, lead: None });
    }
    let lead = read_state(raft, |state| {
        let is_own = |entry: &LogId| entry.leader_id == state.vote_ref().leader_id;
        let committed = state.cluster_committed().copied().filter(is_own)?;
        let voters = state.membership_state.effective().membership().get_joint_config().clone();
        state.server_state.is_leader().then_some(Lead { committed, voters })
    });
    Ok(View { vote, lead: lead.await.ok_or(Refusal::Stopped)? })
}
