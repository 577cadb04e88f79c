//! Gives each worker cores that no other process of the run uses.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;

use super::{Cluster, Supervised, Worker};

/// The fewest cores that are left for the coordinators and the load.
const SHARED_CORES: usize = 1;

impl Cluster {
    /// Pins each worker to `count` cores, and this process, with its later children, to the rest.
    /// Gives all the cores.
    pub(crate) fn pin_workers(&self, count: usize) -> Result<Vec<String>> {
        let all = cores_of(std::process::id())?;
        let mut cores = all.clone();
        let (needed, allowed) = (count * self.workers().count() + SHARED_CORES, cores.len());
        ensure!(needed <= allowed, "pinning needs {needed} cores, and there are {allowed}");
        for worker in self.workers() {
            *worker.process.cores.lock() = Some(cores.split_off(cores.len() - count));
        }
        let mut pin = Command::new("taskset");
        pin.args(["--all-tasks", "--pid", "--cpu-list", &cores.join(",")]);
        let pinned = pin.arg(std::process::id().to_string()).stdout(Stdio::null()).status();
        ensure!(pinned.context("cannot run taskset")?.success(), "taskset failed");
        Ok(all)
    }

    /// Fails if a worker may run on a core on which another server, or one of the `others`, may run too.
    pub(crate) async fn check_pinning(&self, others: impl Iterator<Item = u32>) -> Result<()> {
        let servers = join_all(self.processes().map(Supervised::running)).await;
        let all = Vec::from_iter(servers.into_iter().flatten().chain(others));
        for worker in Vec::from_iter(self.workers()) {
            let id = worker.process.running().await.context("a worker is not running")?;
            let own = cores_of(id)?;
            for &other in all.iter().filter(|other| **other != id) {
                let is_apart = cores_of(other)?.iter().all(|core| !own.contains(core));
                ensure!(is_apart, "worker {id} shares a core with process {other}");
            }
        }
        Ok(())
    }

    /// Starts each worker again, on `all` the cores. A worker counts its cores only when it starts.
    pub(crate) async fn unpin_workers(&self, all: Vec<String>, program: &Path) -> Result<()> {
        for Worker { process, .. } in Vec::from_iter(self.workers()) {
            *process.cores.lock() = Some(all.clone());
            process.kill().await;
            process.revive(program).await?;
        }
        Ok(())
    }
}

/// The cores that a process may use.
fn cores_of(process: u32) -> Result<Vec<String>> {
    let status =
        fs::read_to_string(format!("/proc/{process}/status")).context("only Linux can pin")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    list.and_then(expand).context("cannot read a process's cores")
}

/// Each number of a list such as `0-3,8`.
fn expand(list: &str) -> Option<Vec<String>> {
    let mut cores = Vec::new();
    for range in list.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend((first.parse::<u32>().ok()?..=last.parse().ok()?).map(|it| it.to_string()));
    }
    Some(cores)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_list_of_cores_has_ranges_and_single_numbers() {
        assert_eq!(super::expand("\t0-2,8,10-11").unwrap().join(" "), "0 1 2 8 10 11");
    }
}
