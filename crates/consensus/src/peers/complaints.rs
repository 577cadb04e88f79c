//! Replacing a leader that can talk, but that does not log what a majority sends it.
//!
//! Heartbeats show only that the leader's own calls get through. If nobody can call it, it hears no
//! proposal, and Raft would keep it for ever. So:
//!
//! 1. A follower pings its leader, and *complains* while the pings go unanswered. A ping waits for
//!    neither Raft nor the disk, so a leader that is only slow gives no ground. Some pings are long, since a
//!    path may pass only short packets. It also complains of a leader that it has found to
//!    [censor](crate::censorship).
//! 2. While it complains, it asks the other voters whether they do. A minority can do nothing,
//!    unless so many are down that the leader has no majority without it.
//! 3. While a majority complains, each of them refuses that leader's appends, and an election follows.
//!    For a minute they also vote for it only if it answers a long ping, and has not censored.
//! 4. A censor is forgiven if nobody else is elected. The others may need its vote, which it gives
//!    to no shorter log than its own, and then it is the only leader that they can have.
//!
//! To refuse a message is always safe in Raft. And nothing here outlasts its ground, so a node that
//! saw a majority which the others did not see is not left out for long.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, join3, try_join};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::complaint_ledger::is_recent;
use super::failover::ping;
use super::refusal::{Answer, Refusal};
use crate::node::Node;
use crate::peers::failover;
use crate::peers::wire::Request;
use crate::raft::LeaderId;
use crate::{Lane, Member, NodeId, Status};

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// How long a ping may take. In the log's lane it queues behind proposals, which have all been given
/// up by then.
const PING_TIMEOUT: [(Lane, Duration); 2] =
    [(Lane::Control, Duration::from_millis(1_250)), (Lane::Log, Duration::from_secs(5))];
/// In the log's lane a ping is long unless a long one was answered this lately. That costs 2 kB a second.
const LONG_PING_INTERVAL: Duration = Duration::from_secs(5);
/// How many pings in a row must fail. One may only show that this node was paused.
const MISSED_PINGS: u32 = 2;
/// How long a voter may take to say whether it complains, and a barred candidate to answer a ping.
/// It is under the time for which a candidate waits for a vote.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(750);
/// How long a node does without a leader before it takes a censor. It is time for several elections.
const FORGIVEN_AFTER: Duration = Duration::from_secs(3);

/// Refuses a candidate that was lately shunned, unless it was only deaf and can be reached again.
pub(crate) async fn check_candidate(node: &Node, id: NodeId) -> Answer<()> {
    let (is_barred, has_censored) = {
        let mut ledger = node.complaints.0.lock();
        if node.leader_seen.lock().elapsed() > FORGIVEN_AFTER {
            ledger.censors.remove(&id);
        }
        (is_recent(ledger.barred.get(&id)), is_recent(ledger.censors.get(&id)))
    };
    if !is_barred {
        return Ok(());
    }
    let candidate = node.status.borrow().member(id).filter(|_| !has_censored);
    let candidate = candidate.ok_or(Refusal::Shunned)?;
    let short = ping(node, &candidate, Lane::Control, ANSWER_TIMEOUT);
    let long = long_ping(node, &candidate, ANSWER_TIMEOUT);
    try_join(short, long).await.map(drop).or(Err(Refusal::Shunned))
}

async fn long_ping(node: &Node, to: &Member, patience: Duration) -> Answer<()> {
    node.peers.ask(to, &Request::long_ping(), patience).await
}

