//! An upload: admitted by the coordinator, then read, hashed and staged, then decided by the market.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use coppice_admission::{CALL, Visitor};
use coppice_market::{Blob, Receipt, Refusal};
use coppice_protocol::{
    ApiError, MAX_BLOB_BYTES, Malformed, PULSE, PutPiece, PutProgress, SignedRequest,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{Call, LONGEST_USUAL_BYTES, REFUSAL_COST};
use crate::{Admission, Content};

/// Hashing this much takes about 0.2 ms, which is not worth a trip to another thread.
const HASHED_INLINE_BYTES: usize = 1 << 20;
/// A buffer grows to this many times what has come, so a promise of bytes takes no memory.
const GROWTH: usize = 8;

type Pieces = BoxStream<'static, Result<PutPiece, ApiError>>;
type Progress = Result<PutProgress, ApiError>;

impl Call {
    /// No chunk is asked for until the coordinator has admitted the request.
    pub(super) async fn upload(
        self,
        mut pieces: Pieces,
    ) -> Result<BoxStream<'static, Progress>, ApiError> {
        let Some(PutPiece::Request(request)) = pieces.try_next().await? else {
            return Err(disorder());
        };
        if self.port.draining.is_cancelled() {
            return Err(ApiError::unavailable("this worker is draining"));
        }
        let blob = match self.port.coordinator.admit(request.clone()).await {
            Ok(Admission::Open { account, farm, blob }) => {
                self.visitor.promote(account, || farm);
                blob
            }
            Ok(Admission::Answered(receipt)) => return Ok(stream::iter([done(receipt)]).boxed()),
            Err(refusal) => {
                drop(self.visitor.charge(REFUSAL_COST));
                return Err(refusal);
            }
        };
        // The upload has a task of its own, which outlives the call once the bytes are staged.
        let ((progress, updates), closed) = (mpsc::channel(2), self.port.closed.clone());
        tokio::spawn(closed.run_until_cancelled_owned(async move {
            if let Some(decision) = self.see_through(request, blob, pieces, &progress).await {
                let _ = progress.try_send(decision.and_then(done));
            }
        }));
        Ok(with_pulses(updates))
    }

    /// Gives nothing if the client has gone, and has left no bytes behind.
    async fn see_through(
        &self,
        request: SignedRequest,
        blob: Option<Blob>,
        pieces: Pieces,
        progress: &mpsc::Sender<Progress>,
    ) -> Option<Result<Receipt, ApiError>> {
        let say_received =
            || _ = progress.try_send(Ok(PutProgress { received: true, receipt: None }));
        let mut decision = pin!(self.port.coordinator.uploaded(request));
        let Some(blob) = blob else {
            drop(pieces);
            say_received();
            return tokio::select! {
                biased;
                decision = decision => Some(decision),
                () = progress.closed() => None,
            };
        };
        let content = match self.receive(blob, pieces).await {
            Ok(content) => content,
            Err(error) => return Some(Err(error)),
        };
        let budget = &self.port.staged_bytes[usize::from(blob.size > LONGEST_USUAL_BYTES)];
        let Ok(room) = budget.try_acquire_many(blob.size as u32) else {
            return Some(Err(ApiError::busy("this worker has too many uploads to save")));
        };
        let pin = self.port.blobs.stage(content);
        say_received();
        tokio::select! {
            biased;
            decision = &mut decision => return Some(decision),
            () = pin.unstaged() => drop(room),
        }
        Some(decision.await)
    }

    async fn receive(&self, named: Blob, mut pieces: Pieces) -> Result<Content, ApiError> {
        if named.size > MAX_BLOB_BYTES {
            return Err(Refusal::TooLarge { size: named.size, limit: MAX_BLOB_BYTES }.into());
        }
        let advance = Advance::new(&self.visitor, named.size);
        let (size, mut data) = (named.size as usize, Vec::new());
        let bytes: Bytes = loop {
            if data.len() == size {
                break data.into();
            }
            match pieces.try_next().await? {
                Some(PutPiece::Request(_)) => return Err(disorder()),
                Some(PutPiece::Chunk(chunk)) if chunk.is_empty() => {
                    return Err(Malformed::new("a chunk is empty").into());
                }
                Some(PutPiece::Chunk(chunk)) if data.is_empty() && chunk.len() == size => {
                    break chunk;
                }
                Some(PutPiece::Chunk(chunk)) if data.len() + chunk.len() <= size => {
                    let needed = data.len() + chunk.len();
                    if needed > data.capacity() {
                        data.reserve_exact(size.min(needed * GROWTH) - data.len());
                    }
                    data.extend_from_slice(&chunk);
                }
                Some(PutPiece::Chunk(_)) | None => return Err(ApiError::digest_mismatch(named)),
            }
        };
        let content = match bytes.len() {
            ..=HASHED_INLINE_BYTES => Content::new(bytes),
            _ => self.port.hash_pool.run(|| Content::new(bytes)).await,
        };
        if content.blob() != named {
            return Err(ApiError::digest_mismatch(named));
        }
        advance.forgive();
        Ok(content)
    }
}

/// Credit for an upload's bytes, which is charged back unless they turn out to be the right ones.
struct Advance<'a> {
    visitor: &'a Arc<Visitor>,
    amount: u64,
}

impl<'a> Advance<'a> {
    /// It also covers the call, its replies, and the framing of TLS and HTTP/2.
    fn new(visitor: &'a Arc<Visitor>, size: u64) -> Advance<'a> {
        let amount = size + size / 64 + 2 * CALL;
        visitor.credit(amount);
        Advance { visitor, amount }
    }

    fn forgive(mut self) {
        self.amount = 0;
    }
}

impl Drop for Advance<'_> {
    fn drop(&mut self) {
        drop(self.visitor.charge(self.amount));
    }
}

/// Passes `updates` on, and repeats the latest whenever a [`PULSE`] goes by without one.
fn with_pulses(updates: mpsc::Receiver<Progress>) -> BoxStream<'static, Progress> {
    let next = async |(mut updates, received): (mpsc::Receiver<Progress>, bool)| match timeout(
        PULSE,
        updates.recv(),
    )
    .await
    {
        Ok(update) => Some((update?, (updates, true))),
        Err(_) => Some((Ok(PutProgress { received, receipt: None }), (updates, received))),
    };
    stream::unfold((updates, false), next).boxed()
}

fn done(receipt: Receipt) -> Progress {
    Ok(PutProgress { received: true, receipt: Some(receipt) })
}

fn disorder() -> ApiError {
    Malformed::new("the signed request comes first, and only once").into()
}
