//! The jobs that want a prover, in the order in which they get one.
//!
//! When provers are short, rollups take turns by the slot time that each has been served, whatever
//! windows they declare. A rollup that was quiet rejoins level with the rest instead of cashing in
//! its absence. Within a rollup the oldest batch and the highest level go first.
//!
//! Proof systems take turns in the same way, for the provers and the checking that they share.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{BatchId, JobId, Position, RollupName, Sequence, SystemName};
use serde::{Deserialize, Serialize};

use crate::Span;

/// How much slot time a system can be owed by those that have been served more.
const CREDIT: Span = Span::seconds(600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Queue {
    lanes: BTreeMap<RollupName, Lane>,
    /// Rollups compete only with those that need the same provers.
    turns: BTreeMap<SystemName, Turns>,
    /// The most that any system has been served.
    most_served: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lane {
    system: SystemName,
    served: u128,
    jobs: BTreeSet<Place>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Turns {
    /// The rollups with a job waiting, least served first.
    waiting: BTreeSet<(u128, RollupName)>,
    /// How much the rollup that went last had been served.
    level: u128,
    jobs: u64,
    /// How much the system has been served, with anything that it is no longer owed.
    served: u128,
}

/// A job's place within its rollup.
type Place = (Sequence, Reverse<u8>, u16);

fn place(job: JobId) -> Place {
    (job.batch.sequence, Reverse(job.position.level), job.position.index)
}

impl Queue {
    pub(crate) fn add_rollup(&mut self, name: RollupName, system: SystemName) {
        self.lanes.insert(name, Lane { system, served: 0, jobs: BTreeSet::new() });
        self.turns.entry(system).or_default();
    }

    pub(crate) fn contains(&self, job: JobId) -> bool {
        self.lanes[&job.batch.rollup].jobs.contains(&place(job))
    }

    pub(crate) fn jobs_waiting(&self) -> u64 {
        self.turns.values().map(|turns| turns.jobs).sum()
    }

    pub(super) fn jobs_waiting_for(&self, system: SystemName) -> u64 {
        self.turns[&system].jobs
    }

    pub(crate) fn rollups_waiting(&self, system: SystemName) -> u64 {
        self.turns[&system].waiting.len() as u64
    }

    pub(super) fn set(&mut self, job: JobId, waiting: bool) {
        let name = job.batch.rollup;
        let (lane, turns) = self.lane(name);
        if waiting && lane.jobs.insert(place(job)) {
            turns.jobs += 1;
            if lane.jobs.len() == 1 {
                lane.served = lane.served.max(turns.level);
                turns.waiting.insert((lane.served, name));
            }
        } else if !waiting && lane.jobs.remove(&place(job)) {
            turns.jobs -= 1;
            if lane.jobs.is_empty() {
                turns.waiting.remove(&(lane.served, name));
            }
        }
    }

    pub(super) fn systems_waiting(&self) -> Vec<SystemName> {
        self.turns.iter().filter(|(_, turns)| turns.jobs > 0).map(|(&system, _)| system).collect()
    }

    /// The one of `systems` whose turn it is.
    pub(super) fn least_served(&self, systems: &[SystemName]) -> Option<SystemName> {
        let served = |system: &SystemName| self.turns[system].served;
        systems.iter().copied().min_by(|one, other| served(one).cmp(&served(other)))
    }

    /// The job whose turn it is.
    pub(super) fn next(&self, system: SystemName) -> Option<JobId> {
        let &(_, rollup) = self.turns.get(&system)?.waiting.first()?;
        let &(sequence, Reverse(level), index) = self.lanes[&rollup].jobs.first()?;
        Some(BatchId { rollup, sequence }.job(Position { level, index }))
    }

    /// Counts an offer against the turn of a rollup that is waiting.
    pub(super) fn charge(&mut self, name: RollupName, slot_time: Span) {
        let (cost, floor) =
            (u128::from(slot_time.0.max(1)), self.most_served.saturating_sub(CREDIT.0.into()));
        let (lane, turns) = self.lane(name);
        turns.waiting.remove(&(lane.served, name));
        turns.level = lane.served;
        lane.served += cost;
        turns.waiting.insert((lane.served, name));
        turns.served = turns.served.max(floor) + cost;
        let served = turns.served;
        self.most_served = self.most_served.max(served);
    }

    /// Panics unless the turns agree with the lanes, and these hold `jobs` in all.
    pub(crate) fn assert_consistent(&self, jobs: u64) {
        assert_eq!(self.jobs_waiting(), jobs);
        for (system, turns) in &self.turns {
            let lanes = self.lanes.iter().filter(|(_, lane)| lane.system == *system);
            let lanes = lanes.filter(|(_, lane)| !lane.jobs.is_empty());
            assert_eq!(turns.jobs, lanes.clone().map(|(_, lane)| lane.jobs.len() as u64).sum());
            assert_eq!(turns.waiting, lanes.map(|(&name, lane)| (lane.served, name)).collect());
        }
    }

    fn lane(&mut self, name: RollupName) -> (&mut Lane, &mut Turns) {
        let lane = self.lanes.get_mut(&name).expect("a rollup gets its lane when it registers");
        let turns = self.turns.get_mut(&lane.system).expect("a lane's system has its turns");
        (lane, turns)
    }
}
