//! What provers and the public are told of this coordinator's remote workers.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::Blob;
use coppice_protocol::{LinkedWorker, WorkerPlace};
use coppice_worker::WorkerStatus;
use tokio::time::Instant;

use super::{LEAST_FREE_BYTES, WorkerHandle, Workers, is_open};

/// How often a stream looks whether its prover's worker has changed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// The worker that one work stream names. Streams are dealt to the open workers in turn.
pub(crate) struct Referral {
    workers: Arc<Workers>,
    number: usize,
    named: WorkerPlace,
    review_at: Instant,
}

impl Referral {
    /// The worker from which the stream's prover is expected to read.
    pub(crate) fn worker(&self) -> WorkerHandle {
        self.workers.named(self.named.name).unwrap_or_else(|| self.workers.built_in_handle())
    }

    /// The remote worker from which to read these `blobs`, if this coordinator has them all. That is the
    /// stream's own if it has any, and otherwise one that spares them a copy from worker to worker.
    pub(crate) fn source_of(&self, blobs: &[Blob]) -> Option<WorkerPlace> {
        let status = |blob: &Blob| {
            Some(self.workers.holder(*blob).filter(WorkerHandle::is_remote)?.worker.status())
        };
        let holders: Vec<_> = blobs.iter().map(status).collect::<Option<_>>()?;
        holders.into_iter().min_by_key(|it| Some(it.name) != self.named.name).map(place_of)
    }

    /// Whether the stream has named this worker.
    pub(crate) fn names(&self, worker: &WorkerPlace) -> bool {
        self.named == *worker
    }

    /// The stream's worker, if that has changed.
    pub(crate) fn news(&mut self) -> Option<WorkerPlace> {
        (self.review_at <= Instant::now()).then_some(())?;
        self.review_at = Instant::now() + REVIEW_INTERVAL;
        let mut open = self.workers.open();
        let place =
            self.number.checked_rem(open.len()).map(|seat| place_of(open.swap_remove(seat).1));
        let news = Some(place.unwrap_or_default()).filter(|place| *place != self.named);
        news.inspect(|place| self.named.clone_from(place))
    }
}

impl Workers {
    /// For a new work stream.
    pub(crate) fn referral(self: &Arc<Self>) -> Referral {
        let streams = &mut self.state.lock().streams;
        *streams += 1;
        let (named, review_at) = (WorkerPlace::default(), Instant::now());
        Referral { workers: self.clone(), number: *streams, named, review_at }
    }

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

fn place_of(WorkerStatus { name, address, .. }: WorkerStatus) -> WorkerPlace {
    WorkerPlace { name: Some(name), address: address.unwrap_or_default() }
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
