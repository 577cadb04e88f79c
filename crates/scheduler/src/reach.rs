//! The part of the fleet that is [willing](crate::eligibility) to work for a rollup: its *reach*.
//!
//! Shares, room and the main pace are the whole fleet's, and an unwilling machine is of no use for any of
//! them. So a *narrow* rollup, whose reach is less than the fleet, goes by the pace of its reach, lends
//! only what it could have back, and has room, or a reserve, of its own there.
//!
//! A prover whose objection was [overruled](crate::bars) lately is beyond reach too: it is tried again, but not
//! counted on. One whose objection still stands is within it, since the batch may be false, and then needs no room.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Capabilities, RollupName, Span};

use crate::batch::Reach;
use crate::fleet::{main_score, speed_at};
use crate::forecast::Forecast;
use crate::machine::Machine;
use crate::pool::Pool;
use crate::room::{NarrowRoom, Room, RoomInPart, Taking, Vacancy};
use crate::{MachineId, Ratio, Requirements};

/// Each long job is held against the room of so many narrow rollups: those that use most. As many more have a reserve.
const MAX_NARROW_ROOMS: usize = 16;
/// The log waits for a refresh, so that reads only so many machines of overruled provers, in equal parts for each rollup.
const MAX_OVERRULED: usize = 32_768;

impl NarrowRoom {
    fn is_used_by(&self, forecast: Forecast<'_>, machine: MachineId, work: Span) -> bool {
        let Forecast { fleet, rollups, .. } = forecast;
        self.part.room.tolerance < work
            && fleet.is_willing(machine, self.requirements)
            && !rollups[&self.requirements.rollup].bars.was_overruled(machine.prover)
    }

    /// A job of this `work` holds a slot of this `speed` on the machine.
    pub(crate) fn take(
        &mut self,
        forecast: Forecast<'_>,
        machine: MachineId,
        work: Span,
        speed: Ratio,
    ) {
        self.part.taken =
            self.part.taken + speed.times(self.is_used_by(forecast, machine, work).into());
    }

    /// Whether such a job leaves it what is `kept`: a vacancy, and its part of that job's [reserve](crate::reserve).
    pub(crate) fn is_left_by(
        &self,
        forecast: Forecast<'_>,
        (machine, slot): (MachineId, Taking),
        work: Span,
        kept: impl Fn(&Room) -> (Vacancy, Ratio),
    ) -> bool {
        !self.is_used_by(forecast, machine, work)
            || self.part.is_left_by(slot, kept(&self.part.room), forecast.params)
    }
}

impl Pool {
    /// The rollups that have had no batch lately, and that some machine refuses: those with the shortest windows.
    pub(crate) fn refused_and_resting(&self) -> Vec<RollupName> {
        let refused = self.fleet.conditions.refused_rollups();
        let mut resting = Vec::from_iter(
            refused.filter(|&it| self.rollups.contains_key(&it) && !self.shares.is_active(it)),
        );
        resting.sort_by_key(|it| self.rollups[it].terms.window);
        resting.truncate(MAX_NARROW_ROOMS);
        resting
    }

    /// Works out the reach of each active or `resting` rollup, by its oldest open batch, or else by the last that it had.
    pub(crate) fn refresh_reaches(&mut self, resting: &[RollupName]) {
        let names = self.shares.iter().map(|it| it.0).chain(resting.iter().copied());
        let requirements = Vec::from_iter(names.map(|name| {
            let rollup = &self.rollups[&name];
            let oldest =
                rollup.open_batches().next().map(|(id, batch)| Requirements::of(id, batch));
            let least = Requirements { rollup: name, price: u64::MAX, needs: Capabilities::NONE };
            oldest.or(rollup.requirements).unwrap_or(least)
        }));
        let reaches = reaches(self, &requirements);
        for requirements in requirements {
            let now = (Some(requirements), reaches.get(&requirements.rollup).copied());
            let rollup = &self.rollups[&requirements.rollup];
            if (rollup.requirements, rollup.reach) != now {
                let rollup = self.rollup_mut(requirements.rollup);
                (rollup.requirements, rollup.reach) = now;
            }
        }
    }

    /// Works out the narrow rollups' room, once the reaches and the shares are up to date.
    pub(crate) fn refresh_narrow_rooms(&mut self, resting: &[RollupName]) {
        let mut narrow = Vec::from_iter(self.shares.iter().filter_map(|(name, share)| {
            let rollup = &self.rollups[&name];
            Some((share, rollup.requirements?, rollup.reach?.capacity))
        }));
        narrow.sort_by_key(|(share, ..)| std::cmp::Reverse(share.usage));
        let rooms =
            narrow.iter().take(MAX_NARROW_ROOMS).filter_map(|&(own, requirements, capacity)| {
                let within = narrow.iter().filter(|it| it.2 <= capacity).map(|it| it.0);
                let within = within.filter(|it| it.burst.tolerance <= own.burst.tolerance);
                let room = Room::of(within, capacity, self.now.lease, &self.params).pop()?;
                Some(NarrowRoom { requirements, part: RoomInPart::new(room, capacity) })
            });
        let reserves = resting.iter().filter_map(|&name| {
            let forecast = self.forecast(name);
            let (requirements, capacity) =
                (forecast.rollup.requirements?, forecast.rollup.reach?.capacity);
            let tolerance = forecast.rollup.terms.window.scaled(1, 2) / forecast.usual_pace();
            Some(NarrowRoom { requirements, part: RoomInPart::for_reserve(tolerance, capacity) })
        });
        let mut rooms = Vec::from_iter(rooms.chain(reserves));
        if let Some(least) = rooms.iter().map(|it| it.part.room.tolerance).min() {
            self.each_slot_with_more_work(least, |machine, work, speed| {
                for room in &mut rooms {
                    room.take(self.forecast(room.requirements.rollup), machine, work, speed);
                }
            });
        }
        self.shares.narrow_rooms = rooms;
    }

