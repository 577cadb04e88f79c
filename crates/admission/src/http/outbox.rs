//! Who answers for the memory of a long answer, from before the read until the bytes are sent.

use std::future::ready;
use std::panic::resume_unwind;
use std::sync::Arc;

use coppice_protocol::ApiError;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::{Share, Turn, Visitor};

/// How many of one stream's blobs are read side by side: the row of a common span.
const STREAMED_AT_ONCE: usize = 16;

/// An answer that has been made, with its share of the room unless it is short.
pub type Made<T> = (T, Option<Share>);

/// Where one call's answers leave their shares of the room, for the bytes that they become.
pub struct Outbox {
    /// The connection that made the call.
    pub visitor: Arc<Visitor>,
    /// How many times its own size an answer takes on its way out.
    swell: u64,
    shares: Mutex<Vec<Share>>,
}

impl Outbox {
    pub(super) fn for_grpc(visitor: Arc<Visitor>) -> Arc<Outbox> {
        Arc::new(Outbox { visitor, swell: 1, shares: Mutex::default() })
    }

    /// JSON is spelt from a decoded copy, with two letters for each byte.
    pub(super) fn for_json(visitor: Arc<Visitor>) -> Arc<Outbox> {
        Arc::new(Outbox { visitor, swell: 4, shares: Mutex::default() })
    }

    /// The share of the answers that have become these `bytes`, if they had any.
    pub(super) fn take(&self, bytes: u64) -> Option<Share> {
        let mut share = std::mem::take(&mut *self.shares.lock()).pop()?;
        share.fill(bytes);
        Some(share)
    }

    /// Does a `read` whose answer takes about so many `bytes`.
    pub async fn long_read<T>(
        &self,
        bytes: u64,
        read: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let turn = self.turn_to_read(bytes).await;
        let answer = read.await?;
        Ok(self.post((answer, Some(self.end(turn, bytes)))))
    }

    /// The same, for a read of a blob. The disk goes on with that even if the caller hangs up, so
    /// a task of its own keeps the turn until it is over.
    pub async fn blob_read<T: Send + 'static>(
        &self,
        bytes: u64,
        read: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        Ok(self.post(self.make_from_blob(bytes, read).await?))
    }

    /// The same for an answer that is [posted](Self::post) later.
    pub async fn make_from_blob<T: Send + 'static>(
        &self,
        bytes: u64,
        read: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Made<T>, ApiError> {
        let (turn, swollen) = (self.turn_to_read(bytes).await, bytes * self.swell);
        let read = async move { read.await.map(|answer| (answer, Some(turn.end(swollen)))) };
        match tokio::spawn(read).await {
            Ok(made) => made,
            Err(error) => resume_unwind(error.try_into_panic().map_err(ApiError::unavailable)?),
        }
    }

    /// Does many `reads` of blobs side by side, each with its size. Gives the answers as they come, and
    /// leaves out those that fail. Each read has a task, so that a client cannot freeze one in the queue
    /// for room by ceasing to take answers.
    pub fn blob_reads<T, Read>(
        self: Arc<Self>,
        reads: impl Stream<Item = Result<(u64, Read), ApiError>>,
    ) -> impl Stream<Item = Result<T, ApiError>>
    where
        T: Send + 'static,
        Read: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        let outbox = self.clone();
        let begin = move |(bytes, read)| {
            let outbox = outbox.clone();
            let task = tokio::spawn(async move { outbox.make_from_blob(bytes, read).await });
            let task = AbortOnDropHandle::new(task);
            async { task.await.map_err(ApiError::unavailable) }
        };
        let made = reads.map_ok(begin).try_buffer_unordered(STREAMED_AT_ONCE);
        made.filter_map(move |made| ready(made.map(|it| Some(self.post(it.ok()?))).transpose()))
    }

    /// Hands an answer on to be encoded.
    pub fn post<T>(&self, (answer, share): Made<T>) -> T {
        self.shares.lock().extend(share);
        answer
    }

    /// Waits for room for an answer of so many `bytes`.
    pub async fn turn_to_read(&self, bytes: u64) -> Turn {
        self.visitor.turn_to_read(bytes * self.swell).await
    }

    /// Ends a `turn`, and keeps the room for an answer of so many `bytes`.
    pub fn end(&self, turn: Turn, bytes: u64) -> Share {
        turn.end(bytes * self.swell)
    }
}
