//! Why a worker could not start, or had to stop.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use coppice_protocol::GenesisFileError;

use crate::disk::{DiskFailure, RunError};

/// The end of a worker. Each message says what to do.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum WorkerError {
    #[error(transparent)]
    Genesis(#[from] GenesisFileError),
    #[error("cannot use the credential {}: {reason}; make one with `coppice worker init`", path.display())]
    Credential { path: PathBuf, reason: String },
    #[error("cannot use the config file {}: {reason}", path.display())]
    Config { path: PathBuf, reason: String },
    #[error("the data directory belongs to {0}; give this worker a directory of its own")]
    ForeignData(String),
    #[error("cannot use the data directory: {0}; check its path, owner and free space")]
    DataDirectory(io::Error),
    #[error("cannot listen on {address}: {cause}; free the port, or choose another")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot start threads: {0}; raise the limits on processes and files")]
    Threads(io::Error),
    #[error(
        "the worker stopped before it had drained; keep its disk until `coppice status --wait` ends"
    )]
    Undrained,
    #[error(transparent)]
    Storage(#[from] DiskFailure),
}

impl WorkerError {
    /// Whether the settings or the files that they name are at fault, rather than the machine.
    pub fn is_bad_input(&self) -> bool {
        use WorkerError::{Config, Credential, ForeignData, Genesis};
        matches!(self, Genesis(_) | Credential { .. } | Config { .. } | ForeignData(_))
    }
}

impl RunError for WorkerError {
    fn may_be_disk_failure(&self) -> bool {
        matches!(self, WorkerError::Storage(_) | WorkerError::DataDirectory(_))
    }

    /// Success would let its disk be deleted.
    fn at_a_stop_between_runs() -> Result<(), Self> {
        Err(WorkerError::Undrained)
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::time::Duration;

    use nix::errno::Errno;

    use super::*;
    use crate::disk::{Ballast, outlast_full_disks};

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_is_stopped_while_it_waits_for_space_has_not_drained() {
        let folder = tempfile::tempdir().unwrap();
        let run = |_, _| ready(Err(WorkerError::DataDirectory(Errno::ENOSPC.into())));
        let stop = tokio::time::sleep(Duration::from_millis(1_500));
        let ended = outlast_full_disks(&Ballast::of(folder.path(), false), stop, run).await;
        assert!(matches!(ended, Err(WorkerError::Undrained)), "{ended:?}");
    }
}
