//! A minority of wrong clocks can neither move the market's time nor hold it still.

use std::fs;
use std::time::SystemTime;

use coppice_market::{Span, Timestamp};
use coppice_testbed::{Cluster, eventually};

const DAY_MILLIS: i64 = 24 * 60 * 60 * 1000;

async fn reboot_with_clock_moved(cluster: &mut Cluster, node: usize, millis: i64) {
    let file = cluster.config(node).data_dir.with_extension("offset");
    fs::write(&file, millis.to_string()).unwrap();
    cluster.config(node).clock_offset_file = Some(file);
    cluster.kill(node);
    cluster.restart(node);
    cluster.ready().await;
}

/// Waits for the market's time to move on, and demands that it is then not ahead of ours.
async fn time_runs_true(cluster: &Cluster) {
    let client = cluster.client();
    let target = client.market().await.unwrap().time + Span(500);
    let probe = async || Some(client.market().await.unwrap().time).filter(|time| *time > target);
    let time = eventually("time to pass", probe).await;
    let ours = Timestamp(0) + Span::from(SystemTime::UNIX_EPOCH.elapsed().unwrap());
    assert!(time < ours + Span::seconds(60), "the market is ahead by {}", time - ours);
}

#[tokio::test]
async fn one_fast_clock_is_outvoted_and_one_slow_clock_stops_nothing() {
    let mut cluster = Cluster::start(3).await;
    reboot_with_clock_moved(&mut cluster, 0, DAY_MILLIS).await;
    time_runs_true(&cluster).await;

    reboot_with_clock_moved(&mut cluster, 0, -DAY_MILLIS).await;
    cluster.kill(1);
    time_runs_true(&cluster).await;
}
