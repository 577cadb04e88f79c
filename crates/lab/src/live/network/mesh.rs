//! The proxies through which coordinators dial each other.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::{Conditions, Link};
use crate::cast::Seed;

/// Accepting fails when files run out, which trying again at once would not cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A proxy for each ordered pair of coordinators. Dropping it ends them all.
#[derive(Debug)]
pub struct Mesh {
    proxies: BTreeMap<(usize, usize), (SocketAddr, Link)>,
    tasks: JoinSet<()>,
}

impl Mesh {
    /// Starts proxies that can be cut, and add no delay.
    pub async fn without_delay(nodes: &[SocketAddr]) -> io::Result<Self> {
        let network = Default::default();
        Self::start(nodes, &Conditions { network, speedup: 1, coordinators: nodes.len() }, Seed(0))
            .await
    }

    /// Starts proxies between the coordinators that listen for their peers at `nodes`.
    pub(crate) async fn start(
        nodes: &[SocketAddr],
        conditions: &Conditions,
        seed: Seed,
    ) -> io::Result<Self> {
        let (mut proxies, mut tasks) = (BTreeMap::new(), JoinSet::new());
        for from in 0..nodes.len() {
            for to in (0..nodes.len()).filter(|&to| to != from) {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                let route = conditions.route(conditions.site_of_node(from), to);
                let link = Link::new(
                    route,
                    conditions.speedup,
                    seed.draws("peer link", proxies.len() as u64),
                );
                proxies.insert((from, to), (listener.local_addr()?, link.clone()));
                tasks.spawn(proxy(listener, link, nodes[to]));
            }
        }
        Ok(Self { proxies, tasks })
    }

    /// Starts one more proxy on the link from one coordinator to another, and says where it listens.
    pub(crate) async fn extend(
        &mut self,
        from: usize,
        to: usize,
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        self.tasks.spawn(proxy(listener, self.proxies[&(from, to)].1.clone(), target));
        Ok(address)
    }

    /// What coordinator `from` dials to reach `to`.
    pub fn address(&self, from: usize, to: usize) -> SocketAddr {
        self.proxies[&(from, to)].0
    }

    /// Opens the link from one coordinator to another if it `reaches` it, and cuts it if not.
    pub fn reach(&self, reaches: impl Fn(usize, usize) -> bool) {
        for (&(from, to), (_, link)) in &self.proxies {
            link.set_open(reaches(from, to));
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
