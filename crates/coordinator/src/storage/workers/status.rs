//! What provers and the public are told of this coordinator's remote workers.

use coppice_protocol::LinkedWorker;
use coppice_worker::WorkerStatus;

use super::{LEAST_FREE_BYTES, Workers, is_open};

impl Workers {
    /// The remote workers, in the order of their names.
    pub(crate) fn linked(&self) -> Vec<LinkedWorker> {
        let mut workers = Vec::from_iter(self.remote().map(|(_, status)| LinkedWorker {
            name: status.name,
            trouble: trouble(&status),
            free_bytes: status.free_bytes,
            check_backlog:
                status.checks.iter().map(|it| it.backlog).max().unwrap_or_default().into(),
            address: status.address.unwrap_or_default(),
        }));
        workers.sort_by_key(|worker| worker.name);
        workers
    }
}

fn trouble(status: &WorkerStatus) -> Option<String> {
    if status.is_draining {
        Some("draining".into())
    } else if status.free_bytes < LEAST_FREE_BYTES {
        Some("short of disk space".into())
    } else if !is_open(status) {
        Some("its disk hangs".into())
    } else {
        let backend = status.backends.iter().find(|backend| backend.outage.is_some())?;
        Some(format!("cannot check {}", backend.system))
    }
}
