//! The proxies through which coordinators dial each other, and workers their coordinators.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use itertools::Itertools;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::{Conditions, Link};
use crate::cast::Seed;
use crate::scenario::cut::Party;

/// Accepting fails when files run out, which trying again at once would not cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A proxy for each ordered pair of coordinators, and for each worker. Dropping it ends them all.
#[derive(Debug)]
pub(crate) struct Mesh {
    proxies: BTreeMap<(Party, usize), (SocketAddr, Link)>,
    _tasks: JoinSet<()>,
}

impl Mesh {
    /// Starts proxies between the coordinators that listen for their peers at `nodes`, and have so
    /// many `workers` each.
    pub(crate) async fn start(
        nodes: &[SocketAddr],
        workers: usize,
        conditions: Conditions,
        seed: Seed,
    ) -> io::Result<Self> {
        let (mut proxies, mut tasks) = (BTreeMap::new(), JoinSet::new());
        let numbers = || 0..nodes.len();
        let peers = numbers().cartesian_product(numbers()).filter(|(from, to)| from != to);
        let workers = numbers().cartesian_product(0..workers);
        let ends = peers.map(|(from, to)| (Party::Node(from), to));
        for (from, to) in ends.chain(workers.map(|(node, it)| (Party::Worker(node, it), node))) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let link = Link::new(conditions, seed.draws("peer link", proxies.len() as u64));
            proxies.insert((from, to), (listener.local_addr()?, link.clone()));
            tasks.spawn(proxy(listener, link, nodes[to]));
        }
        Ok(Self { proxies, _tasks: tasks })
    }

    /// What `from` dials to reach coordinator `to`.
    pub(crate) fn address(&self, from: Party, to: usize) -> SocketAddr {
        self.proxies[&(from, to)].0
    }

    /// Opens the link from a server to a coordinator if it `reaches` it, and cuts it if not.
    pub(crate) fn reach(&self, reaches: impl Fn(Party, Party) -> bool) {
        for (&(from, to), (_, link)) in &self.proxies {
            link.set_open(reaches(from, Party::Node(to)));
        }
    }
}

async fn proxy(listener: TcpListener, link: Link, target: SocketAddr) {
    let mut connections = JoinSet::new();
    loop {
        // During a cut, new connections wait in the kernel's backlog, which bounds them.
        link.opened().await;
        match listener.accept().await {
            Ok((near, _)) => drop(connections.spawn(forward(near, link.clone(), target))),
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn forward(near: TcpStream, link: Link, target: SocketAddr) -> io::Result<()> {
    link.handshake().await;
    let far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    link.relay(near, far).await;
    Ok(())
}
