//! The jobs that want a prover, in the order in which they get one.
//!
//! When provers are short, rollups take turns by the slot time that each has been served, whatever
//! windows they declare. A rollup that was quiet rejoins level with the rest instead of cashing in
//! its absence. Within a rollup the oldest batch and the highest level go first. A rollup whose next
//! job is a leaf is passed over while there is no [`Room`] for it.
//!
//! Proof systems take turns in the same way, for the provers and the checking that they share.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{BatchId, Epoch, JobId, Position, RollupName, Sequence, SystemName};
use serde::{Deserialize, Serialize};

use super::room::{Length, Room};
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
    /// That of its latest batch.
    leaf_length: Length,
}

impl Lane {
    /// Its entry among the rollups that wait, if it has a job waiting.
    fn turn(&self, name: RollupName) -> Option<Turn> {
        let &(_, _, Reverse(level), _) = self.jobs.first()?;
        Some(((level == 0).then_some(self.leaf_length), self.served, name))
    }
}

/// The length of a rollup's next job if that is a leaf, and how much the rollup has been served.
type Turn = (Option<Length>, u128, RollupName);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Turns {
    /// The rollups with a job waiting, by the room that it needs, and then least served first.
    waiting: BTreeMap<Option<Length>, BTreeSet<(u128, RollupName)>>,
    room: Room,
    /// How much the rollup that went last had been served.
    level: u128,
    jobs: u64,
    /// How much the system has been served, with anything that it is no longer owed.
    served: u128,
}

impl Turns {
    fn join(&mut self, (length, served, name): Turn) {
        self.waiting.entry(length).or_default().insert((served, name));
    }

    fn leave(&mut self, (length, served, name): Turn) {
        self.waiting.entry(length).or_default().remove(&(served, name));
    }

    fn all(&self) -> impl Iterator<Item = Turn> {
        self.waiting.iter().flat_map(|(&length, rollups)| {
            rollups.iter().map(move |&(served, name)| (length, served, name))
        })
    }
}

/// A job's place within its rollup.
type Place = (Sequence, Epoch, Reverse<u8>, u16);

fn place(job: JobId) -> Place {
    (job.batch.sequence, job.batch.epoch, Reverse(job.position.level), job.position.index)
}

impl Queue {
    pub(crate) fn add_rollup(&mut self, name: RollupName, system: SystemName) {
        let lane =
            Lane { system, served: 0, jobs: BTreeSet::new(), leaf_length: Length::default() };
        self.lanes.insert(name, lane);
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

    pub(super) fn jobs_waiting_in(&self, name: RollupName) -> u64 {
        self.lanes[&name].jobs.len() as u64
    }

    pub(crate) fn rollups_waiting(&self, system: SystemName) -> u64 {
        self.turns[&system].waiting.values().map(|rollups| rollups.len() as u64).sum()
    }

    pub(crate) fn room(&mut self, system: SystemName) -> &mut Room {
        &mut self.turns.get_mut(&system).expect("a rollup's system has its turns").room
    }

    pub(super) fn set_leaf_length(&mut self, name: RollupName, length: Length) {
        self.change_lane(name, |lane, _| lane.leaf_length = length);
    }

    pub(super) fn set(&mut self, job: JobId, waiting: bool) {
        self.change_lane(job.batch.rollup, |lane, turns| {
            if waiting && lane.jobs.insert(place(job)) {
                turns.jobs += 1;
                if lane.jobs.len() == 1 {
                    lane.served = lane.served.max(turns.level);
                }
            } else if !waiting && lane.jobs.remove(&place(job)) {
                turns.jobs -= 1;
            }
        });
    }

    pub(super) fn systems_waiting(&self) -> Vec<SystemName> {
        self.turns.iter().filter(|(_, turns)| turns.jobs > 0).map(|(&system, _)| system).collect()
    }

    /// The one of `systems` whose turn it is.
    pub(super) fn least_served(&self, systems: &[SystemName]) -> Option<SystemName> {
        let served = |system: &SystemName| self.turns[system].served;
        systems.iter().copied().min_by(|one, other| served(one).cmp(&served(other)))
    }

    /// The job whose turn it is, in a fleet of `slots`.
    pub(super) fn next(&self, system: SystemName, slots: u64) -> Option<JobId> {
        let Turns { waiting, room, .. } = self.turns.get(&system)?;
        let first = |(length, rollups): (&Option<Length>, &BTreeSet<_>)| {
            rollups.first().copied().filter(|_| length.is_none_or(|it| room.admits(it, slots)))
        };
        let (_, rollup) = waiting.iter().filter_map(first).min()?;
        let &(sequence, epoch, Reverse(level), index) = self.lanes[&rollup].jobs.first()?;
        Some(BatchId { rollup, sequence, epoch }.job(Position { level, index }))
    }

    /// Counts an offer against the turn of a rollup that is waiting.
    pub(super) fn charge(&mut self, name: RollupName, slot_time: Span) {
        let (cost, floor) =
            (u128::from(slot_time.0.max(1)), self.most_served.saturating_sub(CREDIT.0.into()));
        let served = self.change_lane(name, |lane, turns| {
            if !lane.jobs.is_empty() {
                turns.level = lane.served;
            }
            lane.served += cost;
            turns.served = turns.served.max(floor) + cost;
            turns.served
        });
        self.most_served = self.most_served.max(served);
    }

    /// Panics unless the turns agree with the lanes, these hold `jobs` in all, and the rooms count
    /// exactly these `leaves`.
    pub(crate) fn assert_consistent(&self, jobs: u64, mut leaves: Vec<(SystemName, Length)>) {
        assert_eq!(self.jobs_waiting(), jobs);
        let mut counted = Vec::new();
        for (&system, turns) in &self.turns {
            let lanes = self.lanes.iter().filter(|(_, lane)| lane.system == system);
            assert_eq!(turns.jobs, lanes.clone().map(|(_, lane)| lane.jobs.len() as u64).sum());
            let waiting: BTreeSet<_> = lanes.filter_map(|(&name, lane)| lane.turn(name)).collect();
            assert_eq!(waiting, turns.all().collect());
            counted.extend(turns.room.occupants().map(|length| (system, length)));
        }
        leaves.sort();
        assert_eq!(counted, leaves);
    }

    /// Changes a lane, and brings its turn up to date.
    fn change_lane<T>(
        &mut self,
        name: RollupName,
        change: impl FnOnce(&mut Lane, &mut Turns) -> T,
    ) -> T {
        let lane = self.lanes.get_mut(&name).expect("a rollup gets its lane when it registers");
        let turns = self.turns.get_mut(&lane.system).expect("a lane's system has its turns");
        let before = lane.turn(name);
        let result = change(lane, turns);
        let after = lane.turn(name);
        if before != after {
            before.into_iter().for_each(|turn| turns.leave(turn));
            after.into_iter().for_each(|turn| turns.join(turn));
        }
        result
    }
}
