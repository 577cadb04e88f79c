//! What a scenario puts between processes, and where each of them is.

use std::net::Ipv4Addr;

use coppice_worker::link::MAX_WORKERS;
use serde::{Deserialize, Serialize};

use crate::scenario::{Network, Route, Site};

const FIRST_WORKER_PORT: u16 = 7410;
/// The third byte of a client's address is at least this. That of a server is its coordinator's number.
const FIRST_CLIENT_BLOCK: u8 = 128;
/// How many client hosts have an address.
pub(super) const MOST_CLIENTS: usize = 1 << 15;

/// A scenario's network, and what divides its delays. That includes the wait for a retransmission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Conditions {
    pub(crate) network: Network,
    pub(crate) speedup: u32,
    pub(crate) coordinators: usize,
}

/// The host of a prover, an operator or the readers. No two have the same `number`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClientHost {
    pub(crate) site: Site,
    pub(crate) number: usize,
}

impl Conditions {
    pub(super) fn site_of_node(&self, node: usize) -> Site {
        self.network.site_of_node(node, self.coordinators)
    }

    /// What a [`Link`](super::Link) from a `site` to a coordinator adds. Under real TCP the router adds it all.
    pub(super) fn route(&self, site: Site, node: usize) -> Route {
        match self.network.needs_real_tcp() {
            true => Route::default(),
            false => self.network.route(site, self.site_of_node(node)),
        }
    }

    /// Under real TCP, the address of a coordinator if `seat` is 0, and otherwise of one of its workers.
    pub(crate) fn server_address(&self, node: usize, seat: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, self.site_of_node(node).0 as u8, node as u8, 1 + seat as u8)
    }
}

impl ClientHost {
    /// Its address under real TCP.
    pub(super) fn address(self) -> Ipv4Addr {
        let [block, last] = (self.number as u16).to_be_bytes();
        Ipv4Addr::new(10, self.site.0 as u8, FIRST_CLIENT_BLOCK + block, last)
    }
}

/// The site of the host that has this `address`, and its coordinator's number if it is a server.
pub(super) fn locate(address: Ipv4Addr) -> (Site, Option<usize>) {
    let [_, site, block, _] = address.octets();
    (Site(site.into()), (block < FIRST_CLIENT_BLOCK).then_some(block.into()))
}

/// The port of a coordinator's `worker`, away from loopback. No two have the same, so any may share a host.
pub(crate) fn worker_port(coordinator: usize, worker: usize) -> u16 {
    FIRST_WORKER_PORT + (coordinator * MAX_WORKERS + worker) as u16
}

/// The number of the coordinator whose worker has this [`worker_port`].
pub(super) fn coordinator_of_worker(port: u16) -> Option<usize> {
    Some(usize::from(port.checked_sub(FIRST_WORKER_PORT)?) / MAX_WORKERS)
}
