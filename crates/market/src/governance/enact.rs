//! Brings an amendment into force. This is the only place where the rules or the proof systems change.

use std::collections::BTreeSet;

use coppice_proof::{Address, BatchId, SystemName};

use crate::lease::Cause;
use crate::{
    Amendment, AmendmentStatus, Amount, Change, Event, Genesis, LeaseId, Market, NewSystem, Ratio,
    Rules,
};

impl Market {
    /// Enacts each amendment whose notice period has ended.
    pub(crate) fn enact_due_amendments(&mut self) {
        let due = self.governance.pending().take_while(|it| it.due_at <= self.lease_time());
        for serial in Vec::from_iter(due.map(|it| it.amendment.serial)) {
            self.enact(serial);
        }
    }

    /// A suspension or a resumption ends leases and closes batches. So those come last, when all that
    /// follows from the new rules is up to date.
    pub(super) fn enact(&mut self, serial: u64) {
        let (since, first_entry) = (self.now(), self.supply().next_serial);
        let working_stake = self.rules.working_stake();
        let agreed = &mut self.governance.amendments[serial as usize - 1];
        agreed.status = AmendmentStatus::InForce { since, first_entry };
        let changes = agreed.amendment.changes.clone();
        changes.iter().for_each(|change| self.record_change(change));
        self.follow_rules(working_stake);
        changes.iter().for_each(|change| self.carry_out(change));
        self.events.push(Event::Amended(serial));
    }

    /// Writes the change down, and touches no lease or batch.
    fn record_change(&mut self, change: &Change) {
        match *change {
            Change::Set(ref rule) => _ = self.rules.set(rule).expect("the amendment was checked"),
            Change::AddSystem(ref system) => {
                self.add_system(system.name);
                self.span_systems.extend(system.takes_spans().then_some(system.name));
            }
            Change::RetireSystem(system) => _ = self.governance.retired.insert(system),
            Change::SuspendSystem(system) => {
                self.governance.suspended.insert(system);
                self.cancel_pending_from(|it| it.changes.contains(&Change::ResumeSystem(system)));
            }
            Change::ResumeSystem(system) => _ = self.governance.suspended.remove(&system),
            Change::CancelPending => self.cancel_pending_from(|_| true),
        }
    }

    /// Takes in a proof system that an amendment adds, unless the network has it built in.
    fn add_system(&mut self, name: SystemName) {
        if !self.systems.contains(&name) {
            self.systems.insert(name);
            self.scheduler.add_system(name);
        }
    }

    /// Cancels a pending amendment, and the later ones, which were checked against it.
    fn cancel_pending_from(&mut self, is_first: impl Fn(&Amendment) -> bool) {
        let amendments = self.governance.amendments.iter_mut();
        let pending = amendments.filter(|it| it.status == AmendmentStatus::Pending);
        for agreed in pending.skip_while(|it| !is_first(&it.amendment)) {
            agreed.status = AmendmentStatus::Cancelled;
        }
    }

    /// Works out afresh all that is derived from the rules. They had this `working_stake`.
    fn follow_rules(&mut self, working_stake: Amount) {
        self.scheduler.set_params(self.rules.scheduler, self.rules.for_scheduler());
        self.follow_work_scales();
        if self.rules.working_stake() != working_stake {
            let provers = self.provers.starting_at(Address::ZERO).map(|(address, _)| address);
            Vec::from_iter(provers).into_iter().for_each(|prover| self.stake_changed(prover));
        }
        self.rederive();
    }

    pub(crate) fn follow_work_scales(&mut self) {
        for (&system, &scale) in &self.rules.work_scale {
            self.scheduler.set_reference_pace(system, Ratio::of(scale, Rules::FULL_WORK_SCALE));
        }
    }

    /// Notes which proof systems take spans, in a state from the previous release, which did not keep that.
    pub fn learn_span_systems(&mut self, genesis: &Genesis) {
        let added =
            NewSystem::added_by(self.amendments()).into_iter().filter(NewSystem::takes_spans);
        self.span_systems
            .extend(added.map(|it| it.name).chain(genesis.span_systems.iter().copied()));
    }

    /// Works out again what follows from the open batches, under new rules or a new release.
    pub fn rederive(&mut self) {
        self.recount_all_space();
        self.review_floors();
        self.scheduler.rederive();
        self.convene_for_all_objections();
    }

    fn carry_out(&mut self, change: &Change) {
        match *change {
            Change::SuspendSystem(system) => self.suspend(system),
            Change::ResumeSystem(system) => self.resume(system),
            Change::Set(_)
            | Change::AddSystem(_)
            | Change::RetireSystem(_)
            | Change::CancelPending => {}
        }
    }

    /// A suspended system has no lease and no panel. So none of its proofs is paid for or slashed, and
    /// none of its batches becomes final.
    fn suspend(&mut self, system: SystemName) {
        let batches = self.rollups.batches().filter(|batch| batch.profile.system == system);
        for batch in Vec::from_iter(batches.map(|batch| batch.id())) {
            self.excuse_leases(batch);
        }
    }

    /// A batch that was proved before the suspension may have become its rollup's oldest meanwhile.
    fn resume(&mut self, system: SystemName) {
        let batches = self.rollups.batches().filter(|batch| batch.profile.system == system);
        for rollup in BTreeSet::from_iter(batches.map(|batch| batch.id().rollup)) {
            self.finalize(rollup);
        }
    }

    /// Ends every panel, offer and lease of a batch, at no cost to any bond or record.
    pub(crate) fn excuse_leases(&mut self, id: BatchId) {
        self.panels.close(id);
        let batch = self.rollups.batch(id);
        let jobs = batch.tree().positions().filter(|&job| batch.has_leases(job));
        for job in Vec::from_iter(jobs.map(|position| id.job(position))) {
            while let Some(lease) = self.rollups.contest_mut(job).leases.first() {
                let lease = LeaseId { job, attempt: lease.attempt };
                self.end_lease(lease, Cause::Suspended);
            }
            self.job_changed(job);
        }
    }
}
