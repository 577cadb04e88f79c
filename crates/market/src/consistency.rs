//! The leases and the ledger are the truth. Everything else is an index, kept up step by step for
//! speed, and here worked out afresh to see that no step was missed.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, JobId};

use crate::batch::Batch;
use crate::lease::{Lease, Phase};
use crate::provers::Prover;
use crate::{Amount, LeaseId, Market, Pot};

impl Market {
    /// Panics unless every index agrees with the leases. It reads the whole state, so it is for
    /// fuzzers and tests.
    pub fn assert_consistent(&self) {
        let batches = || self.rollups.batches();
        let mut held: BTreeMap<Address, Vec<_>> = BTreeMap::new();
        let mut alarms = BTreeSet::new();
        for batch in batches() {
            let mut open_leases = 0;
            for job in batch.depth().positions().map(|position| batch.id().job(position)) {
                self.assert_not_forgotten(batch, job);
                let Some(contest) = batch.contest(job.position) else { continue };
                alarms.extend(contest.alarm.map(|at| (at, job)));
                open_leases += contest.leases.len();
                for lease in contest.leases.iter().filter(|lease| lease.phase != Phase::Lapsed) {
                    assert!(contest.alarm.is_some(), "nothing will ever end a lease on {job}");
                    let id = LeaseId { job, attempt: lease.attempt };
                    held.entry(lease.prover).or_default().push((id, lease));
                }
            }
            assert!(batch.most_rewards_owed() <= self.ledger.amount(Pot::Escrow(batch.id())));
            assert_eq!(batch.open_leases as usize, open_leases);
            assert!(batch.record.is_open() || open_leases > 0, "it should have closed");
        }
        assert_eq!(self.alarms, alarms);
        self.ledger.assert_consistent();
        self.scheduler.assert_consistent();
        self.provers.assert_consistent();

        let pending = batches().map(|it| it.record).filter(|it| it.is_open() && !it.late);
        let deadlines = pending.map(|record| (record.admission.deadline, record.admission.batch));
        assert_eq!(self.deadlines, deadlines.collect());

        for (address, prover) in self.provers.starting_at(Address::ZERO) {
            self.assert_holds(address, prover, &held.remove(&address).unwrap_or_default());
        }
        assert!(held.is_empty(), "a lease has no prover");
    }

    /// The scheduler remembers every job that needs a proof, and no other job waits.
    fn assert_not_forgotten(&self, batch: &Batch, job: JobId) {
        if batch.is_ready(job.position) && batch.needs_proof(job.position) {
            assert!(self.scheduler.remembers(job), "{job} has been forgotten");
        } else {
            assert!(!self.scheduler.is_waiting(job), "{job} needs no prover");
        }
    }

    fn assert_holds(&self, address: Address, prover: &Prover, leases: &[(LeaseId, &Lease)]) {
        for index in prover.indexes() {
            let busy =
                leases.iter().filter(|(_, it)| it.machine == index && it.phase.takes_a_slot());
            assert_eq!(prover.machine(index).busy_slots as usize, busy.count());
        }
        assert_eq!(prover.bonds, leases.iter().map(|(id, _)| *id).collect());
        assert_eq!(prover.bonded, leases.iter().map(|(_, lease)| lease.bond).sum::<Amount>());
        assert!(prover.bonded <= self.ledger.amount(Pot::Stake(address)), "a bond is not covered");
        assert_eq!(prover.solvent, self.free_stake(address) >= self.rules.working_stake());
        for (system, career) in &prover.careers {
            let stuck = leases.iter().filter(|(_, lease)| lease.stuck_since().is_some());
            let stuck = stuck.filter(|(id, _)| self.rollups.system(id.job) == *system);
            assert_eq!(career.stuck_leases as usize, stuck.count());
        }
        let kept = leases.iter().filter(|it| !matches!(it.1.phase, Phase::GivenBack { .. }));
        let jobs: BTreeSet<_> = kept.clone().map(|(id, lease)| (id.job, lease.machine)).collect();
        assert_eq!(jobs.len(), kept.count(), "a machine of {address} holds one job twice");
    }
}
