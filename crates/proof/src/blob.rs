//! Bytes that travel apart from the message that names them.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Names bytes that are stored beside the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    /// The digest of the bytes.
    pub digest: Digest,
    /// How many there are.
    pub size: u64,
}

impl Blob {
    /// The length of [`Blob::encode`]'s result.
    pub(crate) const ENCODED_BYTES: usize = size_of::<Digest>() + size_of::<u64>();

    /// The name of `bytes`.
    pub fn of(bytes: &[u8]) -> Blob {
        Blob { digest: Digest::of(bytes), size: bytes.len() as u64 }
    }

    /// The digest, and then the size as eight big-endian bytes.
    pub(crate) fn encode(self) -> Vec<u8> {
        [&self.digest.0[..], &self.size.to_be_bytes()].concat()
    }

    /// The name at the start of `bytes`, and the remaining bytes.
    pub(crate) fn decode(bytes: &[u8]) -> Option<(Blob, &[u8])> {
        let (digest, rest) = bytes.split_first_chunk()?;
        let (size, rest) = rest.split_first_chunk()?;
        Some((Blob { digest: Digest(*digest), size: u64::from_be_bytes(*size) }, rest))
    }
}