/// Watches each leader in turn, until the next is heard from.
pub(crate) async fn watch_leaders(node: &Node) -> Infallible {
    // A node on an empty or old disk hears from its leader before its log says where that is.
    let leader_in = |status: &Status| {
        let contact = status.member(status.leader?)?;
        Some((LeaderId { term: status.term, node_id: contact.id }, contact))
    };
    let (mut status, mut watched) = (node.status.subscribe(), None::<(LeaderId, Member)>);
    loop {
        let watching = async {
            match watched.as_ref().filter(|(_, contact)| contact.id != node.config.id) {
                Some((leader, contact)) => watch(node, *leader, contact).await,
                None => std::future::pending().await,
            }
        };
        let known = watched.as_ref().map(|(leader, _)| *leader);
        let is_new = |now: &Status| leader_in(now).is_some_and(|(it, _)| Some(it) != known);
        let next = async { leader_in(&status.wait_for(is_new).await.expect("the node sends it")) };
        watched = tokio::select! {
            biased;
            next = next => next,
            never = watching => match never {},
        };
        let mut ledger = node.complaints.0.lock();
        (ledger.deaf, ledger.shunned) = (BTreeMap::new(), None);
        ledger.barred.retain(|_, when| is_recent(Some(when)));
        ledger.censors.retain(|_, when| is_recent(Some(when)));
    }
}

async fn watch(node: &Node, leader: LeaderId, contact: &Member) -> Infallible {
    let pings = PING_TIMEOUT.map(|lane| keep_pinging(node, leader, contact, lane));
    let failover = failover::watch(node, leader, contact);
    join3(join_all(pings), keep_polling(node, leader), failover).await.1
}

async fn keep_pinging(
    node: &Node,
    leader: LeaderId,
    contact: &Member,
    (lane, patience): (Lane, Duration),
) -> Infallible {
    let (mut missed, mut next_long) = (0, Instant::now());
    loop {
        let is_long = lane == Lane::Log && next_long <= Instant::now();
        let call = async || match is_long {
            true => long_ping(node, contact, patience).await,
            false => ping(node, contact, lane, patience).await,
        };
        // A call that is refused at once is tried again, so that it takes as long to count.
        let answered = timeout(patience, async {
            while call().await.is_err() {
                sleep(PING_INTERVAL).await;
            }
        });
        if answered.await.is_ok() {
            missed = 0;
            if is_long {
                next_long = Instant::now() + LONG_PING_INTERVAL;
            }
            node.complaints.0.lock().deaf.remove(&lane);
            sleep(PING_INTERVAL).await;
        } else if missed + 1 < MISSED_PINGS {
            missed += 1;
        } else {
            node.complaints.0.lock().deaf.insert(lane, leader);
        }
    }
}

async fn keep_polling(node: &Node, leader: LeaderId) -> Infallible {
    loop {
        sleep(PING_INTERVAL).await;
        let is_shunned = node.complaints.are_of(leader) && majority_complains(node, leader).await;
        let mut ledger = node.complaints.0.lock();
        if is_shunned {
            if ledger.shunned.is_none() {
                let leader = leader.node_id;
                tracing::warn!(node = %node.config.id, %leader, "a majority complains of the leader");
            }
            ledger.barred.insert(leader.node_id, Instant::now());
        }
        ledger.shunned = is_shunned.then_some(leader);
    }
}

/// A silent voter is of no use to the leader either. So it counts as complaining, if those who do
/// answer are a majority, and could elect another.
async fn majority_complains(node: &Node, leader: LeaderId) -> bool {
    let voters = node.status.borrow().voters.clone();
    let (majority, question) = (voters.len() / 2 + 1, Request::Complaint(leader));
    let complains = async |voter: Member| match voter.id == node.config.id {
        true => Ok(true),
        false => node.peers.ask(&voter, &question, ANSWER_TIMEOUT).await,
    };
    let others = voters.iter().filter(|(id, _)| **id != leader.node_id);
    let mut answers: FuturesUnordered<_> =
        others.map(|(id, contact)| complains(Member::new(*id, contact))).collect();
    let (mut complaining, mut content, mut silent) = (0, 0, 0);
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(true) => complaining += 1,
            Ok(false) => content += 1,
            Err(_) => silent += 1,
        }
        if complaining + content >= majority && complaining + silent >= majority {
            return true;
        }
    }
    false
}
