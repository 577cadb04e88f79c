//! No coordinator denies a request that it has received, or may have received and lost.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_market::{LeaseTime, Market};
use coppice_proof::{Address, Digest};

use crate::host::Host;

#[derive(Default)]
pub(super) struct Arrivals(BTreeMap<usize, Watched>);

#[derive(Default)]
struct Watched {
    /// The requests that the node holds and has no arrival for, and when each was first seen.
    unlogged: BTreeMap<Digest, Seen>,
    reboots: u64,
    /// When one of those came that a reboot may have lost, and when the node was first seen to serve again.
    lost_at: Option<LeaseTime>,
    back_at: Option<LeaseTime>,
}

#[derive(Clone, Copy)]
struct Seen {
    /// By the node's own lease clock.
    own: LeaseTime,
    /// By the lease clock that was furthest on, of any node.
    latest: LeaseTime,
}

impl Arrivals {
    /// A frontier never passes a request whose arrival the log lacks. A node that was behind may date
    /// the request anew, but no later than the `latest` lease clock of that moment.
    pub(super) fn inspect_frontier(
        &mut self,
        host: &Host,
        node: &Node,
        latest: LeaseTime,
    ) -> Result<()> {
        let watched = self.0.entry(host.number).or_default();
        let (now, frontier) =
            node.inspect(|market, _| (market.lease_time(), frontier(market, node.address())));
        let earlier = std::mem::take(&mut watched.unlogged);
        for (request, date) in node.unlogged_requests() {
            let seen = earlier.get(&request.digest).copied().unwrap_or(Seen { own: now, latest });
            let seen_at = seen.own.max(date.min(seen.latest));
            let (number, lease) = (host.number, request.lease);
            ensure!(frontier <= seen_at, "node {number} has passed its request for {lease}");
            watched.unlogged.insert(request.digest, seen);
        }
        Ok(())
    }

    /// A frontier moves on after a reboot only with a gap for what that may have lost. Call this first.
    pub(super) fn inspect_gaps(&mut self, host: &Host, node: &Node) -> Result<()> {
        let watched = self.0.entry(host.number).or_default();
        if std::mem::replace(&mut watched.reboots, host.reboots) != host.reboots {
            let lost_at = watched.unlogged.values().map(|it| it.own).chain(watched.lost_at).max();
            (watched.lost_at, watched.back_at) = (lost_at.filter(|_| host.has_lost_tmpfs), None);
        }
        let Some(lost_at) = watched.lost_at.filter(|_| host.has_served_since_reboot) else {
            return Ok(());
        };
        node.inspect(|market, _| {
            let back_at = *watched.back_at.get_or_insert(market.lease_time().max(lost_at));
            if frontier(market, node.address()) > back_at {
                let has_gap = market.last_gap_end(node.address()) >= watched.lost_at.take();
                ensure!(has_gap, "node {} denies what it had at {lost_at:?}", host.number);
            }
            Ok(())
        })
    }
}

fn frontier(market: &Market, member: Address) -> LeaseTime {
    market.coordinator(member).unwrap_or_default().workload.cleared_until
}
