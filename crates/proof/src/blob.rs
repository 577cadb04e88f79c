//! Bytes that travel apart from the message that names them.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Digest;

/// The size of the longest blob that is [short](Blob::is_short), in bytes.
pub const SHORT_BLOB_BYTES: u64 = 8 << 10;
/// The largest witness of one leaf.
pub const MAX_WITNESS_BYTES: u64 = 64 << 20;
/// The largest guest program. An EVM for RISC-V takes about 2 MB.
pub const MAX_PROGRAM_BYTES: u64 = 64 << 20;

/// Names bytes that are stored beside the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    /// The digest of the bytes.
    pub digest: Digest,
    /// How many there are.
    pub size: u64,
}

impl Blob {
    /// The name of `bytes`.
    pub fn of(bytes: &[u8]) -> Blob {
        Blob { digest: Digest::of(bytes), size: bytes.len() as u64 }
    }

    /// Whether it is so cheap to copy that every coordinator keeps it until finality. A long proof
    /// is kept only by its holders, and only until its parent is accepted.
    pub fn is_short(&self) -> bool {
        self.size <= SHORT_BLOB_BYTES
    }
}

/// The program that a rollup's leaves run in a zkVM, with its name. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct GuestProgram {
    blob: Blob,
    bytes: Bytes,
}

impl GuestProgram {
    /// Hashes `bytes`, once.
    pub fn new(bytes: Bytes) -> Self {
        Self { blob: Blob::of(&bytes), bytes }
    }

    /// Its name, under which a proof system caches its keys.
    pub fn blob(&self) -> Blob {
        self.blob
    }

    /// The program, in a format that only its proof system knows.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl fmt::Debug for GuestProgram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.blob.fmt(formatter)
    }
}
