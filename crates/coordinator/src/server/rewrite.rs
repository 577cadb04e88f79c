//! Making a whole data directory durable, whichever release last ran on it.

use std::path::Path;

use crate::NodeError;
use crate::machine::Disk;

/// Writes again every byte in `data_dir` that a failed sync may have left only in the page cache.
/// This blocks, changes no contents, and fails if a node has the directory open.
///
/// An ordinary start rewrites only what the last run can have left so. Release 0.1 rewrites nothing,
/// so call this before and after that release runs.
pub fn rewrite_data_dir(data_dir: &Path) -> Result<(), NodeError> {
    let _locked = coppice_consensus::Disk::rewrite_all(&data_dir.join("log"))?;
    Ok(Disk::rewrite_all(data_dir)?)
}
