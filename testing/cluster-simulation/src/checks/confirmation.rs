//! No prover hears of a win, from a coordinator or from a worker, before a majority has applied the win.
//!
//! One replica's word may come from damaged memory, so an answer waits for a majority's digests.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_lab::history::{Fact, Observation, Step};
use coppice_market::{LeaseOutcome, Market, Reason};
use coppice_proof::Address;

use crate::world::World;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The greatest length that each node's ledger has had.
    lengths: BTreeMap<Address, u64>,
    /// When the ledgers of a majority first had each length.
    reached_at: BTreeMap<u64, Duration>,
}

impl Confirmations {
    /// A node may apply an entry, confirm it and fail, all within one tick.
    pub(super) fn inspect_failed(&mut self, world: &World) {
        for host in world.hosts() {
            let length = host.last_ledger.load(Ordering::Relaxed);
            if length > 0 {
                let known = self.lengths.entry(world.plot.keys[host.number].address()).or_default();
                *known = length.max(*known);
            }
        }
    }

    /// A change of members can make a majority too, so this counts anew on each tick.
    pub(super) fn inspect(&mut self, world: &World, node: Address, market: &Market) {
        let length = self.lengths.entry(node).or_default();
        *length = market.supply().next_serial.max(*length);
        let reached = market.membership().quorum().reached(|it| self.lengths.get(&it).copied());
        // The node applied its entries during the tick that has just ended.
        let at = world.now().saturating_sub(world.plot.tick);
        self.reached_at.entry(reached.unwrap_or(0)).or_insert(at);
    }

    pub(super) fn judge(&self, history: &[Observation]) -> Result<()> {
        let mut rewards = BTreeMap::new();
        for observation in history {
            if let Fact::Entry(entry) = &observation.fact
                && let Reason::Reward(lease) = entry.reason
            {
                rewards.entry(lease).or_insert(entry.serial);
            }
        }
        for Observation { at, fact } in history {
            if let Fact::Lease { lease, step: Step::Ended(LeaseOutcome::Won { .. }), .. } = fact
                && let Some(serial) = rewards.get(lease)
            {
                let is_confirmed = self.reached_at.range(serial + 1..).any(|(_, then)| then <= at);
                ensure!(
                    is_confirmed,
                    "a prover heard at {at:?} that it won {lease}, before a majority knew"
                );
            }
        }
        Ok(())
    }
}
