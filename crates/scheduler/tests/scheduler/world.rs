//! One rollup and a few machines around a scheduler, with no market and no network.

use std::collections::BTreeSet;

use coppice_proof::{BatchId, LeaseId, LeaseTime, Position, Sequence, Span, SystemName, Timestamp};
use coppice_scheduler::*;

const TICK: Span = Span(100);
const WINDOW: Span = Span::seconds(3_600);
pub(crate) const WORK: Span = Span::seconds(10);

pub(crate) struct Machine {
    pub slots: u32,
    /// Its time, in percent of the declared work.
    pub time: u64,
    /// Which of its leases it lets expire, counted from 0.
    pub misses: fn(usize) -> bool,
}

pub(crate) struct Lease {
    pub offer: Offer,
    id: LeaseId,
    ends_at: LeaseTime,
    ending: Ending,
    is_open: bool,
}

pub(crate) struct World {
    scheduler: Scheduler,
    pub machines: Vec<Machine>,
    /// All that there have been, oldest first.
    pub leases: Vec<Lease>,
    now: LeaseTime,
    batches: u64,
}

fn system() -> SystemName {
    "stand-in".parse().unwrap()
}

fn id(machine: usize) -> MachineId {
    MachineId { prover: machine as u32, index: 0 }
}

impl World {
    /// Each machine is given by its slots and its time.
    pub(crate) fn new(machines: &[(u32, u64)]) -> World {
        let network = Network { policy: Policy::Race, tick: TICK, lease_allowance: WORK };
        let mut scheduler = Scheduler::new(Params::DEFAULT, network, [system()]);
        let terms = RollupTerms {
            system: system(),
            window: WINDOW,
            hurry: true,
            backlog_limit: 10,
            weight: 1,
        };
        scheduler.add_rollup("kestrel".parse().unwrap(), terms);
        (0..machines.len()).for_each(|machine| scheduler.add_machine(system(), id(machine)));
        let machine = |&(slots, time)| Machine { slots, time, misses: |_| false };
        let machines = machines.iter().map(machine).collect();
        World { scheduler, machines, leases: Vec::new(), now: LeaseTime(0), batches: 0 }
    }

    pub(crate) fn measurement(&self, machine: usize) -> Measurement {
        self.scheduler.measurement(system(), id(machine))
    }

    /// Proves a batch with these leaves and with merges of a second. Returns how long that took.
    pub(crate) fn prove(&mut self, leaves: Vec<Span>) -> Span {
        let batch = BatchId::new("kestrel".parse().unwrap(), Sequence(self.batches));
        let (start, depth) = (self.now, leaves.len().ilog2() as u8);
        let work = BatchWork { leaves, merge: Span::seconds(1), blocked: BTreeSet::new() };
        self.batches += 1;
        self.scheduler.add_batch(batch, work.clone(), Timestamp(self.now.0) + WINDOW);
        let mut proved = BTreeSet::new();
        while !proved.contains(&Position { level: depth, index: 0 }) {
            self.make_offers(&work);
            self.now = self.now + TICK;
            let (time, lease) = (Timestamp(self.now.0), self.now);
            self.scheduler.tick(Now { time, lease, queue_delay: Span::ZERO });
            while let Some(Position { level, index }) = self.next_proof() {
                proved.insert(Position { level, index });
                if proved.contains(&Position { level, index: index ^ 1 }) {
                    let parent = Position { level: level + 1, index: index / 2 };
                    self.scheduler.job_ready(batch.job(parent), self.now);
                }
            }
            self.scheduler.assert_consistent();
            assert!(self.now - start < WINDOW, "the batch is late");
        }
        self.scheduler.remove_batch(batch);
        self.now - start
    }

    fn update_slots(&mut self, machine: usize) {
        let held = self.leases.iter().filter(|it| it.is_open && it.offer.machine == id(machine));
        let busy = held.count() as u32;
        let free = self.machines[machine].slots.saturating_sub(busy);
        self.scheduler.set_slots(system(), id(machine), Slots { busy, free });
    }

    fn make_offers(&mut self, work: &BatchWork) {
        (0..self.machines.len()).for_each(|machine| self.update_slots(machine));
        while let Some(offer) = self.scheduler.next_offer(|_| Offerable::All) {
            let (number, job) = (offer.machine.prover as usize, offer.job.position);
            let Machine { time, misses, .. } = self.machines[number];
            let declared =
                if job.is_leaf() { work.leaves[usize::from(job.index)] } else { work.merge };
            let earlier = self.leases.iter().filter(|it| it.offer.machine == offer.machine).count();
            let (time, ending) = match misses(earlier) {
                true => (offer.to_expiry, Ending::Expired),
                false => (declared.scaled(time, 100), Ending::Proved),
            };
            let id = LeaseId { job: offer.job, attempt: self.leases.len() as u32 };
            self.scheduler.lease_started(&offer, id.attempt, self.now);
            self.scheduler.lease_changed(id, LeaseEvent::Claimed);
            self.leases.push(Lease { offer, id, ends_at: self.now + time, ending, is_open: true });
            self.update_slots(number);
        }
    }

    /// Ends the leases whose time has come, up to the first proof. That ends its job's other leases.
    fn next_proof(&mut self) -> Option<Position> {
        let mut winner = None;
        for lease in self.leases.iter_mut().filter(|it| it.is_open && it.ends_at <= self.now) {
            lease.is_open = false;
            self.scheduler.lease_changed(lease.id, LeaseEvent::Ended(lease.ending));
            if lease.ending == Ending::Proved {
                winner = Some(lease.id.job);
                break;
            }
        }
        for loser in self.leases.iter_mut().filter(|it| it.is_open && Some(it.id.job) == winner) {
            loser.is_open = false;
            let ending = if loser.ending == Ending::Proved { Ending::Outrun } else { loser.ending };
            self.scheduler.lease_changed(loser.id, LeaseEvent::Ended(ending));
        }
        winner.map(|job| job.position)
    }
}
