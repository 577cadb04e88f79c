//! An upload that comes as a stream: its signed request, and then its bytes in chunks.

use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use coppice_market::Blob;
use coppice_protocol::{ApiError, BatchPiece, Malformed, SignedRequest, Wire, proto};
use futures::{Stream, StreamExt};
use tokio::time::timeout;
use tonic::Streaming;

/// How long a stream may take to say who it is from.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an upload may stay silent while it holds memory.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// The first message of a stream, which must come soon.
pub async fn greeting<T>(
    messages: &mut (impl Stream<Item = Result<T, ApiError>> + Unpin),
) -> Result<T, ApiError> {
    let first = timeout(GREETING_TIMEOUT, messages.next()).await.ok().flatten();
    first.ok_or_else(|| ApiError::unavailable("the stream's first message is late"))?
}

/// An upload's signed request, and its chunks, of which none has been read.
pub async fn open_upload(
    pieces: Streaming<proto::BatchPiece>,
) -> Result<(SignedRequest, impl Stream<Item = Result<Bytes, ApiError>> + Send), ApiError> {
    let disorder = || Malformed::new("the signed request comes first, and only once");
    let mut pieces = pieces.map(|piece| Ok::<_, ApiError>(BatchPiece::from_wire(piece?)?));
    let BatchPiece::Request(request) = greeting(&mut pieces).await? else {
        return Err(disorder().into());
    };
    let chunks = pieces.map(move |piece| match piece? {
        BatchPiece::Chunk(chunk) => Ok(chunk),
        BatchPiece::Request(_) => Err(disorder().into()),
    });
    Ok((request, chunks))
}

/// Reads as many bytes as were `named`. The caller checks their digest.
pub async fn read_chunks(
    chunks: impl Stream<Item = Result<Bytes, ApiError>>,
    named: Blob,
) -> Result<Bytes, ApiError> {
    let mut chunks = pin!(chunks);
    let mut data = BytesMut::with_capacity(named.size as usize);
    while (data.len() as u64) < named.size {
        let chunk = timeout(CHUNK_TIMEOUT, chunks.next()).await;
        match chunk.map_err(|_| ApiError::unavailable("the upload stalled"))?.transpose()? {
            Some(chunk) if !chunk.is_empty() => data.extend_from_slice(&chunk),
            Some(_) => return Err(Malformed::new("a chunk is empty").into()),
            None => return Err(ApiError::digest_mismatch(named)),
        }
    }
    Ok(data.freeze())
}
