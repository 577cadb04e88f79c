//! Making an offer, and letting it lapse.
//!
//! The scheduler proposes offers, and this file is all that it can bring about. Whatever it proposes,
//! the job needs a proof, and the machine has a free slot and stake for the bond.

use coppice_proof::{Address, JobId, Position};
use coppice_scheduler::{Ending, LeaseEvent, Offer};

use crate::batch::Batch;
use crate::lease::{Lease, Phase};
use crate::provers::Provers;
use crate::{Event, LeaseId, LeaseOutcome, Market, Policy};

/// How many of a job's lapsed offers are kept for a late claim.
const MAX_LAPSED: usize = 4;

impl Batch {
    /// Whether the job needs this machine, and the machine could take it.
    pub(crate) fn may_offer(
        &self,
        job: Position,
        prover: Address,
        machine: u16,
        provers: &Provers,
        policy: Policy,
    ) -> bool {
        let (holder, most) = (provers.get(prover), policy.most_live_leases());
        self.is_ready(job)
            && self.needs_proof(job)
            && holder.indexes().contains(&machine)
            && holder.is_idle(machine, self.profile.system)
            && self
                .contest(job)
                .is_none_or(|it| it.active().count() < most && !it.involves(prover, machine))
    }
}

impl Market {
    /// Makes the offers that the scheduler proposes, while the coordinators could check their proofs.
    pub(crate) fn make_offers(&mut self) {
        while let Some(offer) = self.scheduler.next_offer(|it| self.backpressure.offerable(it)) {
            let prover = self.provers.address(offer.machine.prover);
            let prover = prover.filter(|&it| self.may_offer(offer.job, it, offer.machine.index));
            debug_assert!(prover.is_some(), "the scheduler proposed {offer:?}");
            let Some(prover) = prover else { return };
            self.offer(&offer, prover);
        }
    }

    /// Offers each panel's job to its waiting members that have a free slot, ahead of the queue.
    pub(crate) fn ask_panels(&mut self) {
        while let Some((job, prover, machine)) =
            self.panels.next_offer(&self.rollups, &self.provers, self.rules.policy)
        {
            let offer = self.scheduler.terms(job, self.provers.get(prover).id(machine));
            self.offer(&offer, prover);
        }
    }

    pub(crate) fn may_offer(&self, job: JobId, prover: Address, machine: u16) -> bool {
        self.rollups.find_batch(job.batch).is_some_and(|batch| {
            batch.may_offer(job.position, prover, machine, &self.provers, self.rules.policy)
        })
    }

    /// Makes an offer that [`Market::may_offer`] allows.
    fn offer(&mut self, offer: &Offer, prover: Address) {
        let (now, job, machine) = (self.clock.lease_time(), offer.job, offer.machine.index);
        let delay = self.backpressure.claim_delay().max(self.backpressure.queue_delay());
        let (batch, name) =
            (self.rollups.batch(job.batch), self.provers.get(prover).machine(machine).name);
        let lease = Lease::offered(offer, (prover, name), batch, &self.rules, now, delay);
        let (id, bond) = (LeaseId { job, attempt: lease.attempt }, lease.bond);
        self.backpressure.note_offer(batch.profile.system);
        self.events.push(Event::Offered(Box::new(lease.assignment(id, batch))));
        self.rollups.add_lease(job, lease);
        self.scheduler.lease_started(offer, id.attempt, now);
        self.update_prover(prover, |it, _| it.start_lease(id, machine, bond));
        self.job_changed(job);
    }

    /// Frees the job and pauses the machine, which has probably gone away.
    pub(crate) fn lapse(&mut self, id: LeaseId) {
        let &mut Lease { prover, machine, machine_name, .. } = self.rollups.lease_mut(id);
        self.update_prover(prover, |it, _| it.set_pause(machine, Some(id)));
        self.enter_phase(id, Phase::Lapsed);
        self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Declined));
        self.events.push(Event::Lapsed { lease: id, prover, machine: machine_name });

        let leases = &self.rollups.contest_mut(id.job).leases;
        let mut lapsed = leases.iter().rev().filter(|lease| lease.phase == Phase::Lapsed);
        if let Some(attempt) = lapsed.nth(MAX_LAPSED).map(|oldest| oldest.attempt) {
            self.end_lease(LeaseId { attempt, ..id }, LeaseOutcome::Lapsed, None);
        }
    }
}
