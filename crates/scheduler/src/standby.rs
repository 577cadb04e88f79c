//! Servers that are kept whole for [tight](crate::notices) batches.
//!
//! [Room](crate::room) is counted in slots, which a busy fleet leaves scattered over its slowest machines. A tight batch
//! needs whole servers of the usual pace, and cannot wait for one. So some are on *standby*: they take no job of a rollup that can wait.
//! They earn less meanwhile, so they take turns.
//!
//! Between two batches of a stream they would idle. So a rollup that is behind *borrows* them, for leases that end before they are called for.

use coppice_pages::PagedSet;
use coppice_proof::{Capabilities, LeaseTime, Span};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::fleet::Machine;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::{MachineId, Ratio, race};

/// A turn ends after this time, once another server is there to relieve it.
const TURN: Span = Span::seconds(30);

/// A server may be so much slower than the usual pace. If only the best took turns, it would pay to be slower.
const SLOWEST: Ratio = Ratio::of(11, 10);

/// The servers on standby.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standby {
    /// By the start of their turns.
    servers: PagedSet<(LeaseTime, MachineId)>,
    /// All their slots, busy or free.
    slots: u64,
    free: u64,
}

/// How many free slots on standby are called for by each moment, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Calls(Vec<(LeaseTime, u64)>);

impl Calls {
    fn of(calls: impl Iterator<Item = (LeaseTime, u64)>) -> Calls {
        let sums = calls.sorted().scan(0, |sum, (at, slots)| {
            *sum += slots;
            Some((at, *sum))
        });
        Calls(sums.collect())
    }

    fn before(&self, end: LeaseTime) -> u64 {
        self.0[..self.0.partition_point(|it| it.0 < end)].last().map_or(0, |it| it.1)
    }
}

impl Standby {
    pub(crate) fn replace(&mut self, id: MachineId, before: &Machine, after: &Machine) {
        if let Some(since) = before.on_standby_since {
            self.servers.remove(&(since, id));
            self.slots -= before.all_slots();
            self.free -= u64::from(before.slots.free);
        }
        if let Some(since) = after.on_standby_since {
            self.servers.insert((since, id));
            self.slots += after.all_slots();
            self.free += u64::from(after.slots.free);
        }
    }

    pub(crate) fn busy(&self) -> u64 {
        self.slots - self.free
    }

    pub(crate) fn has_free_slot(&self) -> bool {
        self.free > 0
    }
}

impl Forecast<'_> {
    /// The slots that a batch like this one wants to find on standby.
    pub(crate) fn slots_on_standby(&self, batch: &Batch) -> u64 {
        let has_spans = self.tiers(batch).is_some_and(|it| it.is_usual);
        let counts = self.is_tight(batch) && has_spans && self.rollup.reach.is_none();
        let copies = 1 + u64::from(race::has_no_room_for_a_stall(*self, batch));
        u64::from(batch.leaves()) * copies * u64::from(counts)
    }

    /// The slots on standby that a lease may hold for this `time`.
    pub(crate) fn slots_to_lend(&self, calls: &Calls, time: Span) -> u64 {
        self.fleet.standby().free.saturating_sub(calls.before(self.now.lease + time))
    }

    /// What the rollup's open batches may yet take of the slots that it `wants`: for leaves, their copies, and crowns.
    fn slots_to_take(&self, wants: u64) -> u64 {
        let crown = self.fleet.sizes().map_or(1, |it| 1 << it.usual);
        let each = self.rollup.open_batches().map(|(_, batch)| {
            let leaves = batch.jobs.iter().filter(|(at, job)| at.is_leaf() && !job.is_over);
            let held = leaves.map(|(_, job)| job.live().count() as u64).sum();
            let for_leaves = wants * u64::from(batch.unproved[0]) / u64::from(batch.leaves());
            for_leaves.saturating_sub(held) + crown
        });
        each.take(self.params.search_limit).sum()
    }
}

impl Pool {
    /// Works out how many slots are wanted and when, and fills up from the idle servers.
    pub(crate) fn refresh_standby(&mut self) {
        let now = self.now.lease;
        let bursts = self.shares.iter().map(|(name, share)| (name, share.burst));
        let bursts = Vec::from_iter(bursts.filter(|(_, it)| it.on_standby > 0 && now < it.until));
        self.shares.calls = Calls::of(bursts.iter().flat_map(|&(name, it)| {
            [(now, self.forecast(name).slots_to_take(it.on_standby)), (it.next_at(), it.on_standby)]
        }));
        let most = self.fleet.slots() * self.params.most_headroom.thousandths() / 1_000;
        self.standby_wanted = bursts.iter().map(|it| it.1.on_standby).sum::<u64>().min(most);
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
