//! Commands per second and their latency: `cargo bench -p coppice-consensus`.
//!
//! The replicas share a process and call each other directly, so the figures include encoding,
//! real files and real syncs, but no sockets. `NO_WATERMARK=1` shows what the watermark costs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{
    BoxError, Committed, Config, Disk, Lane, LogIndex, Member, Members, NodeId, Replica,
    StateMachine, Transport, WatermarkPlace,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tokio::task::JoinSet;

const COMMAND: Bytes = Bytes::from_static(&[7; 200]);
const RUN: Duration = Duration::from_secs(4);

type Replicas = Arc<RwLock<BTreeMap<NodeId, Arc<Replica<()>>>>>;

struct Direct {
    owner: NodeId,
    replicas: Replicas,
}

#[async_trait]
impl Transport for Direct {
    async fn call(&self, to: &Member, _: Lane, request: Bytes) -> io::Result<Bytes> {
        let replica =
            self.replicas.read().get(&to.id).cloned().ok_or(io::ErrorKind::NotConnected)?;
        let owner = self.owner;
        Ok(tokio::spawn(async move { replica.handle(owner, request).await }).await?)
    }
}

/// Does nothing, but has a snapshot of this many bytes.
struct Ballast(usize);

#[async_trait]
impl StateMachine for Ballast {
    type Response = ();

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<()>, BoxError> {
        Ok(entries.into_iter().flat_map(|entry| entry.commands).map(drop).collect())
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        let bytes = self.0;
        async move { Ok(vec![0; bytes].into()) }.boxed()
    }

    async fn install(&mut self, _: LogIndex, _: Bytes) -> Result<(), BoxError> {
        Ok(())
    }
}

async fn measure(size: u64, clients: usize, snapshot_mb: usize) -> Result<(), BoxError> {
    let (root, replicas) = (tempfile::tempdir()?, Replicas::default());
    let memory = tempfile::tempdir_in("/dev/shm")?;
    let members: Members = (1..=size).map(|id| (NodeId(id), String::new())).collect();
    for &id in members.keys() {
        let directory = root.path().join(id.to_string());
        Disk::open(&directory).await?.found(&members).await?;
        let place = WatermarkPlace {
            directory: memory.path().into(),
            owner: id.to_string(),
            is_enabled: std::env::var_os("NO_WATERMARK").is_none(),
        };
        let disk = Disk::open_with_watermark(&directory, place, std::sync::Arc::new(())).await?;
        let config = Config::new(id, members.clone(), id.0);
        let transport = Arc::new(Direct { owner: id, replicas: replicas.clone() });
        let replica = Replica::start(config, disk, transport, Ballast(snapshot_mb << 20)).await?;
        replicas.write().insert(id, Arc::new(replica));
    }
    let all: Vec<_> = replicas.read().values().cloned().collect();
    futures::future::join_all(all.iter().map(|replica| replica.ready())).await;

    let term = || all[0].status().borrow().term;
    let (first_term, end) = (term(), Instant::now() + RUN);
    let clients_done = all.iter().cycle().take(clients).map(|replica| client(replica.clone(), end));
    let mut latencies = JoinSet::from_iter(clients_done).join_all().await.concat();
    latencies.sort();
    let percentile = |percent: usize| latencies[(latencies.len() - 1) * percent / 100];
    println!(
        "{size} nodes, {clients:4} clients, {snapshot_mb:3} MB state: {:7} commands/s, \
         p50 {:.1?}, p99 {:.1?}, worst {:.1?}, {} elections",
        latencies.len() as u64 / RUN.as_secs(),
        percentile(50),
        percentile(99),
        percentile(100),
        term() - first_term,
    );
    futures::future::join_all(all.iter().map(|replica| replica.shutdown())).await;
    replicas.write().clear();
    Ok(())
}

async fn client(replica: Arc<Replica<()>>, end: Instant) -> Vec<Duration> {
    let mut latencies = Vec::new();
    while let start = Instant::now()
        && start < end
    {
        while replica.propose(COMMAND).await.is_err() {}
        latencies.push(start.elapsed());
    }
    latencies
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), BoxError> {
    for (size, clients, snapshot_mb) in [
        (3, 1, 0),
        (5, 1, 0),
        (5, 64, 0),
        (1, 1024, 0),
        (3, 1024, 0),
        (5, 1024, 0),
        (7, 1024, 0),
        (5, 1024, 128),
    ] {
        measure(size, clients, snapshot_mb).await?;
    }
    Ok(())
}
