//! One client's links to every coordinator.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_client::{Builder, Connection, Dial, Tcp};
use rand::SeedableRng;
use tokio::sync::watch;

use super::{Conditions, Link};
use crate::cast::Draws;

const BUFFER_BYTES: usize = 64 << 10;
/// A coordinator that has not given up on a silent client by now is told that it has gone.
const LONGEST_SILENCE: Duration = Duration::from_mins(5);

/// A dialer whose connections run over [`Link`]s. Clones share the links.
#[derive(Clone, Debug)]
pub(crate) struct Uplink {
    links: Arc<[(String, Link)]>,
    silences: watch::Sender<()>,
}

impl Uplink {
    /// Links to the coordinators at `urls`, which are in the order of their numbers.
    pub(crate) fn new(urls: &[String], conditions: Conditions, mut draws: Draws) -> Self {
        let mut link = || Link::new(conditions, Draws::from_rng(&mut draws));
        let links = urls.iter().map(|url| (url.clone(), link())).collect();
        Self { links, silences: watch::Sender::new(()) }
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
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        // A local worker has its coordinator's port. Between machines no link is ever cut.
        let ending = |end: &str| self.links.iter().find(|(url, _)| url.ends_with(end));
        let known = ending(address).or_else(|| ending(&address[address.rfind(':')?..]));
        let link = known.unwrap_or(&self.links[0]).1.clone();
        let silences = self.silences.clone();
        let mut silenced = silences.subscribe();
        link.handshake().await;
        let mut far = Tcp.dial(address).await?;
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
