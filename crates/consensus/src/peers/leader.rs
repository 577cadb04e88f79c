//! Asking whoever leads, across changes of leader.

use tokio::time::{sleep, timeout_at};

use crate::node::Node;
use crate::peers::serve;
use crate::peers::wire::{self, Answer, Refusal, Request};
use crate::raft::LogId;
use crate::timeouts::{ATTEMPT_TIMEOUT, NO_LEADER_TIMEOUT, RETRY_PAUSE};
use crate::{Member, Status, Unavailable};

/// Repeats a request until a leader answers it.
///
/// A frozen leader never answers, so an attempt is dropped as soon as the leader changes. Callers
/// are held through an election, but once this node has been without a leader for longer than an
/// election takes, they are turned away at once to try another node.
pub(crate) async fn ask(node: &Node, request: impl Fn() -> Request) -> Result<LogId, Unavailable> {
    let mut status = node.status.subscribe();
    loop {
        let give_up = *node.leader_seen.lock() + NO_LEADER_TIMEOUT;
        let found = timeout_at(give_up, status.wait_for(|status| status.leader.is_some())).await;
        let known =
            found.or(Err(Unavailable::NoLeader))?.expect("the node holds the sender").clone();
        let deposed = |now: &Status| (now.leader, now.term) != (known.leader, known.term);
        let attempts = async {
            loop {
                match attempt(node, &known, request()).await {
                    Ok(log_id) => return log_id,
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        };
        tokio::select! {
            biased;
            _ = async { status.wait_for(deposed).await.is_ok() } => {}
            log_id = attempts => return Ok(log_id),
        }
    }
}

async fn attempt(node: &Node, status: &Status, request: Request) -> Answer<LogId> {
    let leader = status.leader.ok_or(Refusal::NotLeader)?;
    if leader == node.config.id {
        return wire::decode(&serve::answer(node, leader, request).await?)?;
    }
    let contact = status.contact(leader).ok_or(Refusal::Unreachable)?;
    node.peers.ask(&Member::new(leader, contact), &request, ATTEMPT_TIMEOUT).await
}
