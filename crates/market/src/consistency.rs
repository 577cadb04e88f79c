//! The leases and the ledger are the truth. Everything else is an index, kept up step by step for
//! speed, and here worked out afresh to see that no step was missed.

use std::collections::BTreeMap;

use coppice_proof::{Address, JobId, SystemName};

use crate::batch::Batch;
use crate::lease::{Hold, State};
use crate::{LeaseId, Market, Pot};

impl Market {
    /// Panics unless every index agrees with the leases. It reads the whole state, so it is for
    /// fuzzers and tests.
    pub fn assert_consistent(&self) {
        let mut held: BTreeMap<Address, Vec<_>> = BTreeMap::new();
        let mut withdrawn: BTreeMap<Address, Vec<_>> = BTreeMap::new();
        for batch in self.rollups.batches() {
            batch.assert_consistent();
            let mut open_leases = 0;
            for job in batch.tree().positions().map(|position| batch.id().job(position)) {
                self.assert_not_forgotten(batch, job);
                let Some(contest) = batch.contest(job.position) else { continue };
                open_leases += contest.leases.len();
                for offer in
                    contest.leases.iter().filter(|it| matches!(it.state, State::Withdrawn { .. }))
                {
                    assert!(contest.alarm.is_some());
                    withdrawn.entry(offer.prover).or_default().push(offer.machine);
                }
                for lease in
                    contest.leases.iter().filter(|lease| lease.state.hold() != Hold::Nothing)
                {
                    assert!(contest.alarm.is_some(), "nothing will ever end a lease on {job}");
                    let id = LeaseId { job, attempt: lease.attempt };
                    held.entry(lease.prover).or_default().push((id, lease));
                }
            }
            assert!(
                batch.most_rewards_owed(&self.rules) <= self.ledger.amount(Pot::Escrow(batch.id()))
            );
            assert!(open_leases == 0 || !self.governance.is_suspended(batch.profile.system));
            assert!(!self.lacks_a_panel(batch), "the objections to {} are forgotten", batch.id());
            assert_eq!(batch.open_leases as usize, open_leases);
            assert!(batch.record.is_open() || open_leases > 0, "it should have closed");
        }
        for (id, _) in self.custodians.iter() {
            let batch = self.rollups.batch(*id);
            assert!(batch.record.is_open() && batch.jobs_left == 0, "{id} needs no custody");
        }
        let needed = self.rollups.batches().map(|it| it.space_needed(&self.rules));
        assert_eq!(self.space_reserved(), needed.sum());
        let slotted = held.values().flatten().filter(|it| it.1.takes_a_slot());
        self.backpressure.assert_flows(slotted.map(|it| &it.1.terms));
        assert_eq!(self.highest_price, self.find_highest_price());
        self.rollups.assert_consistent();
        self.ledger.assert_consistent();
        if let Some(bridge) = self.bridge() {
            bridge.assert_consistent(&self.ledger, &self.rollups);
        }
        self.scheduler.assert_consistent();
        self.provers.assert_consistent();

        for (address, prover) in self.provers.starting_at(Address::ZERO) {
            let leases = held.remove(&address).unwrap_or_default();
            let stake = self.ledger.amount(Pot::Stake(address));
            let withdrawn = withdrawn.remove(&address).unwrap_or_default();
            prover.assert_holds(&leases, &withdrawn, stake, &self.rules, &self.rollups);
        }
        assert!(held.is_empty(), "a lease has no prover");
    }

    /// Whether a suspension or the state of the checkers keeps the system's jobs from a prover that runs it.
    /// Fuzzers excuse such a wait.
    pub fn holds_back(&self, system: SystemName, prover: Address) -> bool {
        let horizon = self.lease_time() + self.rules.check_burst();
        self.governance.is_suspended(system)
            || !self.backpressure.has_time(horizon)
            || !self.backpressure.has_time_for(system, horizon)
            || self.provers.get(prover).career(system).stuck_leases > 0
    }

    /// The scheduler remembers every job that needs a proof, and no other job waits.
    fn assert_not_forgotten(&self, batch: &Batch, job: JobId) {
        if batch.is_ready(job.position) && batch.needs_proof(job.position) {
            assert!(self.scheduler.remembers(job), "{job} has been forgotten");
        } else {
            assert!(!self.scheduler.is_waiting(job), "{job} needs no prover");
        }
    }
}
