//! Reading a range of a blob, a chunk at a time and no faster than the client takes them.

use std::ops::Range;

use bytes::Bytes;
use coppice_admission::Class;
use coppice_market::Blob;
use coppice_protocol::{ApiError, BlobQuery, MAX_BLOB_BYTES, MAX_CHUNK_BYTES, Malformed};
use futures::{Stream, StreamExt, stream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::{Call, REFUSAL_COST};
use crate::timeouts::RECOGNITION_TIMEOUT;

/// A connection that acts for stake pays for one in so many of the bytes that it reads. That allows
/// one source 1 GB/s, and still leaves half of the port's rate to the others.
const STAKED_DISCOUNT: u64 = 16;

impl Call {
    pub(super) async fn download(
        self,
        query: BlobQuery,
    ) -> Result<impl Stream<Item = Result<Bytes, ApiError>> + use<>, ApiError> {
        let (blob, range) = (query.blob, query.range());
        if blob.size > MAX_BLOB_BYTES {
            return Err(Malformed::new("no blob is longer than 64 MiB").into());
        }
        if let (Some(hello), Class::Stranger) = (query.hello, self.visitor.class()) {
            match timeout(RECOGNITION_TIMEOUT, self.port.coordinator.recognize(hello)).await {
                Ok(Some((account, farm))) => self.visitor.promote(account, || farm),
                Ok(None) | Err(_) => self.visitor.charge(REFUSAL_COST).await,
            }
        }
        let end = range.end;
        let chunk = move |start: usize| start..end.min(start + MAX_CHUNK_BYTES);
        let first = self.clone().read_chunk(blob, chunk(range.start)).await?;
        // Each is read on a task of its own. Otherwise a client that ceased to read could freeze one
        // halfway, and keep for ever a turn that others are waiting for.
        let rest = stream::iter(range.step_by(MAX_CHUNK_BYTES).skip(1)).then(move |start| {
            let read = tokio::spawn(self.clone().read_chunk(blob, chunk(start)));
            let read = AbortOnDropHandle::new(read);
            async { read.await.map_err(ApiError::unavailable)? }
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }

    async fn read_chunk(self, blob: Blob, range: Range<usize>) -> Result<Bytes, ApiError> {
        let length = range.len();
        let bytes = self.visitor.long_read(self.port.worker.read(blob, range)).await;
        let missing = || ApiError::not_found(format!("blob {} on this worker", blob.digest));
        let bytes = bytes.filter(|bytes| bytes.len() == length).ok_or_else(missing)?;
        if self.visitor.class() == Class::Regular {
            self.visitor.credit(length as u64 - length as u64 / STAKED_DISCOUNT);
        }
        Ok(bytes)
    }
}
