//! A holder that lacks a blob says that it is repairing, and soon has the blob again.
//!
//! A blob on a worker that is down, paused or cut off counts as lacking, so this is also the check
//! that a lost worker's blobs are back at a majority of copies in time.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_market::Blob;

use super::redundancy::is_on;
use crate::host::{Host, TO_NOTICE_A_LOSS};
use crate::network::Place;
use crate::world::World;

const GLANCE: Duration = Duration::from_secs(1);
/// For as long as the holder is in service, and reaches another coordinator that has the blob.
const TO_REPAIR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Repair {
    next_glance: Duration,
    /// Since when each holder has lacked each blob, and since when it could have fetched it.
    lacking: BTreeMap<(usize, Blob), (Duration, Duration)>,
}

impl Repair {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        let now = world.now();
        if now < self.next_glance {
            return Ok(());
        }
        self.next_glance = now + GLANCE;
        let earlier = std::mem::take(&mut self.lacking);
        let is_able = |host: &Host| host.is_sound() && host.unsound_workers == 0;
        let able = world.hosts().filter(|host| is_able(host));
        let able = Vec::from_iter(able.filter_map(|host| Some((host.number, host.node()?))));
        for (number, node) in &able {
            let (number, status) = (*number, node.status());
            let held = node.inspect(|it, _| Vec::from_iter(it.blobs_held_by(node.address())));
            let lacks = |blob| status.ready && !has_at_hand(world, number, blob);
            for (job, blob, _) in held.into_iter().filter(|(_, blob, _)| lacks(*blob)) {
                let (since, mut fetchable_since) =
                    earlier.get(&(number, blob)).copied().unwrap_or((now, now));
                let is_source = |peer| reach(world, number, peer) && has_at_hand(world, peer, blob);
                if !able.iter().any(|(peer, _)| is_source(*peer)) {
                    fetchable_since = now;
                }
                let lack = || format!("node {number} has lacked {} of {job}", blob.digest);
                let is_admitted = status.repairing.is_some() || now - since < TO_NOTICE_A_LOSS;
                ensure!(is_admitted, "{} since {since:?}, and says that it is whole", lack());
                ensure!(now - fetchable_since < TO_REPAIR, "{} since {since:?}", lack());
                self.lacking.insert((number, blob), (since, fetchable_since));
            }
        }
        Ok(())
    }
}

/// A worker that the coordinator lists may be on a slow link, or may just have stopped.
fn has_at_hand(world: &World, node: usize, blob: Blob) -> bool {
    let listed = world.host(node).node().map(|node| node.status().workers).unwrap_or_default();
    let is_listed = |name| listed.iter().any(|worker| worker.name == name);
    world
        .workers_of(node)
        .any(|it| (it.is_sound() || is_listed(it.name())) && is_on(&it.disk, blob))
        || is_on(&world.host(node).disks.storage, blob)
}

fn reach(world: &World, one: usize, other: usize) -> bool {
    let (one, other) = (Place::Node(one), Place::Node(other));
    world.network.is_clear((one, other)) && world.network.is_clear((other, one))
}
