//! Linearizable reads on any replica.
//!
//! The leader confirms with a majority that it still leads and names its commit point; the reader
//! waits until its own replica has applied that far. No clock is trusted. One such exchange serves
//! all the readers that arrived before it began.

use std::sync::Arc;

use tokio::sync::oneshot;

use crate::node::Node;
use crate::peers::leader;
use crate::peers::wire::Request;
use crate::timeouts::REQUEST_TIMEOUT;
use crate::{Haste, Unavailable, bundler};

const MAX_WAITING_READERS: usize = 1 << 16;

type Reader = oneshot::Sender<Result<(), Unavailable>>;

pub(crate) struct ReadBarrier(bundler::Sender<Reader>);

impl ReadBarrier {
    /// Returns the barrier and the task that serves it.
    pub(crate) fn new(node: Arc<Node>) -> (Self, impl Future<Output = ()>) {
        let (queue, readers) = bundler::queue(MAX_WAITING_READERS);
        let weigh = |_: &Reader| bundler::FULL_WEIGHT / MAX_WAITING_READERS;
        (Self(queue), bundler::run(readers, weigh, move |readers| release(node.clone(), readers)))
    }

    pub(crate) async fn pass(&self) -> Result<(), Unavailable> {
        let (reader, released) = oneshot::channel();
        self.0.try_send(reader, Haste::Urgent)?;
        released.await.unwrap_or(Err(Unavailable::Stopped))
    }
}

async fn release(node: Arc<Node>, readers: Vec<Reader>) {
    let caught_up = tokio::time::timeout(REQUEST_TIMEOUT, async {
        let committed = leader::ask(&node, || Request::ReadIndex).await?;
        node.applied_through(committed).await;
        Ok(())
    });
    let outcome = caught_up.await.unwrap_or(Err(Unavailable::TimedOut));
    readers.into_iter().for_each(|reader| _ = reader.send(outcome));
}
