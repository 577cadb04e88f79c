//! A plain scheduler that decides whether a scenario is feasible.
//!
//! It is a list scheduler: earliest deadline first between batches, and longest path first within
//! one. It need not be fair or resist attacks, because a feasible scenario makes nobody late.
//!
//! It is not clairvoyant. It knows the declared work and the windows, learns speeds from delivered
//! proofs, and sees a stall only by silence or lateness. Every job holds its slot for five round
//! trips besides its proving, and a lease that has lost its race still runs to its end.

mod batch;
mod fleet;
mod policy;
#[cfg(test)]
mod tests;
mod world;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use self::batch::{Batch, ROOT};
use self::fleet::Fleet;
use self::world::World;
use crate::scenario::{LEAVES, Scenario, Seconds};

/// A scenario is feasible if every batch is final within this share of its window.
const USABLE_WINDOW: f64 = 0.8;
/// The scheduler looks for late leases and absent machines this many times in the shortest window.
const TICKS_PER_WINDOW: f64 = 200.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Outcome {
    /// The greatest seal-to-final time over its window. It is infinite if a batch never finished.
    pub(crate) window_used: f64,
    /// The proving of well-behaved leases that did not win, over one attempt at every job.
    pub(crate) extra_work: f64,
}

impl Outcome {
    pub(crate) fn is_feasible(&self) -> bool {
        self.window_used <= USABLE_WINDOW
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Tick,
    /// A batch has reached the coordinators. The number is its place in `Run::seals`.
    Arrives(usize),
    /// The others give a place in `Run::leases`.
    Silent(usize),
    Checked(usize),
    Ends {
        lease: usize,
        delivers: bool,
    },
}

struct Lease {
    batch: usize,
    job: usize,
    machine: usize,
    started: Seconds,
}

struct Run<'a> {
    scenario: &'a Scenario,
    world: World<'a>,
    fleet: Fleet,
    now: Seconds,
    overhead: Seconds,
    shortest_window: Seconds,
    /// By the bits of their time, which have the order of the times.
    events: BinaryHeap<Reverse<(u64, Event)>>,
    /// Each seal's time and group of rollups.
    seals: Vec<(Seconds, usize)>,
    batches: Vec<Batch>,
    /// The batches that are not final, earliest target first.
    open: Vec<usize>,
    leases: Vec<Lease>,
    /// The newest lease of each job that has one, and does not wait for another.
    trusted: BTreeMap<(usize, usize), usize>,
    /// For the outcome alone: each lease's true work, and the part of their sum that won.
    work_spent: Vec<Seconds>,
    work_won: Seconds,
    window_used: f64,
}

pub(crate) fn play(scenario: &Scenario) -> Outcome {
    let windows = || scenario.rollups.iter().map(|group| group.window);
    let horizon = scenario.duration + windows().fold(0.0, f64::max);
    let world = World::new(scenario, horizon);
    let groups = scenario.rollups.iter().enumerate();
    let seals = groups.flat_map(|(at, group)| group.seals(scenario.duration).map(move |s| (s, at)));
    let mut run = Run {
        scenario,
        fleet: Fleet::new(world.machines.iter().map(|machine| machine.group.slots)),
        world,
        now: 0.0,
        overhead: scenario.job_overhead(),
        shortest_window: windows().fold(f64::INFINITY, f64::min),
        events: BinaryHeap::new(),
        seals: seals.collect(),
        batches: Vec::new(),
        open: Vec::new(),
        leases: Vec::new(),
        trusted: BTreeMap::new(),
        work_spent: Vec::new(),
        work_won: 0.0,
        window_used: 0.0,
    };
    let finished = run.until(horizon);
    let declared: Seconds = run.batches.iter().flat_map(|batch| &batch.work[ROOT..]).sum();
    Outcome {
        window_used: if finished { run.window_used } else { f64::INFINITY },
        extra_work: (run.work_spent.iter().sum::<Seconds>() - run.work_won) / declared,
    }
}

