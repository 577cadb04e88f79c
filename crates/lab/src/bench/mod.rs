//! Three benchmarks on real coordinators, and one on the [`market`] alone.
//!
//! [`throughput`] finds the most jobs a second that they sustain. [`history`] shows what a long past
//! costs in memory, in restarts and on disk. [`snapshots`] shows what saving a large market costs
//! those who are waiting for an acknowledgement.

pub mod history;
pub mod market;
pub mod snapshots;
pub mod throughput;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;

use crate::history::Observation;
use crate::live::Recorder;
use crate::live::cluster::Cluster;
use crate::live::fleet::Fleet;

const ROUND: Duration = Duration::from_millis(250);

/// Hands what the clients see to `count`, until that fails or a process ends.
async fn supervise(
    cluster: &Cluster,
    fleet: &Fleet,
    recorder: &Recorder,
    mut count: impl FnMut(Vec<Observation>) -> Result<()>,
) -> Result<Infallible> {
    loop {
        count(recorder.take())?;
        cluster.check().await?;
        fleet.check().await?;
        tokio::time::sleep(ROUND).await;
    }
}
