//! What is true in a run of the reference scheduler, and hidden from it: speeds, absences, faults,
//! and what becomes of each lease.

use std::ops::Range;

use crate::dice::{Dice, Purpose};
use crate::scenario::{CHECKING_CORES, Provers, Scenario, Seconds};

/// How long a lease or a machine must be silent before the scheduler knows.
const SILENCE: Seconds = 3.0;
/// No offer or delivery is logged for this long after the leader is lost.
const ELECTION: Seconds = 2.5;
/// A stalled lease holds its slot for twice its usual time, and at least this long.
const LEAST_LEASE: Seconds = 10.0;
/// Five coordinators take in 400 MB a second each, and a proof goes to three of them.
const PROOF_BYTES_PER_SECOND: f64 = 400e6 * 5.0 / 3.0;

pub(super) struct World<'a> {
    scenario: &'a Scenario,
    pub(super) machines: Vec<Machine<'a>>,
    /// When the coordinators log nothing, sorted by start.
    halts: Vec<Range<Seconds>>,
    /// When the cores will have worked off the checks that wait.
    checks_done: Seconds,
    dice: Dice,
}

pub(super) struct Machine<'a> {
    pub(super) group: &'a Provers,
    speed: f64,
    /// When it runs. Its leases die at the end of each visit.
    visits: Vec<Range<Seconds>>,
    /// When it runs, but reaches nobody, sorted by start.
    cuts: Vec<Range<Seconds>>,
}

/// What becomes of one lease.
pub(super) struct Fate {
    /// When its slot is free again.
    pub(super) ends: Seconds,
    pub(super) delivers: bool,
    /// When the scheduler notices that its progress reports have stopped.
    pub(super) silent: Option<Seconds>,
    /// The proving that it takes, at speed 1. A stalled or dragged lease counts as none.
    pub(super) work: Seconds,
}

impl<'a> World<'a> {
    pub(super) fn new(scenario: &'a Scenario, horizon: Seconds) -> Self {
        let mut dice = Dice::new(scenario.seed, Purpose::Reference);
        let mut machines = Vec::new();
        for group in &scenario.provers {
            machines.extend((0..group.total_machines()).map(|_| Machine {
                group,
                speed: dice.uniform(group.speed),
                visits: visits(group, horizon, &mut dice),
                cuts: Vec::new(),
            }));
        }
        let mut faults: Vec<_> = scenario.faults.iter().collect();
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        let mut halts = Vec::new();
        for fault in faults {
            let end = fault.at + fault.duration;
            match fault.target {
                Some("all") => halts.push(fault.at..end + ELECTION),
                Some(_) => halts.push(fault.at..fault.at + ELECTION),
                None => {}
            }
            // All the machines of one prover are cut off together.
            let share = fault.share.unwrap_or(0.0);
            for group in machines.chunk_by_mut(|a, b| std::ptr::eq(a.group, b.group)) {
                for prover in group.chunks_mut(group[0].group.machines.unwrap_or(1) as usize) {
                    if dice.chance(share) {
                        prover.iter_mut().for_each(|machine| machine.cuts.push(fault.at..end));
                    }
                }
            }
        }
        // A machine's number must not tell the scheduler its group.
        dice.shuffle(&mut machines);
        World { scenario, machines, halts, checks_done: 0.0, dice }
    }

    /// The first moment from `time` on at which the coordinators can log.
    pub(super) fn next_serving(&self, time: Seconds) -> Seconds {
        after(&self.halts, time)
    }

    /// Whether `machine` has been heard from lately. One that has just vanished still has.
    pub(super) fn seems_online(&self, machine: usize, now: Seconds) -> bool {
        let Machine { visits, cuts, .. } = &self.machines[machine];
        visits.iter().any(|visit| (visit.start..visit.end + SILENCE).contains(&now))
            && !cuts.iter().any(|cut| (cut.start + SILENCE..cut.end).contains(&now))
    }

    /// When a proof that is delivered `now` has a verdict.
    pub(super) fn check(&mut self, now: Seconds) -> Seconds {
        let (starts, check) = (self.checks_done.max(now), self.scenario.work.check.unwrap_or(0.0));
        let transfer =
            f64::from(self.scenario.work.proof_bytes.unwrap_or(0)) / PROOF_BYTES_PER_SECOND;
        self.checks_done = starts + transfer.max(check / CHECKING_CORES);
        starts + check
    }

    pub(super) fn leaf_factor(&mut self) -> f64 {
        self.dice.lognormal(self.scenario.work.leaf_spread.unwrap_or(0.0))
    }

    pub(super) fn lease(&mut self, machine: usize, declared: Seconds, now: Seconds) -> Fate {
        let Machine { group, speed, visits, cuts } = &self.machines[machine];
        let overhead = self.scenario.job_overhead();
        let work = declared * self.dice.lognormal(self.scenario.work.spread);
        let proving = work / speed;
        let proved = after(cuts, now) + proving + overhead;
        let expiry = now + LEAST_LEASE.max(2.0 * (declared / speed + overhead));
        let miss = self.dice.uniform([0.0, 1.0]);
        let mut fate = if miss < group.stall + group.drag {
            let stalls = now + proving * self.dice.uniform([0.0, 1.0]);
            let silent = (miss < group.stall).then_some(stalls + SILENCE);
            Fate { ends: expiry, delivers: false, silent, work: 0.0 }
        } else {
            Fate { ends: after(cuts, proved), delivers: true, silent: None, work }
        };
        let vanishes = visits.iter().find(|visit| visit.contains(&now)).map_or(now, |it| it.end);
        if vanishes < fate.ends {
            let noticed = vanishes + SILENCE;
            fate = Fate { ends: noticed, delivers: false, silent: Some(noticed), work: 0.0 };
        }
        if let Some(cut) = cuts.iter().find(|cut| cut.start < fate.ends && now < cut.end) {
            let noticed = cut.start.max(now) + SILENCE;
            fate.silent = Some(fate.silent.map_or(noticed, |silent| silent.min(noticed)));
        }
        fate.ends = self.next_serving(fate.ends);
        fate
    }
}

/// The first moment from `time` on that is in none of the sorted `gaps`.
fn after(gaps: &[Range<Seconds>], time: Seconds) -> Seconds {
    gaps.iter().fold(time, |time, gap| if gap.contains(&time) { gap.end } else { time })
}

fn visits(group: &Provers, horizon: Seconds, dice: &mut Dice) -> Vec<Range<Seconds>> {
    let leave = group.leave.unwrap_or(f64::INFINITY);
    let mut visits = Vec::new();
    let mut from = group.join.unwrap_or(0.0);
    while from < leave.min(horizon) {
        let until = from + group.uptime.map_or(f64::INFINITY, |mean| dice.exponential(mean));
        visits.push(from..until.min(leave));
        from = until + dice.exponential(group.downtime.unwrap_or(0.0));
    }
    visits
}
