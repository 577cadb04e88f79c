//! Servers that are kept whole for [tight](crate::notices) batches.
//!
//! [Room](crate::room) is counted in slots, which a busy fleet leaves scattered over its slowest machines. A tight batch
//! needs whole servers of the usual pace, and cannot wait for one. So some are on *standby*: they take no job of a rollup that can wait.
//! They earn less meanwhile, so they take turns.

use coppice_proof::{Capabilities, Span};

use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::{MachineId, Ratio, race};

/// A turn ends after this time, once another server is there to relieve it.
const TURN: Span = Span::seconds(30);

/// A server may be so much slower than the usual pace. If only the best took turns, it would pay to be slower.
const SLOWEST: Ratio = Ratio::of(11, 10);

/// Deadlines are promised up to three quarters of the fleet. Standby may idle half of the rest, in whole servers.
const FLEET_FOR_EACH_SLOT: u64 = 8;

impl Forecast<'_> {
    /// The slots that a batch like this one wants to find on standby.
    pub(crate) fn slots_on_standby(&self, batch: &Batch) -> u64 {
        let has_spans = self.tiers(batch).is_some_and(|it| it.is_usual);
        let counts = self.is_tight(batch) && has_spans && self.rollup.reach.is_none();
        let copies = 1 + u64::from(race::has_no_room_for_a_stall(*self, batch));
        u64::from(batch.leaves()) * copies * u64::from(counts)
    }
}

impl Pool {
    /// Works out how many slots are wanted, and fills up from the idle servers.
    pub(crate) fn refresh_standby(&mut self) {
        let now = self.now.lease;
        let bursts = self.shares.iter().map(|it| it.1.burst).filter(|it| now < it.until);
        let server = self.fleet.sizes().map_or(1, |it| 1 << it.usual);
        let most = self.fleet.slots() / FLEET_FOR_EACH_SLOT / server * server;
        self.standby_wanted = bursts.map(|it| it.on_standby).sum::<u64>().min(most);
        if self.fleet.standby().slots < self.standby_wanted {
            let widths = self
                .fleet
                .idle(Capabilities::NONE)
                .without_gaps_or_standby()
                .by_width(&self.params);
            let best = |it| Vec::from_iter(Iterator::take(it, self.params.search_limit));
            let widest_first = Vec::from_iter(widths.map(best)).into_iter().rev().flatten();
            widest_first.for_each(|(_, id)| self.consider_for_standby(id));
        }
        self.end_turns();
    }

    /// Starts the turn of a machine with free slots, if it is fit and wanted.
    pub(crate) fn consider_for_standby(&mut self, id: MachineId) {
        let (now, Pool { fleet, params, standby_wanted, .. }) = (self.now.lease, &mut *self);
        let (machine, standby) = (fleet.get(id), fleet.standby());
        let is_wide = fleet.sizes().is_some_and(|it| machine.slots.free >= 1 << it.usual);
        let is_wanted = standby.slots + machine.all_slots() / 2 <= *standby_wanted
            || is_wide && standby.servers.first().is_some_and(|it| it.0 + TURN <= now);
        let slowest = fleet.usual_pace.get().map(|pace| pace * SLOWEST);
        let is_fit = machine.size() > 0 && machine.score.is_some_and(|it| Some(it) <= slowest);
        if is_wanted && is_fit && machine.on_standby_since.is_none() {
            fleet.update(id, params, |it| it.on_standby_since = Some(now));
            self.end_turns();
        }
    }

    /// Ends the oldest turns, until about as many slots are left as are wanted.
    fn end_turns(&mut self) {
        while let standby = self.fleet.standby()
            && let Some(&(_, id)) = standby.servers.first()
            && standby.slots - self.fleet.get(id).all_slots() / 2 > self.standby_wanted
        {
            self.fleet.update(id, &self.params, |it| it.on_standby_since = None);
        }
    }
}
