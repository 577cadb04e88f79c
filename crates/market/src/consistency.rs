//! The leases and the ledger are the truth. Everything else is an index, kept up step by step for
//! speed, and here worked out afresh to see that no step was missed.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, JobId};

use crate::batch::Batch;
use crate::lease::{Lease, Phase};
use crate::prover::Prover;
use crate::{Amount, LeaseId, Market, Pot};

impl Market {
    /// Panics unless every index agrees with the leases. It reads the whole state, so it is for
    /// fuzzers and tests.
    pub fn assert_consistent(&self) {
        let batches = || self.rollups.batches();
        let mut held: BTreeMap<Address, Vec<_>> = BTreeMap::new();
        let (mut alarms, mut waiting) = (BTreeSet::new(), 0);
        let mut timely_leaves = Vec::new();
        for batch in batches() {
            let mut open_leases = 0;
            for job in batch.depth().positions().map(|position| batch.id().job(position)) {
                self.assert_not_forgotten(batch, job);
                waiting += u64::from(self.queue.contains(job));
                let Some(contest) = batch.contest(job.position) else { continue };
                alarms.extend(contest.alarm.map(|at| (at, job)));
                open_leases += contest.leases.len();
                for lease in contest.leases.iter().filter(|lease| lease.phase != Phase::Lapsed) {
                    assert!(contest.alarm.is_some(), "nothing will ever end a lease on {job}");
                    let id = LeaseId { job, attempt: lease.attempt };
                    held.entry(lease.prover).or_default().push((id, lease));
                    if job.position.is_leaf() && lease.is_timely() {
                        timely_leaves.push((batch.profile.system, batch.leaf_length()));
                    }
                }
            }
            assert!(batch.most_rewards_owed() <= self.ledger.amount(Pot::Escrow(batch.id())));
            assert_eq!(batch.open_leases as usize, open_leases);
            assert!(batch.record.is_open() || open_leases > 0, "it should have closed");
        }
        assert_eq!(self.alarms, alarms);
        self.ledger.assert_consistent();
        self.queue.assert_consistent(waiting, timely_leaves);

        let pending = batches().map(|it| it.record).filter(|it| it.is_open() && !it.late);
        let deadlines = pending.map(|record| (record.admission.deadline, record.admission.batch));
        assert_eq!(self.deadlines, deadlines.collect());

        self.fleet.assert_consistent(|address, prover| {
            self.assert_holds(address, prover, &held.remove(&address).unwrap_or_default());
        });
        assert!(held.is_empty(), "a lease has no prover");
    }

    /// A job that needs a proof is waiting for a prover or for an alarm, and no other job waits.
    fn assert_not_forgotten(&self, batch: &Batch, job: JobId) {
        let has_alarm = batch.contest(job.position).is_some_and(|contest| contest.alarm.is_some());
        if batch.is_ready(job.position) && batch.needs_proof(job.position) {
            assert!(self.queue.contains(job) || has_alarm, "{job} has been forgotten");
        } else {
            assert!(!self.queue.contains(job), "{job} needs no prover");
        }
    }

    fn assert_holds(&self, address: Address, prover: &Prover, leases: &[(LeaseId, &Lease)]) {
        let busy = leases.iter().filter(|(_, lease)| lease.phase.takes_a_slot());
        assert_eq!(prover.busy_slots as usize, busy.clone().count());
        assert_eq!(prover.overdue_slots as usize, busy.filter(|(_, lease)| lease.overdue).count());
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
        let jobs: BTreeSet<_> = kept.clone().map(|(id, _)| id.job).collect();
        assert_eq!(jobs.len(), kept.count(), "{address} holds one job twice");
    }
}
