//! What one proof system's long jobs leave to another system that runs on the same machines: its *neighbour*.
//!
//! Each system has a pool of its own, but a slot holds a job of any. So on the machines that they share, a
//! long job leaves the neighbour's rollups their [room](crate::room) and [reserve](crate::reserve), and
//! [overtime](crate::overtime) counts for both. The neighbour is taken to use all its machines alike. Its
//! room is at most an equal part for each system, as its turns are. It has none there if machines of its own
//! are half of its fleet, and enough for its rollups.
//!
//! Work and capacity are in the units of the pool that leaves the room. A job's time converts them.

use coppice_pages::PagedSet;
use coppice_proof::{LeaseId, RollupName, Span, SystemName};

use crate::fleet::{Fleet, speed_at};
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::room::{Neighbour, Room, RoomInPart, Taking};
use crate::shares::Shares;
use crate::{MachineId, Params, Ratio, Scheduler, Slots};

/// Each long job is held against so many rooms of a neighbour. Beyond that, rollups of like tolerance have one together.
const MAX_ROOMS: usize = 16;
/// Among fewer shared machines, one that joins counts at once. More hold room enough until the next refresh.
const FEW_MACHINES: usize = 64;

/// Slots that a lease holds: their machine, their number, and how long it takes at the usual pace.
type HeldSlots = (MachineId, u32, Span);

impl Neighbour {
    /// Whether a job of the rollup `name`, with this `work`, may take these slots of the machine.
    pub(crate) fn is_left_by(
        &self,
        forecast: Forecast<'_>,
        shares: &Shares,
        name: RollupName,
        (machine, slot): (MachineId, Taking),
        work: Span,
    ) -> bool {
        let (params, patience) = (forecast.params, shares.patience_among(name, self.systems));
        let reserve = self.reserve.size(forecast, work, shares.get(name).demand);
        let mut rooms = self.rooms.iter().filter(|it| it.room.tolerance < work);
        let is_left = |it: &RoomInPart| {
            it.is_left_by(slot, (it.room.against(work, patience, params), reserve), params)
        };
        !self.machines.contains(&machine) || rooms.all(is_left)
    }

    /// A job of this `work` takes so many slots on the machine, or frees them.
    fn count(
        &mut self,
        fleet: &Fleet,
        params: &Params,
        (machine, slots): (MachineId, u32),
        work: Span,
        takes: bool,
    ) {
        if self.machines.contains(&machine) && fleet.contains(machine) {
            let speed = speed_at(fleet.score(machine, params)).times(slots.into());
            for RoomInPart { taken, .. } in
                self.rooms.iter_mut().filter(|it| it.room.tolerance < work)
            {
                *taken = if takes { *taken + speed } else { *taken - speed };
            }
        }
    }
}

impl Pool {
    /// A pool without work starts no job, so it keeps no neighbours.
    pub(crate) fn has_work(&self) -> bool {
        self.timing.open_work > Span::ZERO
    }

    /// The machines that also serve the `other` pool, and their capacity.
    fn shared_with(&self, other: &Pool) -> (PagedSet<MachineId>, Ratio) {
        let (mut machines, mut capacity) = (PagedSet::new(), Ratio::ZERO);
        for (id, _) in other.fleet.in_service().filter(|it| self.fleet.contains(it.0)) {
            let slots = self.fleet.get(id).slots;
            let slots = u64::from(slots.busy) + u64::from(slots.free);
            machines.extend((slots > 0).then_some(id));
            capacity = capacity + speed_at(self.fleet.score(id, &self.params)).times(slots);
        }
        (machines, capacity)
    }
}

impl Scheduler {
    /// Works out the neighbours of a `system` afresh.
    pub(crate) fn refresh_neighbours(&mut self, system: SystemName) {
        let (pool, pace) = (&self.pools[&system], self.usual_pace(system));
        let mut neighbours = if pool.has_work() { self.neighbours_of(system) } else { Vec::new() };
        let rooms = neighbours.iter().flat_map(|it| &it.rooms);
        if let Some(least) = rooms.map(|it| it.room.tolerance * pace).min() {
            for (&name, holder) in &self.pools {
                let own_pace = self.usual_pace(name);
                holder.each_slot_with_more_work(least / own_pace, |machine, work, _| {
                    for neighbour in &mut neighbours {
                        neighbour.count(
                            &pool.fleet,
                            &pool.params,
                            (machine, 1),
                            work * own_pace / pace,
                            true,
                        );
                    }
                });
            }
        }
        if pool.shares.neighbours != neighbours {
            self.pool(system).shares.neighbours = neighbours;
        }
    }

