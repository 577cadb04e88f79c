//! Sending requests that are already signed. [`crate::Signer`] is the safer way to write.
//!
//! Each answer here is one coordinator's word, and a refused request may yet apply.

use std::iter;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{AccountView, Receipt, Upload, UploadTarget, is_long};
use coppice_protocol::{
    AccountQuery, ApiError, BatchPiece, Draft, ProofUpload, SignedRequest, Wire, held_header, proto,
};
use futures::{Stream, StreamExt, stream};

use crate::{
    Client, Error,
    transport::{Haste, Progress, Stub, call, decode},
    upload_line::QUEUE,
};

/// Small enough that a thin link still shows progress several times a second.
const CHUNK_BYTES: usize = 64 << 10;

/// When a slow upload is also sent to another coordinator.
#[derive(Clone, Copy)]
pub(crate) enum Pace {
    /// As any call is.
    Hurried,
    /// Only after it has had the time to queue behind the client's other uploads. A copy is stored by a majority of its own.
    Usual,
    /// Never. On a thin line the copies of one upload starve each other.
    Alone,
}

impl Client {
    /// Fails as one coordinator says that `draft` would, if it were signed and sent now.
    pub async fn preview(&self, draft: Draft) -> Result<(), Error> {
        let query = AccountQuery { address: draft.signer, draft: Some(draft) };
        call!(self, get_account, query).await.map(|_: AccountView| ())
    }

    /// Sends a signed order, announcement, claim, give-back or abandon.
    pub async fn send(&self, request: &SignedRequest) -> Result<Receipt, Error> {
        call!(self, send, request.clone()).await
    }

    /// Sends a signed delivery, with the proof that it names.
    pub async fn deliver(&self, request: &SignedRequest, proof: Bytes) -> Result<Receipt, Error> {
        self.transport.deliver(ProofUpload { request: request.clone(), proof }).await
    }

    /// Sends a signed `upload` with its bytes. A long witness goes to a worker, if one is in reach.
    /// That worker also says for how long it has [held](held_header) them.
    pub(crate) async fn upload_blob(
        &self,
        (upload, request): (Upload, &SignedRequest),
        data: &Bytes,
        pace: Pace,
    ) -> Result<(Receipt, Option<Duration>), Error> {
        let is_placed = matches!(upload.target, UploadTarget::Witness(_)) && is_long(upload.blob);
        let transport = &self.transport;
        let send = |index, stub: Stub, progress| async move {
            let road =
                if is_placed { transport.upload_stub(index, upload.blob.size).await } else { None };
            let (by_worker, passage) = road.unzip();
            let pieces = pieces(request.clone(), data.clone(), progress);
            let answer =
                by_worker.unwrap_or(stub).upload_blob(pieces).await.map_err(ApiError::from);
            if answer.as_ref().is_err_and(|error| error.retryable) {
                passage.inspect(|passage| passage.fail());
            }
            let (headers, receipt, _) = answer?.into_parts();
            Ok((decode(receipt)?, held_header::read(&headers)))
        };
        let haste = match pace {
            Pace::Hurried => Haste::Usual,
            Pace::Usual => Haste::Leisurely(QUEUE),
            Pace::Alone => return transport.alone(data.len(), send).await,
        };
        transport.hedge_with(haste, data.len(), send).await.map(|(_, answer)| answer)
    }

    /// Sends a signed submission, with the data that it names.
    pub async fn submit(&self, request: &SignedRequest, data: Bytes) -> Result<Receipt, Error> {
        self.submit_and_tell(request, data, || {}).await
    }

    /// The same. It calls `is_sent` whenever a connection has taken the last of the data.
    pub(crate) async fn submit_and_tell(
        &self,
        request: &SignedRequest,
        data: Bytes,
        is_sent: impl Fn() + Clone + Send + 'static,
    ) -> Result<Receipt, Error> {
        let attempt = |_, mut stub: Stub, progress| {
            let is_sent = is_sent.clone();
            let end = stream::poll_fn(move |_| {
                is_sent();
                Poll::Ready(None)
            });
            let pieces = pieces(request.clone(), data.clone(), progress).chain(end);
            async move { decode(stub.submit_batch(pieces).await?.into_inner()) }
        };
        self.transport.hedge(data.len(), attempt).await.map(|(_, receipt)| receipt)
    }
}

/// Sends a submission and its data to one coordinator.
pub(crate) async fn upload(
    mut stub: Stub,
    request: SignedRequest,
    data: Bytes,
    progress: Progress,
) -> Result<Receipt, ApiError> {
    decode(stub.submit_batch(pieces(request, data, progress)).await?.into_inner())
}

pub(crate) fn pieces(
    request: SignedRequest,
    mut data: Bytes,
    progress: Progress,
) -> impl Stream<Item = proto::BatchPiece> {
    let chunks = iter::from_fn(move || {
        (!data.is_empty()).then(|| BatchPiece::Chunk(data.split_to(data.len().min(CHUNK_BYTES))))
    });
    stream::iter(iter::once(BatchPiece::Request(request)).chain(chunks).map(move |piece| {
        progress.note();
        piece.to_wire()
    }))
}
