//! The way of a command: into a batch, to the leader, through the log, and back.
//!
//! Every replica applies every batch, so the replica that proposed one takes the responses from
//! its own state machine. They need no wire format, and a caller that has its response can read
//! its own write on the same node.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use derive_more::Display;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::member::Boot;
use crate::node::Node;
use crate::wire::Request;
use crate::{Haste, NodeId, Unavailable, batcher, leader};

/// The largest command that the log takes.
pub const MAX_COMMAND_BYTES: usize = 1 << 20;

/// What a command is reckoned to cost beyond its bytes, so that tiny ones are bounded too.
const COMMAND_OVERHEAD: usize = 64;
const MAX_WAITING_WEIGHT: usize = 32 << 20;

fn weigh(command: &Bytes) -> usize {
    command.len() + COMMAND_OVERHEAD
}

/// The contents of one log entry.
#[derive(Clone, Debug, Display, Serialize, Deserialize)]
#[display("{} commands from node {}", commands.len(), id.origin)]
pub(crate) struct Batch {
    pub(crate) id: BatchId,
    pub(crate) commands: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BatchId {
    pub(crate) origin: NodeId,
    boot: Boot,
    number: u64,
}

impl Batch {
    pub(crate) fn weight(&self) -> usize {
        self.commands.iter().map(weigh).sum()
    }
}

/// This replica's batches in flight, each waiting to be applied.
pub(crate) struct Awaited<R>(Mutex<BTreeMap<BatchId, oneshot::Sender<Vec<R>>>>);

impl<R> Awaited<R> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Hands over the responses to a batch, if it is ours and has not been applied before.
    pub(crate) fn resolve(&self, id: BatchId, responses: Vec<R>) {
        if let Some(waiting) = self.0.lock().remove(&id) {
            _ = waiting.send(responses);
        }
    }
}

struct Proposal<R> {
    command: Bytes,
    respond: oneshot::Sender<Result<R, Unavailable>>,
    _room: OwnedSemaphorePermit,
}

pub(crate) struct Proposer<R> {
    queue: batcher::Senders<Proposal<R>>,
    room: Arc<Semaphore>,
}

impl<R: Send + 'static> Proposer<R> {
    /// Returns the proposer and the task that serves it.
    pub(crate) fn new(
        node: Arc<Node>,
        awaited: Arc<Awaited<R>>,
    ) -> (Self, impl Future<Output = ()>) {
        let (queue, proposals) = batcher::queues(MAX_WAITING_WEIGHT / COMMAND_OVERHEAD);
        let mut id = BatchId { origin: node.config.id, boot: node.boot(), number: 0 };
        let task = batcher::run(
            proposals,
            |proposal: &Proposal<R>| weigh(&proposal.command),
            move |proposals| {
                id.number += 1;
                send(node.clone(), awaited.clone(), id, proposals)
            },
        );
        (Self { queue, room: Arc::new(Semaphore::new(MAX_WAITING_WEIGHT)) }, task)
    }

    pub(crate) async fn propose(&self, command: Bytes, haste: Haste) -> Result<R, Unavailable> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Unavailable::TooLarge);
        }
        let room = self.room.clone().try_acquire_many_owned(weigh(&command) as u32);
        let (respond, response) = oneshot::channel();
        let proposal = Proposal { command, respond, _room: room.or(Err(Unavailable::Overloaded))? };
        self.queue.try_send(proposal, haste).or(Err(Unavailable::Stopped))?;
        response.await.unwrap_or(Err(Unavailable::Stopped))
    }
}

async fn send<R>(
    node: Arc<Node>,
    awaited: Arc<Awaited<R>>,
    id: BatchId,
    proposals: Vec<Proposal<R>>,
) {
    let (resolve, applied) = oneshot::channel();
    awaited.0.lock().insert(id, resolve);
    let commands = proposals.iter().map(|proposal| proposal.command.clone()).collect();
    let outcome = tokio::select! {
        biased;
        responses = applied => responses.or(Err(Unavailable::Stopped)),
        reason = keep_sending(&node, Batch { id, commands }) => Err(reason),
        () = tokio::time::sleep(leader::PATIENCE) => Err(Unavailable::TimedOut),
    };
    awaited.0.lock().remove(&id);
    match outcome {
        Ok(responses) => {
            for (proposal, response) in proposals.into_iter().zip(responses) {
                _ = proposal.respond.send(Ok(response));
            }
        }
        Err(reason) => {
            proposals.into_iter().for_each(|proposal| _ = proposal.respond.send(Err(reason)))
        }
    }
}

/// Applying the batch here cancels this future. It goes round again only if a snapshot carried
/// this replica past the batch, in which case the responses can be had only by repeating it.
async fn keep_sending(node: &Node, batch: Batch) -> Unavailable {
    loop {
        match leader::ask(node, || Request::Propose(batch.clone())).await {
            Ok(committed) => node.applied_through(committed).await,
            Err(reason) => return reason,
        }
        tokio::task::yield_now().await;
    }
}
