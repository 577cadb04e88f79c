//! Brings an amendment into force. This is the only place where the rules or the proof systems change.

use std::collections::BTreeSet;

use coppice_proof::{Address, BatchId, SystemName};
use coppice_scheduler::{Ending, LeaseEvent};

use crate::lease::Phase;
use crate::{AmendmentStatus, Change, Event, LeaseId, LeaseOutcome, Market};

impl Market {
    /// Enacts each amendment whose notice period has ended.
    pub(crate) fn enact_due_amendments(&mut self) {
        let due = self.governance.pending().take_while(|it| it.due_at <= self.lease_time());
        for serial in Vec::from_iter(due.map(|it| it.amendment.serial)) {
            self.enact(serial);
        }
    }

    pub(super) fn enact(&mut self, serial: u64) {
        let (since, first_entry) = (self.now(), self.supply().next_serial);
        let (working_stake, proof_bytes) = (self.rules.working_stake(), self.rules.max_proof_bytes);
        let price = self.rules.price;
        let agreed = &mut self.governance.amendments[serial as usize - 1];
        agreed.status = AmendmentStatus::InForce { since, first_entry };
        for change in agreed.amendment.changes.clone() {
            self.make_change(change);
        }
        self.scheduler.set_params(self.rules.scheduler, self.rules.for_scheduler());
        if self.rules.working_stake() != working_stake {
            let provers = self.provers.starting_at(Address::ZERO).map(|(address, _)| address);
            Vec::from_iter(provers).into_iter().for_each(|prover| self.stake_changed(prover));
        }
        if self.rules.max_proof_bytes != proof_bytes {
            self.recount_all_space();
        }
        if self.rules.price != price {
            self.price_changed();
        }
        self.events.push(Event::Amended(serial));
    }

    fn make_change(&mut self, change: Change) {
        match change {
            Change::Set(rule) => _ = self.rules.set(&rule).expect("the amendment was checked"),
            Change::AddSystem(system) => {
                self.systems.insert(system.name);
                self.scheduler.add_system(system.name);
            }
            Change::RetireSystem(system) => _ = self.governance.retired.insert(system),
            Change::SuspendSystem(system) => self.suspend(system),
            Change::ResumeSystem(system) => self.resume(system),
            Change::CancelPending => {
                let statuses = self.governance.amendments.iter_mut().map(|it| &mut it.status);
                let pending = statuses.filter(|status| **status == AmendmentStatus::Pending);
                pending.for_each(|status| *status = AmendmentStatus::Cancelled);
            }
        }
    }

    /// A suspended system has no lease and no panel. So none of its proofs is paid for or slashed, and
    /// none of its batches becomes final.
    fn suspend(&mut self, system: SystemName) {
        self.governance.suspended.insert(system);
        let batches = self.rollups.batches().filter(|batch| batch.profile.system == system);
        for batch in Vec::from_iter(batches.map(|batch| batch.id())) {
            self.panels.close(batch);
            self.excuse_leases(batch);
        }
    }

    /// A batch that was proved before the suspension may have become its rollup's oldest meanwhile.
    fn resume(&mut self, system: SystemName) {
        self.governance.suspended.remove(&system);
        let batches = self.rollups.batches().filter(|batch| batch.profile.system == system);
        for rollup in BTreeSet::from_iter(batches.map(|batch| batch.id().rollup)) {
            self.finalize(rollup);
        }
    }

    /// Ends every offer and lease of a batch, at no cost to any bond or record.
    fn excuse_leases(&mut self, id: BatchId) {
        let batch = self.rollups.batch(id);
        let jobs = batch.tree().positions().filter(|&job| batch.has_leases(job));
        for job in Vec::from_iter(jobs.map(|position| id.job(position))) {
            while let Some(lease) = self.rollups.contest_mut(job).leases.first() {
                let outcome = match lease.phase {
                    Phase::Lapsed => LeaseOutcome::Lapsed,
                    Phase::Offered => LeaseOutcome::Cancelled,
                    Phase::Held(_) | Phase::Expired(_) => LeaseOutcome::Excused,
                    Phase::GivenBack { .. } => LeaseOutcome::GivenBack,
                };
                let lease = LeaseId { job, attempt: lease.attempt };
                self.scheduler.lease_changed(lease, LeaseEvent::Ended(Ending::Excused));
                self.end_lease(lease, outcome, None);
            }
            self.job_changed(job);
        }
    }
}