impl Run<'_> {
    /// Whether every batch became final before `horizon`.
    fn until(&mut self, horizon: Seconds) -> bool {
        self.schedule(0.0, Event::Tick);
        for seal in 0..self.seals.len() {
            self.schedule(self.seals[seal].0 + self.overhead, Event::Arrives(seal));
        }
        while self.batches.len() < self.seals.len() || !self.open.is_empty() {
            let Reverse((time, event)) = self.events.pop().expect("there is always a next tick");
            self.now = f64::from_bits(time);
            if self.now > horizon {
                return false;
            }
            match event {
                Event::Tick => self.tick(),
                Event::Arrives(seal) => self.accept(seal),
                Event::Silent(lease) => self.race(lease),
                Event::Checked(lease) => self.accept_proof(lease),
                Event::Ends { lease, delivers } => self.end(lease, delivers),
            }
            self.assign();
        }
        true
    }

    /// Nothing is seen or done while the coordinators are down.
    fn schedule(&mut self, time: Seconds, event: Event) {
        self.events.push(Reverse((self.world.next_serving(time).to_bits(), event)));
    }

    fn tick(&mut self) {
        self.fleet.refresh(|machine| self.world.seems_online(machine, self.now));
        let late = self.trusted.values().copied().filter(|&it| self.is_late(&self.leases[it]));
        late.collect::<Vec<_>>().into_iter().for_each(|lease| self.race(lease));
        self.schedule(self.now + self.shortest_window / TICKS_PER_WINDOW, Event::Tick);
    }

    fn accept(&mut self, seal: usize) {
        let (sealed, group) = self.seals[seal];
        let (group, declared) = (&self.scenario.rollups[group], &self.scenario.work);
        let mut work = vec![declared.merge * group.weight; LEAVES];
        work.extend((0..LEAVES).map(|_| declared.leaf * group.weight * self.world.leaf_factor()));
        let batch = Batch::new(sealed, group.window, group.hurries(), work);
        let place = self.open.partition_point(|&it| self.batches[it].target() <= batch.target());
        self.open.insert(place, self.batches.len());
        self.batches.push(batch);
    }

    /// Gives up on `lease`, which may still deliver, and queues its job again.
    fn race(&mut self, lease: usize) {
        let Lease { batch, job, .. } = self.leases[lease];
        if self.trusted.get(&(batch, job)) == Some(&lease) {
            self.trusted.remove(&(batch, job));
            self.batches[batch].raced[job] = true;
            self.batches[batch].enqueue(job);
        }
    }

    fn end(&mut self, lease: usize, delivers: bool) {
        let Lease { batch: number, job, machine, started } = self.leases[lease];
        self.fleet.free_slot(machine);
        if !delivers {
            return;
        }
        self.fleet.measure(
            machine,
            self.batches[number].work[job],
            self.now - started - self.overhead,
        );
        self.trusted.remove(&(number, job));
        let checked = self.world.check(self.now);
        self.schedule(checked, Event::Checked(lease));
    }

    fn accept_proof(&mut self, lease: usize) {
        let Lease { batch: number, job, .. } = self.leases[lease];
        let batch = &mut self.batches[number];
        if batch.proved[job] {
            return;
        }
        batch.prove(job);
        self.trusted.remove(&(number, job));
        self.work_won += self.work_spent[lease];
        // A rollup's targets rise with its sequence numbers, so finalizing in order misses no more.
        if job == ROOT {
            self.window_used = self.window_used.max((self.now - batch.sealed) / batch.window);
            self.open.retain(|&open| open != number);
        }
    }

    fn assign(&mut self) {
        let mut work_ahead = 0.0;
        for place in 0..self.open.len() {
            let batch = self.open[place];
            while let Some(job) = self.batches[batch].next() {
                let Some(machine) = self.choose(&self.batches[batch], job, work_ahead) else {
                    break;
                };
                self.batches[batch].dequeue();
                self.start(Lease { batch, job, machine, started: self.now });
            }
            work_ahead += self.batches[batch].ready_work;
        }
    }

    fn start(&mut self, lease: Lease) {
        let (number, work) = (self.leases.len(), self.batches[lease.batch].work[lease.job]);
        let fate = self.world.lease(lease.machine, work, self.now);
        self.fleet.take_slot(lease.machine);
        self.trusted.insert((lease.batch, lease.job), number);
        self.leases.push(lease);
        self.work_spent.push(fate.work);
        self.schedule(fate.ends, Event::Ends { lease: number, delivers: fate.delivers });
        if let Some(silent) = fate.silent {
            self.schedule(silent, Event::Silent(number));
        }
    }
}
