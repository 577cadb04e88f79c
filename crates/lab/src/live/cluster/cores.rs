//! Gives each worker cores that no other process of the run uses.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::Cluster;

/// The fewest cores that are left for the coordinators and the load.
const SHARED_CORES: usize = 1;

impl Cluster {
    /// Pins each worker to `count` cores, and this process, with its later children, to the rest.
    pub(crate) fn pin_workers(&mut self, count: usize) -> Result<()> {
        let status = fs::read_to_string("/proc/self/status").context("only Linux can pin")?;
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        let mut cores = list.and_then(expand).context("cannot read this process's cores")?;
        let (needed, allowed) = (count * self.workers().count() + SHARED_CORES, cores.len());
        ensure!(needed <= allowed, "pinning needs {needed} cores, and there are {allowed}");
        for worker in self.nodes.iter_mut().flat_map(|node| &mut node.workers) {
            worker.process.cores = Some(cores.split_off(cores.len() - count).join(","));
        }
        let mut pin = Command::new("taskset");
        pin.args(["--all-tasks", "--pid", "--cpu-list", &cores.join(",")]);
        let pinned = pin.arg(std::process::id().to_string()).stdout(Stdio::null()).status();
        ensure!(pinned.context("cannot run taskset")?.success(), "taskset failed");
        Ok(())
    }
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
