//! Asking whoever leads, across changes of leader.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout_at};

use super::refusal::{Answer, Refusal};
use crate::node::Node;
use crate::peers::codec;
use crate::peers::serve;
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Member, NodeId, Status, Unavailable};

/// The longest that a proposal or a read is kept waiting.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Repeats a request until a leader answers it.
///
/// A frozen leader never answers, so an attempt is dropped as soon as the leader changes. Callers
/// are held through an election, but once this node has been without a leader for longer than an
/// election takes, they are turned away at once to try another node.
pub(crate) async fn ask(node: &Node, request: impl Fn() -> Request) -> Result<LogId, Unavailable> {
    let mut status = node.status.subscribe();
    loop {
        let give_up = *node.leader_seen.lock() + node.config.leader_silence() * 2;
        let found = timeout_at(give_up, status.wait_for(|status| status.leader.is_some())).await;
        let known =
            found.or(Err(Unavailable::NoLeader))?.expect("the node holds the sender").clone();
        let deposed = |now: &Status| (now.leader, now.term) != (known.leader, known.term);
        tokio::select! {
            biased;
            _ = async { status.wait_for(deposed).await.is_ok() } => continue,
            answer = attempt(node, &known, request()) => if let Ok(log_id) = answer {
                return Ok(log_id);
            },
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn attempt(node: &Node, status: &Status, request: Request) -> Answer<LogId> {
    let leader = status.leader.ok_or(Refusal::NotLeader)?;
    ask_member(node, status, leader, request).await
}

/// Asks one member, who may be this node.
pub(crate) async fn ask_member<T: DeserializeOwned>(
    node: &Node,
    status: &Status,
    member: NodeId,
    request: Request,
) -> Answer<T> {
    if member == node.config.id {
        return codec::decode(&serve::answer(node, member, request).await?)?;
    }
    let contact = status.contact(member).ok_or(Refusal::Unreachable)?;
    // A request lost on a link that is otherwise well gets a second chance.
    node.peers.ask(&Member::new(member, contact), &request, TIMEOUT / 2).await
}
