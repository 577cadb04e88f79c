//! A node keeps its own copy of each placed blob that it has vouched for, whatever the others have.
//!
//! A worker's disk is deleted as its drain ends, and the copies are counted in the same tick. They are
//! also counted while a node says that it is whole, so it may not say so before it has repaired a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_market::{Blob, Copies, Market};

use super::redundancy::{RECOUNT_WORKERS_AFTER, has_copy};
use crate::host::Host;
use crate::worker_host::WorkerHost;
use crate::world::World;

#[derive(Default)]
pub(super) struct OwnCopies(BTreeMap<usize, Count>);

/// What one node had, since it was last out of service.
#[derive(Default)]
struct Count {
    at: Duration,
    drains: u32,
    /// The open blobs of which it is a holder, and has had a copy.
    had: BTreeSet<Blob>,
    /// The open blobs that were once left to others. It is given time to fetch those.
    foreign: BTreeSet<Blob>,
}

impl OwnCopies {
    pub(super) fn inspect(&mut self, world: &World, host: &Host, node: &Node) -> Result<()> {
        let drains = host.workers.iter().map(|worker| worker.drains).sum();
        let (count, now) = (self.0.entry(host.number).or_default(), world.now());
        let has_drained = drains != std::mem::replace(&mut count.drains, drains);
        if !world.plot.has_workers() || !has_drained && now < count.at + RECOUNT_WORKERS_AFTER {
            return Ok(());
        }
        let status = node.status();
        let has_been_away = now > std::mem::replace(&mut count.at, now) + 2 * RECOUNT_WORKERS_AFTER;
        if has_been_away || !status.ready || host.has_rot {
            count.had.clear();
            return Ok(());
        }
        let own = node.inspect(|market, _| count.follow(market, node));
        let (found, lacking): (Vec<_>, Vec<_>) =
            own.into_iter().partition(|it| has_copy(host, *it));
        count.had.extend(found);
        let Some(Blob { digest, .. }) = lacking.iter().find(|blob| count.had.contains(blob)) else {
            return Ok(());
        };
        let (number, any) = (host.number, |test| host.workers.iter().any(test));
        let has_other_cause = any(WorkerHost::has_lost_blobs as fn(&WorkerHost) -> bool);
        ensure!(!has_drained || has_other_cause, "a drain took node {number}'s copy of {digest}");
        let is_whole = status.repairing.is_none() && !any(WorkerHost::has_unnoticed_loss);
        ensure!(
            !is_whole,
            "node {number} says that it is whole, and has lost its copy of {digest}"
        );
        Ok(())
    }
}

impl Count {
    /// The placed blobs of which `node` has been a holder from the first.
    fn follow(&mut self, market: &Market, node: &Node) -> Vec<Blob> {
        let holds = market.membership().holder_test(node.address());
        let (mut own, mut foreign) = (Vec::new(), BTreeSet::new());
        for (blob, copies) in market.copies_of_open_blobs() {
            match copies {
                Copies::Everywhere => {}
                Copies::Majority(it) if holds(it) && !self.foreign.contains(&blob) => {
                    own.push(blob)
                }
                Copies::Majority(_) => _ = foreign.insert(blob),
            }
        }
        self.foreign = foreign;
        self.had.retain(|blob| own.contains(blob));
        own
    }
}
