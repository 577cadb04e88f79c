//! When an objection begins to [bar](crate::bars) its objector, and when it stops.
//!
//! Every bar has an end from the start. It is lifted sooner if its leaf is proved, its batch is
//! abandoned, or its one machine restarts.

use std::ops::RangeBounds;

use coppice_proof::{JobId, LeaseTime, RollupName, Span, SystemName};

use crate::{MachineId, Objector, Scheduler};

impl Scheduler {
    /// Whose bars a leaf's objections are among. They are its rollup's, and outlast its batch.
    fn bars_for(&self, JobId { batch, .. }: JobId) -> (SystemName, RollupName) {
        (self.system_of(batch).unwrap_or_else(|| self.latest_system(batch.rollup)), batch.rollup)
    }

    /// Bars the `objector` from the leaf's batch and those after it, `until` it is tried again.
    pub fn object(&mut self, leaf: JobId, objector: Objector, until: LeaseTime) {
        let (system, rollup) = self.bars_for(leaf);
        self.pool(system).rollup_mut(rollup).bars.add(objector, leaf);
        if let Some(batch) = self.pool(system).rollup_mut(rollup).batches.get_mut(&leaf.batch) {
            batch.jobs.get_mut(&leaf.position).into_iter().for_each(|job| job.goes_alone = true);
        }
        self.objectors.entry(objector).or_default().insert((system, rollup));
        self.retries.insert((until, objector, system, leaf));
    }

    /// The leaf is proved. The `prover` that objected is barred from its rollup for at least `suspension`.
    pub fn overrule(&mut self, leaf: JobId, prover: u32, suspension: Span) {
        let (system, rollup) = self.bars_for(leaf);
        let own = Objector { prover, index: None }..=Objector { prover, index: Some(u16::MAX) };
        self.lift_bars((system, rollup), own, |it| *it == leaf);
        let pool = self.pool(system);
        let now = pool.now.lease;
        pool.rollup_mut(rollup).bars.suspend(prover, suspension, now);
    }

    /// The machine has restarted, perhaps with more memory. What it objected to for itself alone is lifted.
    pub fn machine_restarted(&mut self, machine: MachineId) {
        let objector = Objector::from(machine);
        for &rollup in self.objectors.get(&objector).cloned().unwrap_or_default().iter() {
            self.lift_bars(rollup, objector..=objector, |_| true);
        }
    }

    pub(crate) fn retry_objectors(&mut self, now: LeaseTime) {
        while let Some(&(at, objector, system, leaf)) = self.retries.first()
            && at <= now
        {
            self.retries.pop_first();
            self.lift_bars((system, leaf.batch.rollup), objector..=objector, |it| *it == leaf);
        }
    }

    /// The objections of release 0.2 had no end. They get one at the next tick.
    pub(crate) fn give_every_objection_an_end(&mut self) {
        if !self.retries.is_empty() {
            return;
        }
        for (&objector, rollups) in &self.objectors.clone() {
            for &(system, rollup) in rollups.iter() {
                for leaf in self.pool(system).rollups[&rollup].bars.leaves_of(objector) {
                    self.retries.insert((LeaseTime::default(), objector, system, leaf));
                }
            }
        }
    }

    /// Drops these `objectors`' objections to the leaves that `are_over`.
    pub(crate) fn lift_bars(
        &mut self,
        (system, rollup): (SystemName, RollupName),
        objectors: impl RangeBounds<Objector>,
        are_over: impl Fn(&JobId) -> bool,
    ) {
        let pool = self.pool(system);
        pool.is_settled = false;
        for freed in pool.rollup_mut(rollup).bars.lift(objectors, are_over) {
            let rollups = self.objectors.get_mut(&freed).expect("every objector is listed");
            rollups.remove(&(system, rollup));
            if rollups.is_empty() {
                self.objectors.remove(&freed);
            }
        }
        if self.objectors.is_empty() {
            self.retries.clear();
        }
    }
}
