//! The requests in which peers compare their [observations](super::observations).

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::PROBE_TIMEOUT;
use super::observations::Moments;
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::wire::Request;
use crate::{Fatal, Member, Members, NodeId};

/// Answers a peer that compares moments.
pub(crate) fn answer(node: &Node, from: NodeId, told: Moments) -> Answer<Moments> {
    let observations = &node.peers.observations;
    observations.hear(from, told).or(Err(Refusal::Stopped))?;
    Ok(observations.tell(from))
}

/// Compares moments with those of `peers` that answer in time.
pub(super) async fn compare(node: &Node, peers: Members) {
    let others = peers.iter().filter(|(id, _)| **id != node.config.id);
    let calls = others.map(async |(&id, contact)| {
        let request = Request::Compare(node.peers.observations.tell(id));
        if let Ok(told) = node.peers.ask(&Member::new(id, contact), &request, PROBE_TIMEOUT).await {
            _ = node.peers.observations.hear(id, told).map_err(|error| node.alarm.raise(error));
        }
    });
    join_all(calls).await;
}

/// Compares moments with every member, until this node turns out to have been restored.
///
/// A round begins every election timeout, whether or not the last has ended. So a resumed process
/// has asked everybody before it gives up on the leader that it remembers.
pub(crate) async fn keep_comparing(node: &Node) -> Fatal {
    let rounds = stream::repeat(()).then(|()| sleep(node.config.election_timeout));
    let rounds = rounds.take_while(|()| std::future::ready(!node.log.watermark().is_restored()));
    let members = || {
        let status = node.status.borrow();
        status.voters.clone().into_iter().chain(status.learners.clone()).collect()
    };
    rounds.for_each_concurrent(None, |()| compare(node, members())).await;
    Fatal::Restored
}
