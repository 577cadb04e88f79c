//! When a batch becomes final, a majority has its whole final proof, synced, on the coordinators' own disks.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_market::Market;
use coppice_proof::{RollupName, Sequence};

use super::redundancy::{is_majority, is_synced_on};
use crate::host::Host;
use crate::log_watch;
use crate::world::World;

/// Each rollup's first batch that no node has shown as final.
#[derive(Default)]
pub(super) struct Custodies(BTreeMap<RollupName, Sequence>);

impl Custodies {
    pub(super) fn inspect(&mut self, world: &World, node: &Node, market: &Market) -> Result<()> {
        for (batch, proof) in node.fresh_final_proofs() {
            let next_final = self.0.entry(batch.rollup).or_default();
            if batch.sequence >= *next_final {
                *next_final = batch.sequence.next();
                let holds = |host: &Host| {
                    !host.has_everything() || is_synced_on(&host.disks.storage, proof)
                };
                let is_safe = is_majority(world, market.membership().present(), holds);
                ensure!(is_safe, "{batch} is final, and no majority has synced its final proof");
                log_watch::count("checks: a final proof was on a majority".into());
            }
        }
        Ok(())
    }
}
