//! Uploads to a worker, and reads from one.

use std::ops::Range;

use bytes::Bytes;
use coppice_market::{Blob, Receipt};

use crate::SignedRequest;

/// The longest blob that a worker takes or gives.
pub const MAX_BLOB_BYTES: u64 = 64 << 20;

/// One message of an upload to a worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutPiece {
    /// The first: the request that names the blob, so that it can be refused before any is read.
    Request(SignedRequest),
    /// The next bytes, [`crate::MAX_CHUNK_BYTES`] at most.
    Chunk(Bytes),
}

/// How far an upload has come. It is sent at each change, and at least every [`crate::PULSE`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PutProgress {
    /// Whether the worker needs no more bytes: all came and match the digest, or it had them.
    pub received: bool,
    /// The market's decision, in the last message.
    pub receipt: Option<Receipt>,
}

/// Asks a worker for a range of a blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlobQuery {
    /// The blob.
    pub blob: Blob,
    /// The first byte wanted.
    pub offset: u64,
    /// How many bytes are wanted. Unset for all the rest.
    pub length: Option<u64>,
    /// A prover's signed [`crate::Hello`], which lifts the limits on a stranger's connection.
    pub hello: Option<SignedRequest>,
}

impl BlobQuery {
    /// The part of the blob that is asked for.
    pub fn range(&self) -> Range<usize> {
        let size = self.blob.size;
        let end = self.length.map_or(size, |length| self.offset.saturating_add(length).min(size));
        self.offset.min(end) as usize..end as usize
    }
}
