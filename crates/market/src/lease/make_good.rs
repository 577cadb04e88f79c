//! *Making good*: a valid proof saves a lease's bond for some time after the expiry, or after a late give-back.
//!
//! The market cannot tell a staller from a prover that was paused, cut off or let down by its device. So it asks
//! only whether the work gets done. A proof binds its prover, so the winner's is of no help.
//! A span's proof binds only the prover of its top: see `journal/bugs/span-made-good-by-one-merge.md`.
//!
//! Nothing waits for such a proof: the job is offered again, and the miss is on the record. It is paid only if
//! it is the job's first. The time ends when the batch goes late with the job unproved, or a prover could
//! hold a finished proof back, at no cost, until the deadline had passed. But an outage takes no time from a lease,
//! so each lease has the deadline on the lease clock.

use coppice_proof::BatchId;

use super::{Claimed, Lease, State};
use crate::batch::Batch;
use crate::{LeaseId, LeaseTime, Market, OwedLease, Term};

impl Claimed {
    /// From the claim until no proof saves the bond.
    pub(crate) fn term_to_make_good(&self) -> Term {
        Term { expires_at: self.make_good_until, ..self.term }
    }
}

impl Lease {
    /// Until when a valid proof saves its bond, if one is wanted.
    pub(crate) fn make_good_until(&self) -> Option<LeaseTime> {
        let is_wanted = !matches!(self.state, State::Uncleared { .. });
        self.state.claimed().filter(|_| is_wanted).map(|it| it.make_good_until)
    }

    /// Whether it has expired or was given back late, and its miss is on its machine's record.
    pub(crate) fn is_recorded(&self) -> bool {
        self.state.judging().is_some_and(|it| it.is_recorded)
    }

    /// What its prover is told, while it has no slot and can still be made good.
    pub(crate) fn owed(&self, id: LeaseId, batch: &Batch, now: LeaseTime) -> Option<OwedLease> {
        let make_good_until = self.state.judging().and(self.make_good_until())?;
        (now < make_good_until)
            .then(|| OwedLease { assignment: self.assignment(id, batch), make_good_until })
    }

    fn end_time_to_make_good(&mut self, earliest: LeaseTime) {
        if let State::Held { claimed, .. }
        | State::Expired { claimed, .. }
        | State::GivenBack { claimed, .. } = &mut self.state
        {
            let end = earliest.max(claimed.batch_due_at);
            claimed.make_good_until = end.clamp(claimed.term.expires_at, claimed.make_good_until);
        }
    }
}

impl Batch {
    /// Whether the scheduler has heard the last of each of its leases.
    pub(crate) fn has_only_recorded_leases(&self) -> bool {
        let contests = self.tree().positions().filter_map(|job| self.contest(job));
        self.open_leases == 0 || contests.flat_map(|it| &it.leases).all(Lease::is_recorded)
    }
}

impl Market {
    /// Until when a valid proof saves a lease's bond, if one is wanted. That time may have passed.
    pub fn make_good_until(&self, id: LeaseId) -> Option<LeaseTime> {
        self.rollups.find_lease(id).ok()?.1.make_good_until()
    }

    /// From when a valid proof is refused: at the end of the time to make good, or later under congestion.
    pub(crate) fn cut_off(&self, claimed: &Claimed) -> LeaseTime {
        let now = self.clock.lease_time();
        self.backpressure.cut_off(claimed.term, now).max(claimed.make_good_until)
    }

    /// No lease on an unproved job of this batch, which has just gone late, can be made good from now on,
    /// save for the time that outages have taken from it, and that its prover needs to return from one.
    pub(crate) fn end_time_to_make_good(&mut self, id: BatchId) {
        let earliest = self.clock.lease_time().max(self.clock.returned_by());
        let batch = self.rollups.batch(id);
        let jobs =
            batch.tree().positions().filter(|&it| batch.has_leases(it) && batch.needs_proof(it));
        for job in Vec::from_iter(jobs.map(|position| id.job(position))) {
            let leases = &mut self.rollups.contest_mut(job).leases;
            leases.iter_mut().for_each(|lease| lease.end_time_to_make_good(earliest));
            self.rollups.set_alarm(job, &self.rules);
        }
    }
}
