//! Which machines are *barred* from a rollup's jobs, because they have objected to one of its leaves.
//!
//! A bar is no part of a machine's record, so it touches no other rollup.

use std::ops::RangeBounds;

use coppice_pages::{PagedMap, PagedSet};
use coppice_proof::{BatchId, JobId, LeaseTime, Span};
use serde::{Deserialize, Serialize};

use crate::MachineId;

/// A suspension doubles if the one before it ended less than so many of its lengths ago.
const LENGTHS_REMEMBERED: u64 = 8;
/// A suspension grows to at most so many times the first. A prover that holds each job until it is
/// due, and then objects, so gets about one job in 256.
const MOST_GROWTH: u64 = 128;

/// Whom an objection speaks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Objector {
    /// The prover's number.
    pub prover: u32,
    /// One of its machines, or else all of them.
    pub index: Option<u16>,
}

impl From<MachineId> for Objector {
    fn from(MachineId { prover, index }: MachineId) -> Objector {
        Objector { prover, index: Some(index) }
    }
}

/// One rollup's bars.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bars {
    /// The unproved leaves of open batches to which each has objected. No set is empty.
    objections: PagedMap<Objector, PagedSet<JobId>>,
    /// Of the provers whose objections were overruled.
    suspensions: PagedMap<u32, Suspension>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Suspension {
    until: LeaseTime,
    length: Span,
}

impl Suspension {
    fn is_remembered(&self, now: LeaseTime) -> bool {
        now < self.until + self.length.scaled(LENGTHS_REMEMBERED, 1)
    }
}

impl Bars {
    pub(crate) fn is_empty(&self) -> bool {
        self.objections.is_empty() && self.suspensions.is_empty()
    }

    /// Whether the machine may have no job of this batch.
    pub(crate) fn exclude(&self, machine: MachineId, batch: BatchId, now: LeaseTime) -> bool {
        let objects = |objector| {
            let first = self.objections.get(&objector).and_then(PagedSet::first);
            first.is_some_and(|leaf| leaf.batch.sequence <= batch.sequence)
        };
        objects(machine.into())
            || objects(Objector { prover: machine.prover, index: None })
            || self.suspensions.get(&machine.prover).is_some_and(|it| now < it.until)
    }

    /// The provers that are suspended, or have been lately.
    pub(crate) fn overruled(&self) -> impl Iterator<Item = u32> {
        self.suspensions.keys().copied()
    }

    pub(crate) fn was_overruled(&self, prover: u32) -> bool {
        self.suspensions.contains_key(&prover)
    }

    pub(crate) fn add(&mut self, objector: Objector, leaf: JobId) {
        self.objections.entry(objector).or_default().insert(leaf);
    }

    pub(crate) fn leaves_of(&self, objector: Objector) -> Vec<JobId> {
        self.objections[&objector].iter().copied().collect()
    }

    /// Drops these `objectors`' objections to the leaves that `are_over`. Gives those that have none left.
    pub(crate) fn lift(
        &mut self,
        objectors: impl RangeBounds<Objector>,
        are_over: impl Fn(&JobId) -> bool,
    ) -> Vec<Objector> {
        let affected = self.objections.range(objectors).filter(|it| it.1.iter().any(&are_over));
        let mut freed = Vec::from_iter(affected.map(|(&objector, _)| objector));
        freed.retain(|objector| {
            let leaves = self.objections.get_mut(objector).expect("it has just been found");
            leaves.retain(|leaf| !are_over(leaf));
            leaves.is_empty() && self.objections.remove(objector).is_some()
        });
        freed
    }

    /// Objections that are overruled during a suspension were made together, and count as one.
    pub(crate) fn suspend(&mut self, prover: u32, least: Span, now: LeaseTime) {
        let earlier = self.suspensions.get(&prover).copied().filter(|it| it.is_remembered(now));
        let earlier = earlier.unwrap_or_default();
        if least > Span::ZERO && earlier.until <= now {
            let length = earlier.length.scaled(2, 1).clamp(least, least.scaled(MOST_GROWTH, 1));
            self.suspensions.insert(prover, Suspension { until: now + length, length });
        }
    }

    pub(crate) fn forget_suspensions(&mut self, now: LeaseTime) {
        self.suspensions.retain(|_, it| it.is_remembered(now));
    }
}
