//! Replaces a leader whose process has ended, without waiting for Raft's timer.
//!
//! That timer handles every other fault, and every election that fails. A leader that is merely silent
//! may only have stalled, and to depose it could cost slow disks many seconds. Before the timer runs out:
//!
//! 1. A follower whose heartbeat is overdue pings the leader.
//! 2. If the call is refused, the follower has *lost* the leader, until its next append.
//! 3. That follower asks for pre-votes, and campaigns once a majority has lost the leader too.
//!    Each of those voters waives the leader's lease.
//!
//! No read relies on the lease, and Raft still decides every real vote. So none of this bears on safety.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{VoteRequest, VoteResponse};
use openraft::type_config::alias::InstantOf;
use tokio::time::{sleep, timeout};

use super::refusal::Answer;
use super::wire::Request;
use crate::node::Node;
use crate::raft::{LeaderId, Types, Vote};
use crate::{Lane, Member};

/// A voter that refuses a pre-vote may be about to lose the leader too.
const PRE_VOTE_PAUSE: Duration = Duration::from_millis(10);

/// The vote of the leader that this node has lost, unless some leader has been heard since.
pub(crate) fn lost_leader(node: &Node) -> Option<Vote> {
    let (leader_id, heard_at) = (*node.lost_leader.0.lock())?;
    (last_heard(node) == Some(heard_at)).then_some(Vote { leader_id, committed: true })
}

fn last_heard(node: &Node) -> Option<InstantOf<Types>> {
    node.raft.get()?.metrics().borrow_watched().last_leader_contact.map(|heard_at| *heard_at)
}

pub(super) async fn watch(node: &Node, leader: LeaderId, contact: &Member) -> Infallible {
    let overdue = node.config.heartbeat_interval() * 4 / 3;
    loop {
        let heard_at = last_heard(node);
        let until_overdue = heard_at.and_then(|heard_at| overdue.checked_sub(heard_at.elapsed()));
        sleep(until_overdue.filter(|wait| !wait.is_zero()).unwrap_or(overdue)).await;
        if let Some(heard_at) = heard_at.filter(|it| last_heard(node) == Some(*it))
            && let Some(until_raft_s_timer) =
                node.config.leader_silence().checked_sub(heard_at.elapsed())
        {
            let replace = async {
                ping(node, contact, Lane::Control, Duration::MAX).await.err()?;
                *node.lost_leader.0.lock() = Some((leader, heard_at));
                campaign(node, leader).await
            };
            _ = timeout(until_raft_s_timer, replace).await;
        }
    }
}

/// Starts an election once a majority grants pre-votes. During a change of members, starts none.
async fn campaign(node: &Node, leader: LeaderId) -> Option<()> {
    let (id, status) = (node.config.id, node.status.borrow().clone());
    (status.is_settled && status.voters.contains_key(&id) && may_campaign(node, leader))
        .then_some(())?;
    let others = status.voters.iter().filter(|(voter, _)| ![id, leader.node_id].contains(voter));
    let others: Vec<_> = others.map(|(voter, contact)| Member::new(*voter, contact)).collect();
    let elect = async {
        let pre_votes = others.iter().map(|voter| until_granted(node, leader, voter));
        let mut pre_votes: FuturesUnordered<_> = pre_votes.collect();
        for _ in 0..status.voters.len() / 2 {
            pre_votes.next().await??;
        }
        let _voting = node.voting.lock().await;
        may_campaign(node, leader).then_some(())?;
        tracing::info!(node = %id, leader = %leader.node_id, "a majority has lost the leader");
        let with_pre_vote = false;
        node.raft.get()?.trigger().elect(with_pre_vote).await.ok()
    };
    // Followers do not use the log's lane between them. Connecting now saves the next leader's
    // first append, and the first proposal to that leader, two round trips each.
    let connect = |voter| ping(node, voter, Lane::Log, node.config.election_timeout);
    join(elect, join_all(others.iter().map(connect))).await.0
}

/// Whether `leader` is still lost, no candidate has appeared, and this node is fit to lead.
fn may_campaign(node: &Node, leader: LeaderId) -> bool {
    lost_leader(node).is_some()
        && node.saved_vote() == Some(leader)
        && node.truce.check_standing().is_ok()
        && node.may_lead()
}

/// Asks `voter` until it grants a pre-vote. Gives nothing once this node may no longer campaign.
async fn until_granted(node: &Node, leader: LeaderId, voter: &Member) -> Option<()> {
    let leader_id = LeaderId { term: leader.term.checked_add(1)?, node_id: node.config.id };
    while may_campaign(node, leader) {
        let vote = Vote { leader_id, committed: false };
        let ballot = VoteRequest::new(vote, node.report().await.ok()?.last);
        let request = Request::PreVote(ballot, node.lineage.lock().clone());
        let answer = node.peers.ask(voter, &request, node.config.leader_silence()).await;
        if let Ok(VoteResponse::<Types> { vote, vote_granted: true, .. }) = answer {
            node.seen_votes.lock().note(voter.id, vote.leader_id);
            return Some(());
        }
        sleep(PRE_VOTE_PAUSE).await;
    }
    None
}

pub(super) async fn ping(node: &Node, to: &Member, lane: Lane, patience: Duration) -> Answer<()> {
    node.peers
        .ask(to, &Request::Ping { ballast: (lane == Lane::Log).then(Bytes::new) }, patience)
        .await
}
