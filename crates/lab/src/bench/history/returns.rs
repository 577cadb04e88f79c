//! How long killed nodes take to come back.
//!
//! A node is back when it is in service, which is after it has passed the boot gate, and so votes,
//! and has applied a write of its own.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_client::Client;
use coppice_protocol::{LedgerQuery, NodeStatus};
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::live::cluster::Cluster;
use crate::report::{Latency, milliseconds};

/// The time of a return depends on where it falls between two snapshots, so the tries, a pause
/// apart, must span that.
const TRIES: usize = 11;
const PAUSE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_mins(30);

/// Several tries, in milliseconds from the start of the process.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timing {
    /// The median.
    pub p50: f64,
    /// The slowest.
    pub worst: f64,
}

/// Each way of coming back.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Returns {
    /// A follower with its disk.
    pub restart_ms: Timing,
    /// The same, until it has also given the ledger's first page.
    pub first_page_ms: Timing,
    /// Every node at once, until all are back.
    pub cold_start_ms: Timing,
    /// A node with an empty disk.
    pub wiped_ms: Timing,
    /// The last of those, until it has copied all of history, which is bound to grow with that.
    pub whole_ms: f64,
}

impl Returns {
    /// The node that loses its disk.
    pub(super) const WIPED: usize = 1;

    pub(super) async fn measure(cluster: &Cluster, program: &Path) -> Result<Self> {
        let [mut restarts, mut first_pages, mut cold_starts, mut wipes] = [const { Vec::new() }; 4];
        let (nodes, mut followers) = (cluster.nodes(), (0..cluster.nodes().len()).cycle());
        for _ in 0..TRIES {
            sleep(PAUSE).await;
            let leader = cluster.leader().await;
            let follower = followers.find(|&it| Some(it) != leader).expect("there are several");
            nodes[follower].process.kill().await;
            let (started, client) = bring_back(cluster, follower, program).await?;
            restarts.push(started.elapsed());
            client.ledger(LedgerQuery::default()).await?;
            first_pages.push(started.elapsed());
        }
        for _ in 0..TRIES {
            cold_starts.push(restart_all(cluster, program).await?);
        }
        let mut last = None;
        for _ in 0..TRIES {
            nodes[Self::WIPED].process.kill().await;
            nodes[Self::WIPED].replace_disk(None).await?;
            sleep(PAUSE).await;
            let (started, _) = last.insert(bring_back(cluster, Self::WIPED, program).await?);
            wipes.push(started.elapsed());
        }
        let (started, client) = last.expect("there are tries");
        until(cluster, &client, PAUSE / 10, |status| status.repairing.is_none()).await?;
        Ok(Self {
            restart_ms: Timing::of(restarts),
            first_page_ms: Timing::of(first_pages),
            cold_start_ms: Timing::of(cold_starts),
            wiped_ms: Timing::of(wipes),
            whole_ms: milliseconds(started.elapsed()),
        })
    }
}

impl Timing {
    fn of(times: Vec<Duration>) -> Self {
        let Latency { p50, max, .. } = Latency::in_milliseconds(times);
        Self { p50, worst: max }
    }
}

/// Kills every node, and says how long they all took to come back.
pub(super) async fn restart_all(cluster: &Cluster, program: &Path) -> Result<Duration> {
    let nodes = cluster.nodes();
    join_all(nodes.iter().map(|node| node.process.kill())).await;
    let started = Instant::now();
    try_join_all((0..nodes.len()).map(|node| bring_back(cluster, node, program))).await?;
    Ok(started.elapsed())
}

/// Starts a killed node and waits until it is in service. Gives its start, and a client of it.
async fn bring_back(cluster: &Cluster, node: usize, program: &Path) -> Result<(Instant, Client)> {
    let started = Instant::now();
    cluster.nodes()[node].process.revive(program).await?;
    // A client that found the port closed would back off, and that would be timed too.
    while TcpStream::connect(cluster.nodes()[node].address()).await.is_err() {
        cluster.check().await?;
        sleep(POLL).await;
    }
    let client = Client::new([&cluster.urls()[node]])?.trusting_one();
    until(cluster, &client, POLL, |status| status.ready).await?;
    Ok((started, client))
}

async fn until(
    cluster: &Cluster,
    client: &Client,
    poll: Duration,
    is_so: impl Fn(&NodeStatus) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !client.node_statuses().await.iter().flat_map(|(_, status)| status).any(&is_so) {
        cluster.check().await?;
        ensure!(Instant::now() < deadline, "a node never came back");
        sleep(poll).await;
    }
    Ok(())
}
