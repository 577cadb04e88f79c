//! What the passing of time does to leases. Each job has one alarm, set for its next such moment.

use coppice_proof::JobId;
use coppice_scheduler::LeaseEvent;

use super::Phase;
use crate::{LeaseId, LeaseTime, Market};

impl Market {
    pub(crate) fn ring_alarms(&mut self) {
        let now = self.clock.lease_time();
        while let Some(&(_, job)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            let leases = &self.rollups.contest_mut(job).leases;
            for attempt in leases.iter().map(|lease| lease.attempt).collect::<Vec<_>>() {
                self.age(LeaseId { job, attempt }, now);
            }
            self.job_changed(job);
        }
    }

    /// To be called after any change to a job's leases. It may close the job's batch.
    pub(crate) fn job_changed(&mut self, job: JobId) {
        self.set_alarm(job);
        self.panels.job_changed(job);
        self.close_if_settled(job.batch);
    }

    /// Sets the job's alarm for its leases' next moment.
    pub(crate) fn set_alarm(&mut self, job: JobId) {
        let contest = self.rollups.contest_mut(job);
        let next = contest.leases.iter().filter_map(|it| it.phase_ends_at(&self.rules)).min();
        let before = std::mem::replace(&mut contest.alarm, next);
        if before != next {
            if let Some(at) = before {
                self.alarms.remove(&(at, job));
            }
            self.alarms.extend(next.map(|at| (at, job)));
        }
    }

    fn age(&mut self, id: LeaseId, now: LeaseTime) {
        // One lapse can push an older lapsed offer out of the list.
        let Ok((_, lease)) = self.find_lease(id) else { return };
        let phase = lease.phase;
        let phase_ends = lease.phase_ends_at(&self.rules).is_some_and(|at| at <= now);
        let is_spared = phase.term().is_some_and(|term| self.is_beyond_judgement(lease, term));
        match phase {
            Phase::Offered if phase_ends => self.lapse(id),
            Phase::Held(term) if phase_ends => {
                self.enter_phase(id, Phase::Expired(term));
                self.scheduler.lease_changed(id, LeaseEvent::Expired);
            }
            Phase::Expired(term) if phase_ends && is_spared => self.hold_or_excuse(id, term),
            Phase::Expired(term) if phase_ends && self.may_yet_be_saved(term) => {
                self.lease_mut(id).reprieved_until = now + self.rules.lease_clock_step;
            }
            Phase::Expired(term) if phase_ends => self.settle_expiry(id, term),
            Phase::GivenBack { term, void_at: None } if phase_ends => self.settle_expiry(id, term),
            Phase::GivenBack { .. } if phase_ends => self.void_waiting_slash(id),
            _ => {}
        }
    }
}
