//! When a rollback or a suspension took effect. Each excuses every open lease, at a moment that no client sees.

use std::collections::BTreeSet;

use coppice_consensus::LogIndex;
use coppice_lab::history::{Fact, Observation};
use coppice_market::Market;
use itertools::Itertools;

use crate::world::World;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The serial to which it skipped.
    Rollback(u64),
    /// No agenda has more than one.
    Suspension,
}

#[derive(Default)]
pub(crate) struct Amnesties {
    seen: BTreeSet<Cause>,
    /// The rulebook is dear to read, so it is read only beyond this entry.
    furthest: LogIndex,
    /// One for each, from the tick in which the first node applied it.
    pub(crate) observations: Vec<Observation>,
}

impl Amnesties {
    pub(super) fn inspect(&mut self, world: &World, market: &Market, applied: LogIndex) {
        let serials = market.membership().agreements().map(|it| it.proposal.serial);
        let skips = serials.tuple_windows().filter(|(last, next)| *next > last + 1);
        let is_suspended = world.plot.has_amendments()
            && applied > self.furthest
            && market.rulebook().systems.iter().any(|system| system.is_suspended);
        self.furthest = self.furthest.max(applied);
        let rollbacks = skips.map(|(_, serial)| Cause::Rollback(serial));
        for cause in rollbacks.chain(is_suspended.then_some(Cause::Suspension)) {
            if self.seen.insert(cause) {
                self.observations.push(Observation { at: world.now(), fact: Fact::Amnesty });
            }
        }
    }
}
