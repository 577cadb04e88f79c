//! Sending requests that are already signed. [`crate::Signer`] is the safer way to write.
//!
//! Each answer here is one coordinator's word, and a refused request may yet apply.

use std::iter;

use bytes::Bytes;
use coppice_market::{AccountView, Receipt, Upload, UploadTarget, is_long};
use coppice_protocol::{
    AccountQuery, ApiError, BatchPiece, Draft, ProofUpload, SignedRequest, Wire, proto,
};
use futures::{Stream, stream};

use crate::{
    Client, Error,
    transport::{Progress, Stub, call, decode},
};

/// Small enough that a thin link still shows progress several times a second.
const CHUNK_BYTES: usize = 64 << 10;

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

    /// Sends a signed `upload` with its bytes. A long witness goes to a worker, if one is in reach. If it
    /// `is_alone`, no copy is sent beside it.
    pub(crate) async fn upload_blob(
        &self,
        (upload, request): (Upload, &SignedRequest),
        data: &Bytes,
        is_alone: bool,
    ) -> Result<Receipt, Error> {
        let is_placed = matches!(upload.target, UploadTarget::Witness(_)) && is_long(upload.blob);
        let transport = &self.transport;
        let send = |index, stub: Stub, progress| async move {
            let road =
                if is_placed { transport.upload_stub(index, upload.blob.size).await } else { None };
            let (by_worker, _load) = road.unzip();
            let pieces = pieces(request.clone(), data.clone(), progress);
            decode(by_worker.unwrap_or(stub).upload_blob(pieces).await?.into_inner())
        };
        match is_alone {
            true => transport.alone(data.len(), send).await,
            false => transport.hedge(data.len(), send).await.map(|(_, receipt)| receipt),
        }
    }

    /// Sends a signed submission, with the data that it names.
    pub async fn submit(&self, request: &SignedRequest, data: Bytes) -> Result<Receipt, Error> {
        let attempt = |_, stub, progress| upload(stub, request.clone(), data.clone(), progress);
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
