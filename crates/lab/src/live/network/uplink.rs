//! One client's links to every coordinator.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_client::{Builder, Connection, Dial, Tcp};
use rand::SeedableRng;
use tokio::net::TcpSocket;
use tokio::sync::watch;

use super::conditions::coordinator_of_worker;
use super::{ClientHost, Conditions, Link};
use crate::cast::Draws;

const BUFFER_BYTES: usize = 64 << 10;
/// A coordinator that has not given up on a silent client by now is told that it has gone.
const LONGEST_SILENCE: Duration = Duration::from_mins(5);

/// A dialer whose connections run over [`Link`]s. Clones share the links.
#[derive(Clone, Debug)]
pub(crate) struct Uplink {
    links: Arc<[(String, Link)]>,
    /// Its host's address, under real TCP.
    source: Option<Ipv4Addr>,
    silences: watch::Sender<()>,
}

impl Uplink {
    /// Links from a `host` to the coordinators at `urls`, which are in the order of their numbers.
    pub(crate) fn new(
        urls: &[String],
        conditions: &Conditions,
        host: ClientHost,
        mut draws: Draws,
    ) -> Self {
        let link = |(node, url): (usize, &String)| {
            let route = conditions.route(host.site, node);
            (url.clone(), Link::new(route, conditions.speedup, Draws::from_rng(&mut draws)))
        };
        let source = conditions.network.needs_real_tcp().then(|| host.address());
        Self {
            links: urls.iter().enumerate().map(link).collect(),
            source,
            silences: watch::Sender::new(()),
        }
    }

    /// The link to the coordinator at `address`, or to the one whose worker is there.
    fn link_to(&self, address: &str) -> &Link {
        let port = &address[address.rfind(':').unwrap_or(0)..];
        let ending = |end: &str| self.links.iter().find(|(url, _)| url.ends_with(end));
        let by_number = || self.links.get(coordinator_of_worker(port.get(1..)?.parse().ok()?)?);
        // A worker on loopback has its coordinator's port.
        &ending(address).or_else(|| ending(port)).or_else(by_number).unwrap_or(&self.links[0]).1
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let Some(source) = self.source else { return Tcp.dial(address).await };
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        let stream = socket.connect(address.parse().map_err(io::Error::other)?).await?;
        coppice_protocol::tcp::tune(&stream)?;
        Ok(Box::new(stream))
    }

    /// Makes `client` dial through `uplink`, if there is one.
    pub(crate) fn attach(uplink: Option<&Self>, client: Builder) -> Builder {
        match uplink {
            Some(uplink) => client.dialer(Arc::new(uplink.clone())),
            None => client,
        }
    }

    /// Opens the links to the coordinators that the client `reaches`, and cuts the others.
    pub(crate) fn reach(&self, reaches: impl Fn(usize) -> bool) {
        for (node, (_, link)) in self.links.iter().enumerate() {
            link.set_open(reaches(node));
        }
    }

    /// Abandons every present connection without closing it, as a machine does that loses power.
    pub(crate) fn fall_silent(&self) {
        self.silences.send_replace(());
    }
}

#[async_trait]
impl Dial for Uplink {
    fn has_slow_start(&self) -> bool {
        true
    }

    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let link = self.link_to(address).clone();
        let silences = self.silences.clone();
        let mut silenced = silences.subscribe();
        link.handshake().await;
        let mut far = self.connect(address).await?;
        let (client, near) = tokio::io::duplex(BUFFER_BYTES);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = silenced.changed() => drop(silences),
                () = link.relay(near, &mut far) => return,
            }
            let mut nowhere = tokio::io::sink();
            let _ = tokio::time::timeout(LONGEST_SILENCE, tokio::io::copy(&mut far, &mut nowhere))
                .await;
        });
        Ok(Box::new(client))
    }
}
