//! The task that watches the leader, asks for pre-votes and starts campaigns.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{Instant as _, RaftMetrics};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::voter::{PreVote, own_state};
use crate::node::Node;
use crate::peers::wire::{Answer, Request};
use crate::raft::{LeaderId, Raft, StoredMembership, Types, Vote};
use crate::timeouts::{
    CONTROL_TIMEOUT, MAX_PRE_VOTE_PAUSE, MIN_PRE_VOTE_PAUSE, QUORUM_TIMEOUT, TICK,
};
use crate::{Member, NodeId};

/// Pre-votes are asked for afresh whenever one of these changes.
type Candidacy = Option<(Vote, Arc<StoredMembership>)>;

pub(crate) async fn run(node: &Node, raft: &Raft) -> Infallible {
    let (candidacy, mut changes) = watch::channel(None);
    let campaigns = async {
        loop {
            let candidacy: Candidacy = changes.borrow_and_update().clone();
            node.election.lock().is_asking = candidacy.is_some();
            let campaign = async {
                if let Some((_, members)) = candidacy {
                    _ = tokio::join!(
                        campaign(node, raft, &members),
                        open_log_lanes(node, &members)
                    );
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                never = campaign => return never,
            }
        }
    };
    tokio::select! {
        biased;
        never = tick(node, raft, candidacy) => never,
        never = campaigns => never,
    }
}

/// Counts the leader's silence, and says when this node should be asking for pre-votes.
async fn tick(node: &Node, raft: &Raft, candidacy: watch::Sender<Candidacy>) -> Infallible {
    let (figures, mut last_not_leading) = (raft.metrics(), Instant::now());
    loop {
        sleep(TICK).await;
        let (is_open, now) = (node.is_open(), Instant::now());
        let (figures, mut election) = (figures.borrow_watched(), node.election.lock());
        let RaftMetrics::<Types> { vote, membership_config: members, .. } = &*figures;
        let (is_leader, is_alone) =
            (figures.state.is_leader(), members.voter_ids().eq([node.config.id]));
        if !is_leader {
            last_not_leading = now;
        }
        let unacknowledged =
            figures.last_quorum_acked.map_or(now - last_not_leading, |acked| acked.elapsed());
        election.has_quorum = is_leader && (is_alone || unacknowledged < QUORUM_TIMEOUT);
        election.detector.tick(now);
        if election.has_quorum {
            election.hear(vote.leader_id, now);
        }
        election.observe(*vote);

        let has_nobody_to_wait_for = is_alone && election.detector.leader.is_none();
        let asks = is_open && !is_leader && (has_nobody_to_wait_for || !election.supports_leader());
        let wanted = asks.then(|| (*vote, members.clone()));
        candidacy.send_if_modified(|last| std::mem::replace(last, wanted) != *last);
    }
}

/// Asks until a majority's latest answers are grants, and then has Raft campaign.
async fn campaign(node: &Node, raft: &Raft, members: &StoredMembership) -> Answer<()> {
    let (id, began) = (node.config.id, Instant::now());
    if !own_state(raft, id).await?.is_voter {
        return Ok(());
    }
    let asking = other_voters(node, members).map(|voter| {
        Box::pin(stream::unfold((voter, false), move |(voter, has_asked)| async move {
            if has_asked {
                sleep((began.elapsed() / 8).clamp(MIN_PRE_VOTE_PAUSE, MAX_PRE_VOTE_PAUSE)).await;
            }
            Some(((voter.id, ask(node, raft, &voter).await.ok()), (voter, true)))
        }))
    });
    let (mut asking, mut answers) = (stream::select_all(asking), BTreeMap::new());
    loop {
        let is_majority = |counts: fn(&PreVote) -> bool| {
            let counts = |voter: &&NodeId| {
                **voter == id || answers.get(*voter).and_then(Option::as_ref).is_some_and(counts)
            };
            let has_most = |all: &BTreeSet<_>| 2 * all.iter().filter(counts).count() > all.len();
            members.membership().get_joint_config().iter().all(has_most)
        };
        if is_majority(|answer| !answer.supports_leader) {
            let mut election = node.election.lock();
            election.leaderless_until = Instant::now() + election.timeout();
        }
        if is_majority(|answer| answer.is_granted) && start(node, raft, answers.is_empty()).await? {
            return Ok(());
        }
        tokio::select! {
            biased;
            Some((voter, answer)) = asking.next() => drop(answers.insert(voter, answer)),
            () = sleep(MAX_PRE_VOTE_PAUSE) => {}
        }
    }
}

async fn ask(node: &Node, raft: &Raft, voter: &Member) -> Answer<PreVote> {
    let own = own_state(raft, node.config.id).await?;
    let term = own.vote.leader_id.term.saturating_add(1);
    let vote = Vote { leader_id: LeaderId { term, node_id: node.config.id }, committed: false };
    let request = Request::PreVote(VoteRequest::new(vote, own.last), node.lineage.lock().clone());
    let answer: PreVote = node.peers.ask(voter, &request, CONTROL_TIMEOUT).await?;
    node.election.lock().seen_votes.note(voter.id, answer.vote);
    Ok(answer)
}

/// Starts a real election, unless a leader or another candidate has appeared meanwhile.
async fn start(node: &Node, raft: &Raft, is_alone: bool) -> Answer<bool> {
    let _voting = node.voting.lock().await;
    let vote = own_state(raft, node.config.id).await?.vote;
    {
        let mut election = node.election.lock();
        election.observe(vote);
        if Instant::now() < election.deferred_until || !is_alone && election.supports_leader() {
            return Ok(false);
        }
        let (silence, timeout) = (election.detector.silence, election.timeout());
        tracing::info!(node = %node.config.id, ?silence, ?timeout, "campaigning");
    }
    let with_pre_vote = false;
    Ok(raft.trigger().elect(with_pre_vote).await.is_ok())
}

/// Followers do not use this lane between them. Connecting now saves the next leader's first
/// append, and the first proposal to it, two round trips each.
async fn open_log_lanes(node: &Node, members: &StoredMembership) {
    let open = async |voter| node.peers.ask::<()>(&voter, &Request::Ping, CONTROL_TIMEOUT).await;
    join_all(other_voters(node, members).map(open)).await;
}

fn other_voters(node: &Node, members: &StoredMembership) -> impl Iterator<Item = Member> {
    let others = members.voter_ids().filter(|voter| *voter != node.config.id);
    others.filter_map(|voter| Some(Member::new(voter, members.get_node(&voter)?)))
}
