//! A blob in memory, ready to be written.

use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::Digest;

use super::format::Header;

/// Bytes together with their digest.
#[derive(Clone, Debug)]
pub struct Content {
    pub(super) header: Header,
    pub(super) prelude: Bytes,
    pub(super) bytes: Bytes,
}

impl Content {
    /// Hashes `bytes`, which for a whole batch takes milliseconds.
    ///
    /// # Panics
    /// At 4 GiB, far beyond the limit on any message.
    pub fn new(bytes: Bytes) -> Self {
        Self::with_digest(Digest::of(&bytes), bytes)
    }

    /// The caller has made sure that `digest` is that of `bytes`.
    pub(crate) fn with_digest(digest: Digest, bytes: Bytes) -> Self {
        let length = bytes.len().try_into().expect("messages are far shorter than 4 GiB");
        let header = Header { digest, length };
        Self { header, prelude: header.encode(&bytes), bytes }
    }

    /// The name by which the market knows these bytes.
    pub fn blob(&self) -> Blob {
        Blob { digest: self.header.digest, size: self.header.length.into() }
    }

    /// The bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The bytes alone.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }
}
