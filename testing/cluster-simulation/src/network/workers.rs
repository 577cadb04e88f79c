//! The connections to and from workers. The network vouches for each caller, in place of TLS.

use std::io;

use coppice_worker::Source;
use coppice_worker::link::{Dial, PeerName};
use tokio::sync::mpsc;

use super::visitor::Visitor;
use super::{Link, Network, Place, Stream};

pub(crate) fn worker_address(node: usize, seat: usize) -> String {
    format!("worker-{node}-{seat}:3")
}

/// Dials other workers for the worker called `name`.
pub(crate) struct WorkerDialer {
    pub(crate) network: Network,
    pub(crate) place: Place,
    pub(crate) name: PeerName,
}

impl Dial for WorkerDialer {
    type Stream = Stream;

    async fn dial(&self, peer: &Source) -> io::Result<Stream> {
        Ok(self.network.visit((self.place, Place::at(&peer.address)?), Visitor::Peer(self.name)))
    }
}

impl Network {
    pub(crate) fn open_worker_port(
        &self,
        place: Place,
    ) -> mpsc::UnboundedReceiver<(Visitor, Stream)> {
        let (port, visits) = mpsc::unbounded_channel();
        self.0.lock().worker_ports.insert(place, port);
        visits
    }

    pub(crate) fn visit(&self, link: Link, visitor: Visitor) -> Stream {
        self.connect(link, move |network, accepted| {
            let port = network.0.lock().worker_ports.get(&link.1).cloned();
            port.map(|port| port.send((visitor, accepted)).is_ok());
        })
    }
}
