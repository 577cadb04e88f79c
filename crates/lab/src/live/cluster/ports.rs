//! Loopback ports that stay free while a node is down.
//!
//! Binding port 0 and handing the number to a child is a race: the kernel may give that port to any
//! outgoing connection first, and again whenever a fault kills the node. So clusters take their ports
//! from below the ephemeral range, a block each. Listening on a block's first port is the lock that
//! keeps other clusters out, and the kernel releases it however its holder dies.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ephemeral ports, which usually start at 32768 or 49152, and on some hosts at 16384.
const PORTS: Range<u16> = 10_000..16_000;
const BLOCK: u16 = 40;

/// A run of ports reserved for one cluster.
#[derive(Debug)]
pub struct PortBlock {
    first: u16,
    _lock: TcpListener,
}

impl PortBlock {
    /// Reserves `count` consecutive ports.
    pub fn reserve(count: usize) -> io::Result<Self> {
        let count = u16::try_from(count).ok().filter(|count| *count < BLOCK);
        let count = count.ok_or_else(|| io::Error::other("too many coordinators or workers"))?;
        PORTS
            .step_by(BLOCK.into())
            .find_map(|lock| {
                let block = Self { _lock: listen(lock).ok()?, first: lock + 1 };
                (block.first..block.first + count).all(|port| listen(port).is_ok()).then_some(block)
            })
            .ok_or_else(|| io::Error::other(format!("no free loopback ports in {PORTS:?}")))
    }

    /// The first of them.
    pub fn first(&self) -> u16 {
        self.first
    }
}

fn listen(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_never_share_a_port_even_before_their_nodes_listen() {
        let (one, other) = (PortBlock::reserve(14).unwrap(), PortBlock::reserve(14).unwrap());
        assert!(one.first().abs_diff(other.first()) >= BLOCK);
    }
}
