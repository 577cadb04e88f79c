//! A gateway is cut off just as it passes a proof on, and so are all clients. Nobody sends the proof
//! again, so the prover's bond depends on the other holders.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::RequestKind;

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::CHAOS;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    // The cut must outlast the lease.
    strike.length = Duration::from(world.plot.genesis.rules.lease_allowance).mul_f64(1.4);
    let mut gateways = BTreeMap::new();
    let gateway = 'found: loop {
        if world.now() + strike.length > CHAOS {
            return;
        }
        for host in world.hosts() {
            let requests = host.node().map(|node| node.unlogged_requests()).unwrap_or_default();
            for (request, _) in requests.iter().filter(|(it, _)| it.kind == RequestKind::Delivery) {
                let gateway = *gateways.entry(request.digest).or_insert(host.number);
                if gateway != host.number {
                    break 'found gateway;
                }
            }
        }
        world.sleep(world.plot.tick).await;
    };
    let is_cut_off = |place| matches!(place, Place::Site(_)) || place == Place::Node(gateway);
    let crosses = |&(from, to): &Link| from != to && (is_cut_off(from) || is_cut_off(to));
    strike.cut(&[gateway], crosses).await;
}
