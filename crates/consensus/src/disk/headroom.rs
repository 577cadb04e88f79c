//! Space on a disk that other programs may have filled.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A file's blocks include those of its own index.
const INDEX_BYTES: u64 = 64 << 10;

/// Is asked before each write, on a thread that may block.
pub trait Headroom: Send + Sync {
    /// Room for `bytes` in any file, if the disk has it. Keep the result until they are written.
    fn make(&self, bytes: u64) -> Option<Box<dyn Send + '_>>;

    /// Puts a *spare* at `path`, if one is left: an empty file whose space is allocated already.
    fn lend(&self, path: &Path) -> io::Result<bool>;
}

/// Every write is simply tried.
impl Headroom for () {
    fn make(&self, _: u64) -> Option<Box<dyn Send + '_>> {
        Some(Box::new(()))
    }

    fn lend(&self, _: &Path) -> io::Result<bool> {
        Ok(false)
    }
}

/// How many bytes can be added to a file even if its disk is full.
pub fn allocated_ahead(file: &Metadata) -> u64 {
    (file.blocks() * 512).saturating_sub(file.len() + INDEX_BYTES)
}
