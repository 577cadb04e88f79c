//! Linearizable reads on any replica.
//!
//! The leader names its commit point, a majority confirms that it has voted for no later leader,
//! and the reader waits until its own replica has applied that far. This is Raft's ReadIndex, except
//! that the reader asks the leader and the other voters itself, side by side, in one round trip.
//! Every answer is given after the read began. So no later leader had been elected by then, and the
//! commit point covers all that had been committed. No clock is trusted.
//!
//! If that fails or is slow, the reader has the leader collect the confirmations, in two round trips.
//! One exchange serves all the readers that arrived before it began.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::node::Node;
use crate::peers::leader;
use crate::peers::view::{Lead, View};
use crate::peers::wire::Request;
use crate::raft::LogId;
use crate::{Haste, NodeId, Unavailable, bundler};

const MAX_WAITING_READERS: usize = 1 << 16;

type Reader = oneshot::Sender<Result<(), Unavailable>>;

pub(crate) struct ReadBarrier(bundler::Senders<Reader>);

impl ReadBarrier {
    /// Returns the barrier and the task that serves it.
    pub(crate) fn new(node: Arc<Node>) -> (Self, impl Future<Output = ()>) {
        let (queue, readers) = bundler::queues(MAX_WAITING_READERS);
        let weigh = |_: &Reader| bundler::FULL_WEIGHT / MAX_WAITING_READERS;
        (Self(queue), bundler::run(readers, weigh, move |readers| release(node.clone(), readers)))
    }

    pub(crate) async fn pass(&self) -> Result<(), Unavailable> {
        let (reader, released) = oneshot::channel();
        self.0.try_send(reader, Haste::Urgent).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => Unavailable::Overloaded,
            mpsc::error::TrySendError::Closed(_) => Unavailable::Stopped,
        })?;
        released.await.unwrap_or(Err(Unavailable::Stopped))
    }
}

async fn release(node: Arc<Node>, readers: Vec<Reader>) {
    let caught_up = timeout(leader::TIMEOUT, async {
        let entry = read_index(&node).await?;
        node.applied_through(entry).await;
        // The leader's key may lead another log by now, whose length says nothing of this one.
        if node.lineage.lock().contradicts(entry) { Err(Unavailable::NoLeader) } else { Ok(()) }
    });
    let outcome = caught_up.await.unwrap_or(Err(Unavailable::TimedOut));
    readers.into_iter().for_each(|reader| _ = reader.send(outcome));
}

/// The entry that a read must see.
async fn read_index(node: &Node) -> Result<LogId, Unavailable> {
    let mut direct = pin!(ask_voters(node).fuse());
    if let Ok(Some(committed)) = timeout(node.config.election_timeout, &mut direct).await {
        return Ok(committed);
    }
    tokio::select! {
        biased;
        Some(committed) = direct => Ok(committed),
        answer = leader::ask(node, || Request::ReadIndex) => answer,
    }
}

/// The commit point of this node's leader, if a majority still follows that leader.
async fn ask_voters(node: &Node) -> Option<LogId> {
    let status = node.status.borrow().clone();
    let leader = status.leader?;
    let ask =
        |voter| leader::ask_member(node, &status, voter, Request::View).map(move |it| (voter, it));
    let mut views: FuturesUnordered<_> = status.voters.keys().copied().map(ask).collect();
    let (mut votes, mut lead) = (BTreeMap::new(), None);
    while let Some((voter, view)) = views.next().await {
        let view: Option<View> = view.ok();
        votes.extend(view.as_ref().map(|view| (voter, view.vote)));
        if voter == leader {
            lead = Some(view?.lead?);
        }
        if let Some(Lead { committed, voters }) = &lead {
            let follows = |voter: &&NodeId| votes.get(voter) == Some(&committed.leader_id);
            if voters.iter().all(|set| 2 * set.iter().filter(follows).count() > set.len()) {
                return Some(*committed);
            }
        }
    }
    None
}
