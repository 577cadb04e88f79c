//! What the processes cost the machine, as the operating system counts it.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::live::Clock;
use crate::live::cluster::Cluster;
use crate::live::fleet::Fleet;

const SAMPLING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(super) struct Usage {
    pub(super) coordinator_cpu: Duration,
    pub(super) worker_cpu: Duration,
    /// The provers' processes and this one.
    pub(super) load_cpu: Duration,
    /// Of the largest coordinator.
    pub(super) coordinator_rss_bytes: u64,
    /// By all the coordinators and workers.
    pub(super) written_bytes: u64,
}

pub(super) struct Meter {
    system: System,
    coordinators: Vec<Pid>,
    workers: Vec<Pid>,
    load: Vec<Pid>,
}

impl Meter {
    pub(super) async fn new(cluster: &Cluster, fleet: &Fleet) -> Self {
        let mut coordinators = Vec::new();
        for node in cluster.nodes() {
            coordinators.extend(node.process.running().await.map(Pid::from_u32));
        }
        let mut workers = Vec::new();
        for worker in Vec::from_iter(cluster.workers()) {
            workers.extend(worker.process.running().await.map(Pid::from_u32));
        }
        let load = fleet.process_ids().chain([std::process::id()]).map(Pid::from_u32).collect();
        Self { system: System::new(), coordinators, workers, load }
    }

    /// The CPU time spent within `measured`, and the most memory held.
    pub(super) async fn read_during(
        mut self,
        measured: Range<Duration>,
        clock: Clock,
    ) -> Result<Usage> {
        clock.sleep_until(measured.start).await;
        let first = self.sample()?;
        let (mut last, mut peak) = (first, first.coordinator_rss_bytes);
        while clock.now() < measured.end {
            clock.sleep_until(measured.end.min(clock.now() + SAMPLING_INTERVAL)).await;
            last = self.sample()?;
            peak = peak.max(last.coordinator_rss_bytes);
        }
        Ok(Usage {
            coordinator_cpu: last.coordinator_cpu - first.coordinator_cpu,
            worker_cpu: last.worker_cpu - first.worker_cpu,
            load_cpu: last.load_cpu - first.load_cpu,
            coordinator_rss_bytes: peak,
            written_bytes: last.written_bytes - first.written_bytes,
        })
    }

    /// The usage since each process started.
    fn sample(&mut self) -> Result<Usage> {
        let servers = [&self.coordinators[..], &self.workers].concat();
        let all = [&servers[..], &self.load].concat();
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu();
        let wanted = wanted.with_memory().with_disk_usage();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&all), true, wanted);
        let read = |ids: &[Pid], figure: fn(&Process) -> u64| {
            let figures = ids.iter().map(|&id| self.system.process(id).map(figure));
            figures.collect::<Option<Vec<_>>>().context("a process ended while it was measured")
        };
        let cpu = |ids| {
            let milliseconds = read(ids, Process::accumulated_cpu_time)?;
            anyhow::Ok(Duration::from_millis(milliseconds.iter().sum()))
        };
        let written = read(&servers, |it| it.disk_usage().total_written_bytes)?;
        let memory = read(&self.coordinators, Process::memory)?;
        Ok(Usage {
            coordinator_cpu: cpu(&self.coordinators)?,
            worker_cpu: cpu(&self.workers)?,
            load_cpu: cpu(&self.load)?,
            coordinator_rss_bytes: memory.into_iter().max().unwrap_or(0),
            written_bytes: written.iter().sum(),
        })
    }
}
