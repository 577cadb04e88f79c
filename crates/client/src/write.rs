//! Sending requests that are already signed. [`crate::Signer`] is the easier way to write.

use std::iter;

use bytes::Bytes;
use coppice_market::Receipt;
use coppice_proof::JobId;
use coppice_protocol::{BatchPiece, ProofUpload, SignedRequest, Wire};
use futures::stream;

use crate::{
    Client, Error,
    transport::{Progress, Stub, call, decode},
};

/// Small enough that a thin link still shows progress several times a second.
const CHUNK_BYTES: usize = 64 << 10;

impl Client {
    /// Sends a signed order, announcement, claim, give-back or abandon.
    pub async fn send(&self, request: &SignedRequest) -> Result<Receipt, Error> {
        call!(self, send, request.clone()).await
    }

    /// Sends a signed upload of the witness of a `leaf`, with the witness. It returns once a
    /// majority has synced it.
    pub async fn put_witness(
        &self,
        request: &SignedRequest,
        leaf: JobId,
        witness: Bytes,
    ) -> Result<Receipt, Error> {
        match self.put_directly(request, leaf, &witness).await? {
            Some(receipt) => Ok(receipt),
            None => self.submit(request, witness).await,
        }
    }

    /// Sends a signed delivery to one coordinator, with the proof that it names.
    pub async fn deliver(&self, request: &SignedRequest, proof: Bytes) -> Result<Receipt, Error> {
        let size = proof.len();
        call!(self, deliver, ProofUpload { request: request.clone(), proof }, size).await
    }

    /// Sends a signed submission, with the data that it names.
    pub async fn submit(&self, request: &SignedRequest, data: Bytes) -> Result<Receipt, Error> {
        let upload = |_, mut stub: Stub, progress: Progress| {
            let pieces = pieces(request.clone(), data.clone()).map(move |piece| {
                progress.note();
                piece.to_wire()
            });
            async move { decode(stub.submit_batch(stream::iter(pieces)).await?.into_inner()) }
        };
        self.transport.hedge(data.len(), upload).await.map(|(_, receipt)| receipt)
    }
}

pub(crate) fn pieces(request: SignedRequest, mut data: Bytes) -> impl Iterator<Item = BatchPiece> {
    let chunks = iter::from_fn(move || {
        (!data.is_empty()).then(|| BatchPiece::Chunk(data.split_to(data.len().min(CHUNK_BYTES))))
    });
    iter::once(BatchPiece::Request(request)).chain(chunks)
}