    /// The machine has begun to serve a system. Long jobs that wait would otherwise take each of a new fleet's machines whole.
    pub(crate) fn note_joined(&mut self, id: MachineId) {
        let is_served =
            |pool: &Pool| pool.fleet.contains(id) && pool.fleet.get(id).slots != Slots::default();
        let served = Vec::from_iter(self.pools.iter().filter(|it| is_served(it.1)).map(|it| *it.0));
        for &system in &served {
            let known = &self.pools[&system].shares.neighbours;
            let has_many = |other| {
                known.iter().any(|it| it.system == other && it.machines.len() >= FEW_MACHINES)
            };
            if served.iter().any(|&other| other != system && !has_many(other)) {
                self.refresh_neighbours(system);
            }
        }
    }

    /// They have nothing taken yet.
    fn neighbours_of(&self, system: SystemName) -> Vec<Neighbour> {
        let (pool, pace) = (&self.pools[&system], self.usual_pace(system));
        let others = self.pools.iter().filter(|it| *it.0 != system);
        let sharing = Vec::from_iter(others.filter_map(|(&system, other)| {
            let window = other.reserve.shortest_window?;
            let (machines, capacity) = pool.shared_with(other);
            (!machines.is_empty()).then_some((system, other, window, machines, capacity))
        }));
        let systems =
            1 + sharing.iter().filter(|it| it.1.shares.iter().next().is_some()).count() as u64;
        let neighbours = sharing.into_iter().map(|(system, other, window, machines, capacity)| {
            let [busy, free] = other.fleet.capacity(&other.params);
            let (scale, most) = (capacity / (busy + free), capacity.scaled(1, systems));
            let shares = other.shares.iter().map(|(_, share)| share);
            let theirs = Room::of(shares, busy + free, other.now.lease, &other.params);
            let rooms = theirs.chunks(theirs.len().div_ceil(MAX_ROOMS).max(1)).map(|alike| {
                let tolerance = alike[0].tolerance * self.usual_pace(system) / pace;
                let kept = alike[alike.len() - 1].kept.map(|it| (it * scale).min(most));
                RoomInPart::new(Room { tolerance, kept, held: Ratio::ZERO }, capacity)
            });
            let resting = RoomInPart::for_reserve(window.scaled(1, 2) / pace, capacity);
            let need = theirs.last().map_or(Ratio::ZERO, |all| all.kept[2]);
            let has_enough = self.unshared_capacity(system) >= need.max((busy + free).scaled(1, 2));
            let rooms = rooms.chain([resting]).filter(|_| !has_enough).collect();
            let reserve = pool.reserve.beside(window);
            Neighbour { system, machines, scale, systems, rooms, reserve }
        });
        neighbours.collect()
    }

    /// A lower bound on the capacity of the machines that serve only this `system`.
    fn unshared_capacity(&self, system: SystemName) -> Ratio {
        let pool = &self.pools[&system];
        let [busy, free] = pool.fleet.capacity(&pool.params);
        let others = self.pools.iter().filter(|it| *it.0 != system);
        others.fold(busy + free, |left, (_, other)| left - pool.shared_with(other).1.min(left))
    }

    /// The slots that a lease holds, if any pool has a neighbour.
    pub(crate) fn shared_slots(
        &self,
        lease @ LeaseId { job: id, .. }: LeaseId,
    ) -> Option<HeldSlots> {
        self.pools.values().find(|pool| !pool.shares.neighbours.is_empty())?;
        let system = self.system_of(id.batch)?;
        let forecast = self.pools[&system].forecast(id.batch.rollup);
        let batch = forecast.rollup.batches.get(&id.batch)?;
        let (at, attempt) = batch.lead_of(lease).filter(|it| it.1.is_live())?;
        let work =
            attempt.work(forecast.work(batch, at)) * batch.jobs[&at].slot_growth(forecast.params);
        Some((
            attempt.machine,
            attempt.shape().map_or(1, |it| it.slots),
            work * self.usual_pace(system),
        ))
    }

    /// A lease `takes` slots, or frees them. Every pool must know at once, or the job's own would always have it again.
    pub(crate) fn count_shared_slots(&mut self, (machine, slots, time): HeldSlots, takes: bool) {
        let sharing = self.pools.iter().filter(|(_, pool)| !pool.shares.neighbours.is_empty());
        for system in Vec::from_iter(sharing.map(|(&system, _)| system)) {
            let work = time / self.usual_pace(system);
            let Pool { fleet, params, shares, .. } = self.pool(system);
            shares
                .neighbours
                .iter_mut()
                .for_each(|it| it.count(fleet, params, (machine, slots), work, takes));
        }
    }

    /// How much of a pool's fleet works overtime for its neighbours.
    pub(crate) fn overtime_beside(&self, pool: &Pool) -> Ratio {
        let part = |it: &Neighbour| self.pools[&it.system].in_overtime * it.scale;
        pool.shares.neighbours.iter().fold(Ratio::ZERO, |sum, it| sum + part(it))
    }
}