    /// Visits the slots of the batches that have a job of over `least` work, and reads no other batch's jobs.
    pub(crate) fn each_slot_with_more_work(
        &self,
        least: Span,
        mut visit: impl FnMut(MachineId, Span, Ratio),
    ) {
        for (name, _) in self.shares.iter().filter(|(_, share)| share.held > Ratio::ZERO) {
            let forecast = self.forecast(name);
            let batches = forecast.rollup.open_batches().take(self.params.fleet_memory as usize);
            for (_, batch) in batches.filter(|(_, batch)| forecast.longest_job(batch) > least) {
                for (&position, job) in &batch.jobs {
                    let (work, growth) =
                        (forecast.work(batch, position), job.slot_growth(&self.params));
                    for it in job.live().filter(|it| it.holds_slot()) {
                        visit(it.machine, it.work(work) * growth, it.capacity());
                    }
                }
            }
        }
    }
}

/// Sums over slots, in millionths: of the speeds of all, of the measured ones' speeds, and of the squares of those.
#[derive(Clone, Copy, Default)]
struct Sums([u128; 3]);

impl Sums {
    fn of(machine: &Machine, prior_score: Ratio) -> Sums {
        let slots = u128::from(machine.slots.busy) + u128::from(machine.slots.free);
        let speed = speed_at(machine.score.unwrap_or(prior_score));
        let measured = speed.times(machine.score.is_some().into());
        let square = u128::from(measured.thousandths()).pow(2);
        Sums([speed.0.into(), measured.0.into(), square].map(|it| it * slots))
    }

    fn add(&mut self, other: Sums) {
        self.0 = [0, 1, 2].map(|it| self.0[it] + other.0[it]);
    }

    fn reach_without(self, other: Sums) -> Reach {
        let [all, measured, squares] = [0, 1, 2].map(|it| self.0[it] - other.0[it]);
        let [capacity, measured] =
            [all, measured].map(|it| it.try_into().map_or(Ratio::MAX, Ratio));
        Reach { capacity, main_score: main_score(measured, squares) }
    }
}

/// The reach of each narrow one of these `rollups`. It reads the fleet at most once, however many they are.
fn reaches(pool: &Pool, rollups: &[Requirements]) -> BTreeMap<RollupName, Reach> {
    let Pool { fleet, params, .. } = pool;
    let overruled = |it: &Requirements| pool.rollups[&it.rollup].bars.overruled();
    let has_overruled = |it: &&Requirements| overruled(it).next().is_some();
    let doubtful = rollups.iter().filter(|it| !fleet.are_all_willing(**it) || has_overruled(it));
    let doubtful = doubtful.map(|&it| (it, Sums::default()));
    // The machines that take a price and needs. Only an amendment makes another price, so these are few.
    let mut taking = BTreeMap::from_iter(doubtful.clone().map(|it| ((it.0.price, it.0.needs), it)));
    // Those of them that refuse a rollup, or were overruled on it.
    let mut refusing = BTreeMap::from_iter(doubtful.map(|it| (it.0.rollup, it)));
    if refusing.is_empty() {
        return BTreeMap::new();
    }
    let (mut all, prior_score) = (Sums::default(), fleet.prior_score(params));
    for (id, _) in fleet.in_service() {
        let (machine, conditions) = (fleet.get(id), fleet.conditions.get(id));
        let own = Sums::of(machine, prior_score);
        let count = |(requirements, sums): &mut (Requirements, Sums)| {
            if requirements.are_met_by(machine.capabilities, conditions.min_price, &[]) {
                sums.add(own);
            }
        };
        all.add(own);
        taking.values_mut().for_each(count);
        for name in BTreeSet::from_iter(&conditions.refused_rollups) {
            refusing.get_mut(name).map(count);
        }
    }
    let most = MAX_OVERRULED / rollups.iter().filter(has_overruled).count().max(1);
    for (requirements, sums) in refusing.values_mut() {
        let mut beyond = *sums;
        let machines = overruled(requirements).take(most).flat_map(|it| fleet.machines_of(it));
        for (_, machine) in machines.take(most).filter(|it| fleet.is_willing(*it.0, *requirements))
        {
            beyond.add(Sums::of(machine, prior_score));
        }
        // If all have been overruled, each by another, that tells none of them apart.
        let takers = taking[&(requirements.price, requirements.needs)].1;
        if takers.reach_without(beyond).capacity > Ratio::ZERO {
            *sums = beyond;
        }
    }
    let whole = all.reach_without(Sums::default());
    let reaches = refusing.into_iter().map(|(name, (it, refusing))| {
        (name, taking[&(it.price, it.needs)].1.reach_without(refusing))
    });
    reaches.filter(|(_, reach)| reach.capacity < whole.capacity).collect()
}
