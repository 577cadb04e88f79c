//! Whatever any node has applied, and so may have acknowledged, is synced on a majority of disks:
//! the log entry, and the bytes of every open batch, accepted proof and safe witness.
//!
//! | the bytes of | are synced |
//! |---|---|
//! | batches, short proofs and roots | on a majority's own disks, until finality |
//! | the inputs of a job that is unproved or has a lease | at a majority, on their own disks or their workers' |
//! | a vote that counts | at its coordinator, from before the vote until no job needs them |
//!
//! A node whose disks, or whose workers' disks, were taken away is given the benefit of the doubt,
//! but only until it says that it has caught up. That is what holds the boot gate and repair to
//! their word.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_market::{Blob, Holders, Inputs, Market, Proposal};
use coppice_proof::{BatchId, JobId, Position};
use coppice_testbed::MemoryDisk;
use memchr::memmem;

use crate::host::{Host, Memory};
use crate::world::World;

/// How long a blob that was found on a majority is trusted to stay there.
const RECOUNT_AFTER: Duration = Duration::from_secs(2);
/// A long blob that was pruned keeps its header, and has a hole that covers its middle.
const PROBE_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Redundancy {
    furthest: LogIndex,
    counted_data: BTreeSet<Blob>,
    counted_jobs: BTreeSet<JobId>,
    counted_votes: BTreeSet<(usize, Blob)>,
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
            let recount_at = world.now() + RECOUNT_AFTER;
            *self = Self { furthest: applied, recount_at, ..Self::default() };
        }
        let mut batches = BTreeSet::new();
        for (batch, blob) in market.open_data() {
            batches.insert(batch);
            let may_hold = |host: &Host| !host.has_own_data() || is_on(&host.disks.storage, blob);
            let is_safe = !self.counted_data.insert(blob)
                || is_majority(world, membership.present(), may_hold);
            ensure!(is_safe, "{batch}'s blob {} is not synced on a majority", blob.digest);
        }
        batches.extend(market.open_blobs().map(|(batch, _)| batch));
        batches.into_iter().try_for_each(|batch| self.inspect_jobs(world, market, batch))?;
        self.inspect_votes(world, market)
    }

    fn inspect_jobs(&mut self, world: &World, market: &Market, batch: BatchId) -> Result<()> {
        let tree = market.tree(batch).unwrap_or_default();
        for (position, attempts) in positions(tree.len()).zip(tree) {
            let job = batch.job(position);
            if self.counted_jobs.contains(&job) {
                continue;
            }
            let Some(inputs) = market.inputs(job) else {
                ensure!(attempts.open.is_empty(), "{job} is offered without its inputs");
                continue;
            };
            self.counted_jobs.insert(job);
            for (blob, holders) in held_inputs(inputs) {
                let (voters, members) = (market.holders(holders), market.membership().present());
                let is_decided = 2 * voters.len() > members.members.len();
                ensure!(is_decided, "an input of {job} was accepted on the votes of {voters:?}");
                let is_safe = is_majority(world, members, |host| may_hold(world, host, blob));
                ensure!(is_safe, "{job}'s input {} is not synced on a majority", blob.digest);
            }
        }
        Ok(())
    }

    fn inspect_votes(&mut self, world: &World, market: &Market) -> Result<()> {
        // A change of members also makes holders of those that have not voted.
        let members = market.membership().enrolled().count();
        for host in world.hosts() {
            let node = host.number;
            for (job, blob, holders) in market.blobs_held_by(world.plot.address(node)) {
                let is_safe = !self.counted_votes.insert((node, blob))
                    || market.holders(holders).len() == members
                    || may_hold(world, &host, blob);
                ensure!(
                    is_safe,
                    "node {node} has voted for {} of {job}, and lacks it",
                    blob.digest
                );
            }
        }
        Ok(())
    }
}

/// In the order of [`Market::tree`].
fn positions(jobs: usize) -> impl Iterator<Item = Position> {
    let depth = coppice_proof::Depth::new(jobs.max(1).ilog2() as u8);
    depth.expect("a batch has that depth").positions()
}

fn held_inputs(inputs: Inputs) -> Vec<(Blob, Holders)> {
    match inputs {
        Inputs::Leaf { witness, .. } => Vec::from_iter(witness),
        Inputs::Merge(children) => children.iter().map(|it| (it.blob, it.holders)).collect(),
    }
}

fn is_majority(world: &World, members: &Proposal, counts: impl Fn(&Host) -> bool) -> bool {
    let hosts = world.hosts().filter(|host| members.includes(world.plot.address(host.number)));
    let majority = members.members.len() / 2 + 1;
    hosts.filter(|host| counts(host)).take(majority).count() == majority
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

/// On its own disk, or on that of any of its workers, running or not.
fn may_hold(world: &World, host: &Host, blob: Blob) -> bool {
    !host.has_everything()
        || world.workers_of(host.number).any(|worker| is_on(&worker.disk, blob))
        || is_on(&host.disks.storage, blob)
}

/// Looks for the blob on the disk itself, since the index of the disk's owner may be wrong.
pub(super) fn is_on(disk: &MemoryDisk, blob: Blob) -> bool {
    let header = [&(blob.size as u32).to_le_bytes()[..], blob.digest.as_bytes()].concat();
    let is_in = |segment: &[u8]| {
        memmem::find_iter(segment, &header).any(|start| {
            let middle = segment.iter().skip(start + blob.size as usize / 2).take(PROBE_BYTES);
            blob.is_short() || middle.into_iter().any(|byte| *byte != 0)
        })
    };
    disk.with(|disk| disk.synced_segments().any(is_in))
}
