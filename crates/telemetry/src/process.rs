//! The process's own metrics, under the names that every Prometheus library gives them.

use std::fs;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

use crate::Scrape;

pub(crate) fn measure(scrape: &mut Scrape) {
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        let seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        scrape.counter("process_cpu_seconds", "CPU time, in user and system mode", seconds);
    }
    if let Some(bytes) = resident_bytes() {
        scrape.gauge("process_resident_memory_bytes", "Resident memory", bytes);
    }
    let version = [(crate::version(), 1.0)];
    scrape.gauges("coppice_build", "Always 1, and labelled with the version", "version", version);
}

fn resident_bytes() -> Option<f64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let kibibytes: f64 = line.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024.0)
}
