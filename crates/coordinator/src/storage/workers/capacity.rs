//! What all of a coordinator's workers can store and check together.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Blob, Rules, is_long};
use coppice_proof::SystemName;
use coppice_worker::{Worker, WorkerStatus};

use super::{HUNG_DISK, Workers, is_open};

/// About how many checks a mean looks back over.
const MEMORY: u32 = 256;

/// For each checker, the part of the network's proofs that falls to this coordinator.
#[derive(Default)]
pub(super) struct Shares(BTreeMap<Option<SystemName>, Share>);

#[derive(Clone, Copy)]
struct Share {
    built_in: f64,
    remote: f64,
    /// The bytes of long proofs that it stores for each of the network's proofs.
    bytes: f64,
    samples: u32,
}

impl Default for Share {
    fn default() -> Share {
        Share { built_in: 1.0, remote: 0.0, bytes: 0.0, samples: 0 }
    }
}

impl Shares {
    pub(super) fn note(
        &mut self,
        backend: Option<SystemName>,
        is_remote: bool,
        share: f64,
        proof: Blob,
    ) {
        let mean = self.0.entry(backend).or_default();
        let (built_in, remote) = if is_remote { (0.0, share) } else { (share, 0.0) };
        mean.samples = MEMORY.min(mean.samples + 1);
        mean.built_in += (built_in - mean.built_in) / f64::from(mean.samples);
        let bytes = if is_long(proof) { share * proof.size as f64 } else { 0.0 };
        mean.bytes += (bytes - mean.bytes) / f64::from(mean.samples);
        mean.remote += (remote - mean.remote) / f64::from(mean.samples);
    }
}

impl Workers {
    /// How many of the network's proofs a second this coordinator can check and store its part of, for one backend
    /// or for the built-in proof systems. See [`coppice_market::Workload::checks_per_second`].
    pub(crate) fn checks_per_second(&self, backend: Option<SystemName>, rules: &Rules) -> u32 {
        let rate = |status: &WorkerStatus| {
            backend.is_none_or(|system| !is_out(status, system)).then_some(())?;
            let load = status.checks.iter().find(|load| load.backend == backend)?;
            Some(f64::from(load.checks_per_second(rules)))
        };
        // Batches and short proofs need the built-in worker's checker.
        let Some(built_in) = rate(&self.built_in.status()) else { return 0 };
        let remote = self.open().iter().filter_map(|(_, it)| rate(it)).reduce(|sum, it| sum + it);
        let share = self.shares.lock().0.get(&backend).copied().unwrap_or_default();
        // A checker with no share sets no limit: `min` passes over both infinity and NaN.
        let limit = match remote {
            Some(remote) => (built_in / share.built_in).min(remote / share.remote),
            None => built_in / (share.built_in + share.remote),
        };
        let to_write = |it: &WorkerStatus| it.disk_load.map_or(f64::INFINITY, |load| load.limit());
        let stored = self.in_use().iter().map(to_write).sum::<f64>() / share.bytes;
        limit.min(stored.max(1.0)) as u32
    }

    /// How long pulls wait behind each other, at the median worker.
    pub(crate) fn pull_delay(&self) -> Duration {
        let mut delays = Vec::from_iter(self.in_use().iter().map(|status| status.pull_delay));
        delays.sort_unstable();
        delays[delays.len() / 2].into()
    }

    /// The statuses of the workers that take placed blobs. There is always one.
    fn in_use(&self) -> Vec<WorkerStatus> {
        let open = Vec::from_iter(self.open().into_iter().map(|(_, status)| status));
        if open.is_empty() { vec![self.built_in.status()] } else { open }
    }

    /// The same for each backend.
    pub(crate) fn backend_rates(&self, rules: &Rules) -> Vec<(SystemName, u32)> {
        let rate = |system| (system, self.checks_per_second(Some(system), rules));
        self.built_in.checkers.backends().map(rate).collect()
    }

    /// Whether some backend's checks have waited for over a second.
    pub(crate) fn is_a_backend_behind(&self) -> bool {
        let statuses = self.statuses().into_iter().chain([self.built_in.status()]);
        let mut loads = statuses.flat_map(|status| status.checks);
        loads.any(|load| load.backend.is_some() && load.backlog > Duration::from_secs(1))
    }

    /// Whether any worker is kept busy by costly checks.
    pub(crate) fn are_pressed(&self) -> bool {
        let mut statuses = self.statuses().into_iter().chain([self.built_in.status()]);
        statuses.any(|status| status.checks.iter().any(|load| load.is_pressed))
    }

    /// The same, or has checks waiting. One rollup's may then take far longer than another's.
    pub(crate) fn make_checks_wait(&self) -> bool {
        let mut statuses = self.statuses().into_iter().chain([self.built_in.status()]);
        statuses.any(|it| it.checks.iter().any(|load| load.is_pressed || load.is_behind()))
    }

    /// Takes in the remote workers' latest statuses: their space, and any disk that hangs.
    pub(crate) fn review(&self) {
        let mut spare = 0u64;
        for (at, status) in self.remote() {
            if is_open(&status) {
                spare = spare.saturating_add(status.spare_bytes);
            }
            if let Some(number) = at.number.filter(|_| status.disk_delay >= HUNG_DISK) {
                self.state.lock().lose_blobs_of(number);
            }
        }
        self.pool.lock().remote_bytes = spare;
    }
}

/// Whether a worker cannot check this backend's proofs. It may not have heard of the backend yet.
pub(super) fn is_out(status: &WorkerStatus, system: SystemName) -> bool {
    !status.backends.iter().any(|backend| backend.system == system && backend.outage.is_none())
}
