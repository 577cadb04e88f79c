//! What the reference scheduler has learnt about the machines, and which have an idle slot.

use std::collections::BTreeSet;

use crate::scenario::Seconds;

/// A speed is the mean of a machine's first proofs, and then a moving average of this many.
const MEMORY: f64 = 20.0;

pub(super) struct Fleet {
    records: Vec<Record>,
    /// Online machines with an idle slot, by their measured speed. The unmeasured come first.
    idle: BTreeSet<(u64, usize)>,
    pub(super) idle_slots: u32,
    pub(super) slots: u32,
    /// The sum of the measured slots' speeds.
    pub(super) capacity: f64,
    /// The speed at which the fleet does most of its work: the mean, weighted by capacity. There is
    /// none before the first proof.
    pub(super) typical_speed: Option<f64>,
    /// The sum of squares and the number of relative errors in predicted proving times.
    errors: (f64, f64),
}

#[derive(Clone, Copy, Default)]
struct Record {
    slots: u32,
    busy: u32,
    online: bool,
    proofs: f64,
    /// Seconds taken for each second of declared work.
    pace: f64,
}

impl Record {
    fn speed(&self) -> Option<f64> {
        (self.proofs > 0.0).then(|| self.pace.recip())
    }

    fn idle_slots(&self) -> u32 {
        if self.online { self.slots - self.busy } else { 0 }
    }

    /// Positive floats have the order of their bits.
    fn rank(&self) -> u64 {
        self.speed().map_or(0, f64::to_bits)
    }
}

impl Fleet {
    pub(super) fn new(slots: impl Iterator<Item = u32>) -> Fleet {
        Fleet {
            records: slots.map(|slots| Record { slots, ..Record::default() }).collect(),
            idle: BTreeSet::new(),
            idle_slots: 0,
            slots: 0,
            capacity: 0.0,
            typical_speed: None,
            errors: (0.0, 0.0),
        }
    }

    /// Notes who is online, and sums the fleet up again.
    pub(super) fn refresh(&mut self, is_online: impl Fn(usize) -> bool) {
        let (mut slots, mut capacity, mut squares) = (0, 0.0, 0.0);
        for machine in 0..self.records.len() {
            let online = is_online(machine);
            if online != self.records[machine].online {
                self.update(machine, |record| record.online = online);
            }
            let record = &self.records[machine];
            if online {
                let speed = record.speed().unwrap_or(0.0);
                slots += record.slots;
                capacity += f64::from(record.slots) * speed;
                squares += f64::from(record.slots) * speed * speed;
            }
        }
        (self.slots, self.capacity) = (slots, capacity);
        if capacity > 0.0 {
            self.typical_speed = Some(squares / capacity);
        }
    }

    pub(super) fn speed(&self, machine: usize) -> Option<f64> {
        self.records[machine].speed()
    }

    /// The root mean square of the relative errors in predicted proving times.
    pub(super) fn spread(&self) -> f64 {
        (self.errors.0 / self.errors.1.max(1.0)).sqrt()
    }

    pub(super) fn fastest_idle(&self) -> Option<usize> {
        self.idle.last().map(|&(_, machine)| machine)
    }

    pub(super) fn unmeasured_idle(&self) -> Option<usize> {
        self.idle.first().filter(|(rank, _)| *rank == 0).map(|&(_, machine)| machine)
    }

    pub(super) fn take_slot(&mut self, machine: usize) {
        self.update(machine, |record| record.busy += 1);
    }

    pub(super) fn free_slot(&mut self, machine: usize) {
        self.update(machine, |record| record.busy -= 1);
    }

    pub(super) fn measure(&mut self, machine: usize, declared: Seconds, took: Seconds) {
        let pace = took / declared;
        if let Some(speed) = self.speed(machine) {
            let error = (pace * speed).ln().clamp(-1.5, 1.5);
            self.errors = (self.errors.0 + error * error, self.errors.1 + 1.0);
        }
        self.update(machine, |record| {
            record.proofs += 1.0;
            record.pace += (pace - record.pace) / record.proofs.min(MEMORY);
        });
    }

    fn update(&mut self, machine: usize, change: impl FnOnce(&mut Record)) {
        let record = &mut self.records[machine];
        self.idle.remove(&(record.rank(), machine));
        self.idle_slots -= record.idle_slots();
        change(record);
        self.idle_slots += record.idle_slots();
        if record.idle_slots() > 0 {
            self.idle.insert((record.rank(), machine));
        }
    }
}
