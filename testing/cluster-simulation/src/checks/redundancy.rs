//! Whatever any node has applied, and so may have acknowledged, is synced on a majority of disks:
//! the log entry, and the bytes of every open batch and accepted proof.
//!
//! A node whose disks were taken away is given the benefit of the doubt, but only until it says
//! that it has caught up. That is what holds the boot gate and repair to their word. The same goes for
//! the disk of a worker. A node and all its workers count as one copy.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_market::{Blob, Market, Proposal};
use coppice_testbed::MemoryDisk;
use memchr::memmem;

use crate::host::{Host, Memory};
use crate::world::World;

/// How long a blob that was found on a majority is trusted to stay there.
const RECOUNT_AFTER: Duration = Duration::from_secs(2);
/// The same where there are workers, whose blobs are repaired in less than that.
pub(super) const RECOUNT_WORKERS_AFTER: Duration = Duration::from_millis(250);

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
        // In the middle of a change, consensus moves to the new members before the market does.
        let membership = market.membership();
        let mut voters = [membership.present(), membership.latest()].into_iter();
        let is_safe = voters.any(|voters| majority_has_entry(world, voters, applied));
        ensure!(is_safe, "entry {applied} was applied, but is not synced on a majority");

        if world.now() >= self.recount_at {
            self.counted.clear();
            let pause =
                if world.plot.has_workers() { RECOUNT_WORKERS_AFTER } else { RECOUNT_AFTER };
            self.recount_at = world.now() + pause;
        }
        for (batch, blob) in market.open_blobs().filter(|(_, blob)| self.counted.insert(*blob)) {
            let is_safe = is_majority(world, membership.present(), |host| may_hold(host, blob));
            ensure!(is_safe, "{batch}'s blob {} is not synced on a majority", blob.digest);
        }
        Ok(())
    }
}

pub(super) fn is_majority(
    world: &World,
    members: &Proposal,
    counts: impl Fn(&Host) -> bool,
) -> bool {
    let hosts = world.hosts().filter(|host| members.includes(world.plot.address(host.number)));
    2 * hosts.filter(|host| counts(host)).count() > members.members.len()
}

/// Entries of different terms are different entries, so only those of one term add up.
fn majority_has_entry(world: &World, voters: &Proposal, index: LogIndex) -> bool {
    let terms: BTreeSet<_> = world.hosts().map(|host| host.disks.log.synced_term(index)).collect();
    terms.into_iter().any(|term| {
        is_majority(world, voters, |Host { memory, disks, .. }| {
            *memory == Memory::Lost
                || disks.log.has_snapshot_of(index)
                || (term.is_some() && disks.log.synced_term(index) == term)
        })
    })
}

fn may_hold(host: &Host, blob: Blob) -> bool {
    !host.has_everything() || has_copy(host, blob)
}

pub(super) fn has_copy(host: &Host, blob: Blob) -> bool {
    is_synced_on(&host.disks.storage, blob)
        || host.workers.iter().any(|it| is_synced_on(&it.disk, blob) && !it.disowns(blob))
}

/// Looks for the blob's header on the disk itself, since the node's own index may be wrong.
pub(super) fn is_synced_on(disk: &MemoryDisk, blob: Blob) -> bool {
    let header = [&(blob.size as u32).to_le_bytes()[..], blob.digest.as_bytes()].concat();
    let is_in = |segment: &[u8]| memmem::find(segment, &header).is_some();
    disk.with(|disk| disk.synced_segments().any(is_in))
}
