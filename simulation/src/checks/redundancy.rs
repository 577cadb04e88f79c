//! Whatever any node has applied, and so may have acknowledged, is synced on a majority of disks:
//! the log entry, and the bytes of every open batch and accepted proof.
//!
//! A node whose disks were taken away is given the benefit of the doubt, but only until it says
//! that it has caught up. That is what holds the boot gate and repair to their word.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_market::{Blob, Market};
use memchr::memmem;

use crate::host::{Host, Memory};
use crate::world::World;

/// How long a blob that was found on a majority is trusted to stay there.
const RECOUNT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Redundancy {
    furthest: LogIndex,
    counted: BTreeSet<Blob>,
    recount_at: Duration,
}

impl Redundancy {
    pub(super) fn inspect(
        &mut self,
        world: &World,
        market: &Market,
        applied: LogIndex,
    ) -> Result<()> {
        if applied <= self.furthest {
            return Ok(());
        }
        self.furthest = applied;
        let majority = world.plot.size() - world.plot.largest_minority();
        let copies = copies_of_entry(world, applied);
        ensure!(copies >= majority, "entry {applied} was applied with {copies} synced copies");

        if world.now() >= self.recount_at {
            self.counted.clear();
            self.recount_at = world.now() + RECOUNT_AFTER;
        }
        for (batch, blob) in market.open_blobs().filter(|(_, blob)| self.counted.insert(*blob)) {
            let holders = world.hosts().filter(|host| may_hold(host, blob));
            let holders: Vec<_> = holders.map(|host| host.number).collect();
            ensure!(holders.len() >= majority, "{batch}'s {blob:?} is synced only on {holders:?}");
        }
        Ok(())
    }
}

/// Entries of different terms are different entries, so only those of one term add up.
fn copies_of_entry(world: &World, index: LogIndex) -> usize {
    let (mut excused, mut terms) = (0, Vec::new());
    for host in world.hosts() {
        if host.memory == Memory::Lost || host.disks.log.has_snapshot_of(index) {
            excused += 1;
        } else {
            terms.extend(host.disks.log.synced_term(index));
        }
    }
    let copies = terms.iter().map(|term| terms.iter().filter(|other| *other == term).count());
    excused + copies.max().unwrap_or(0)
}

/// Looks for the blob's header on the disk itself, since the node's own index may be wrong.
fn may_hold(host: &Host, blob: Blob) -> bool {
    let header = [&(blob.size as u32).to_le_bytes()[..], blob.digest.as_bytes()].concat();
    let is_in = |segment: &[u8]| memmem::find(segment, &header).is_some();
    !host.has_everything()
        || host.disks.storage.with(|disk| disk.synced_segments().any(is_in))
}
