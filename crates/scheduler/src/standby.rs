//! Servers that are kept whole for [tight](crate::notices) batches.
//!
//! [Room](crate::room) is counted in slots, which a busy fleet leaves scattered over its slowest machines. A tight batch
//! needs whole servers of the usual pace, and cannot wait for one. So some are on *standby*: they take no other batch's
//! jobs, however late that is, unless its rollup is [narrow](crate::reach). They earn less meanwhile, so they take turns.

use coppice_proof::{Capabilities, Span};

use crate::batch::Batch;
use crate::fleet::Fleet;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::{MachineId, Ratio};

/// A turn ends after this time, once an idle server is there to relieve it.
const TURN: Span = Span::seconds(30);

/// A server may be so much slower than the usual pace. If only the best took turns, it would pay to be slower.
const SLOWEST: Ratio = Ratio::of(5, 4);

/// Deadlines are promised up to three quarters of the fleet. Standby may idle half of the rest, in whole servers.
const FLEET_FOR_EACH_SLOT: u64 = 8;

/// So many hundredths of what is needed are kept, since servers differ in size, stall, and go away unnoticed.
const PERCENT_KEPT: u64 = 120;

impl Forecast<'_> {
    /// The slots that a batch like this one wants to find on standby: one for each leaf, and one for its copy.
    pub(crate) fn slots_on_standby(&self, batch: &Batch) -> u64 {
        let has_spans = self.tiers(batch).is_some_and(|it| it.is_usual);
        let counts = self.is_tight(batch) && has_spans && self.rollup.reach.is_none();
        2 * u64::from(batch.leaves()) * u64::from(counts)
    }
}

impl Pool {
    /// How many slots the servers on standby should have. Those that earlier leases still hold are of no use, and come on top.
    fn slots_for_standby(&self) -> u64 {
        let Pool { fleet, shares, now, .. } = self;
        let shares = shares.iter().map(|it| it.1);
        let served = shares.filter(|it| it.burst.on_standby > 0 && now.lease < it.burst.until);
        let (needed, held) = served.fold((0, Ratio::ZERO), |(needed, held), it| {
            (needed + it.burst.on_standby, held + it.held)
        });
        if needed == 0 {
            return 0;
        }
        let slowest = fleet.usual_pace.get().unwrap_or(fleet.reference_pace()) * SLOWEST;
        let busy = fleet.standby().servers.iter().map(|it| u64::from(fleet.get(it.1).slots.busy));
        let taken = busy.sum::<u64>().saturating_sub((held * slowest).thousandths() / 1_000);
        let server = fleet.sizes().map_or(1, |it| 1 << it.usual);
        let most = fleet.slots() / FLEET_FOR_EACH_SLOT / server * server;
        (needed * PERCENT_KEPT / 100 + taken).min(most)
    }

    /// Works out how many slots are wanted, and fills up from the idle servers.
    pub(crate) fn refresh_standby(&mut self) {
        self.standby_wanted = self.slots_for_standby();
        // A turn costs pay. If the best servers had most of the turns, it would pay them to miss jobs.
        if self.fleet.standby().slots < self.standby_wanted || self.is_a_turn_over() {
            let open = self.fleet.idle(Capabilities::NONE).without_gaps_or_standby();
            let drawn = open.by_lot(&self.params).take(self.params.draws).map(|it| it.1);
            let idle = Vec::from_iter(drawn.filter(|&id| self.fleet.get(id).slots.busy == 0));
            idle.into_iter().for_each(|id| self.consider_for_standby(id));
        }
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

    fn is_a_turn_over(&self) -> bool {
        self.fleet.standby().servers.first().is_some_and(|it| it.0 + TURN <= self.now.lease)
    }

    /// Starts the turn of a machine with free slots, if it is fit and wanted.
    pub(crate) fn consider_for_standby(&mut self, id: MachineId) {
        let is_due = self.is_a_turn_over();
        let (now, Pool { fleet, params, standby_wanted, .. }) = (self.now.lease, &mut *self);
        let (machine, standby) = (fleet.get(id), fleet.standby());
        // In a full fleet no server is idle by chance, so one at a time is called early, to finish its leases.
        let may_relieve = machine.slots.busy == 0
            || machine.slots.free >= machine.slots.busy && slots_of_busy_newcomer(fleet) == 0;
        let is_usual = fleet.sizes().is_some_and(|it| machine.size() >= it.usual);
        let is_wanted = standby.slots + machine.all_slots() / 2 <= *standby_wanted
            || is_due && may_relieve && is_usual;
        let slowest = fleet.usual_pace.get().map(|pace| pace * SLOWEST);
        let is_fit = machine.size() > 0 && machine.score.is_some_and(|it| Some(it) <= slowest);
        if is_wanted && is_fit && machine.on_standby_since.is_none() {
            fleet.update(id, params, |it| it.on_standby_since = Some(now));
            self.end_turns();
        }
    }

    /// Ends the oldest turns, until about as many slots are left as are wanted. A server relieves none until it is idle.
    fn end_turns(&mut self) {
        let coming = if self.standby_wanted > 0 { slots_of_busy_newcomer(&self.fleet) } else { 0 };
        while let standby = self.fleet.standby()
            && let Some(&(_, id)) = standby.servers.first()
            && standby.slots - self.fleet.get(id).all_slots() / 2 > self.standby_wanted + coming
        {
            self.fleet.update(id, &self.params, |it| it.on_standby_since = None);
        }
    }
}

/// All the slots of the server whose turn began last, if it still has a lease.
fn slots_of_busy_newcomer(fleet: &Fleet) -> u64 {
    let newcomer = fleet.standby().servers.last().map(|it| fleet.get(it.1));
    newcomer.filter(|it| it.slots.busy > 0).map_or(0, |it| it.all_slots())
}
