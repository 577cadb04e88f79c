//! Why a backup cannot be taken, read or restored.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use coppice_protocol::GenesisFileError;
use coppice_protocol::keystore::KeystoreError;

use crate::{ConfigError, NodeError};

/// Why a backup cannot be taken, read or restored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum BackupError {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Keystore(#[from] KeystoreError),
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} is of no use: {flaw}; take another copy of it, or another backup", path.display())]
    Unsound { path: PathBuf, flaw: String },
    #[error("{} {conflict}", path.display())]
    Misplaced { path: PathBuf, conflict: String },
    #[error("{} has no sound log; start the node, and let it catch up first", .0.display())]
    NoData(PathBuf),
    #[error("the node is still catching up; try again when `coppice status --wait` succeeds")]
    CatchingUp,
    #[error(
        "no backup was written, since it would not be whole: {0}. Back up another member now. This \
         node mends itself from the others while it runs, and sooner after a restart; try it again \
         when `coppice status --wait` succeeds. If no member has more, add --allow-incomplete"
    )]
    Incomplete(String),
    #[error(
        "{} is a pipe or another stream, and this command must be able to read its file twice; name \
         a file", .0.display()
    )]
    Stream(PathBuf),
    #[error(
        "the disk of {} is full; make room, or use another disk", .0.display()
    )]
    NoRoom(PathBuf),
}

impl BackupError {
    pub(super) fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
        move |cause| match cause.kind() {
            // A segment says the second where its disk is full.
            ErrorKind::StorageFull | ErrorKind::WouldBlock => BackupError::NoRoom(path.into()),
            _ => BackupError::Io { path: path.into(), cause },
        }
    }

    pub(super) fn misplaced(path: &Path, conflict: impl Into<String>) -> BackupError {
        BackupError::Misplaced { path: path.into(), conflict: conflict.into() }
    }
}

impl From<GenesisFileError> for BackupError {
    fn from(error: GenesisFileError) -> Self {
        Self::Node(error.into())
    }
}
