//! A careful daemon risks a bond only on inputs that it has, or that are very small.
//!
//! Any coordinator can spoil a download: it can slow down, stop, or send false bytes. So the daemon
//! fetches first, checks the inputs by the offer's digest, and then claims with that digest, which
//! the market checks in turn. Meanwhile it renews the offer. It keeps the inputs for as long as its
//! claim may bind it, since a gateway that feigns an ending could otherwise force a second download.
//! A restart would too, so they are in the input cache before the claim is signed.
//!
//! The disk may be lost as well. So if the lease has no time for a second download, the claim asks for extra time.
//! If only its other downloads take that time away, the claim waits for one of their jobs to be proved.
//!
//! The claim of a leaf of a rollup's own program also waits for one execution. If that fails, the daemon
//! objects to the leaf, and has risked nothing.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Assignment, Claim, FailureCause, LeaseId, Span};
use coppice_proof::JobId;
use tokio::time::{Instant, sleep};

use super::{Done, Session};
use crate::executor::Arrival;
use crate::risk_policy::longest_time;
use crate::{DeclineReason, Job, Step};

/// A download that is quicker needs no renewal. The rest of an offer's 2 s are for that to apply.
const RENEW_AFTER: Duration = Duration::from_millis(300);

/// The inputs on which an offer was claimed, or is about to be.
pub(super) struct Kept {
    job: JobId,
    arrival: Arrival,
    /// When a lease on them would have run out, if it was granted at once.
    until: Instant,
}

impl Session<'_> {
    /// Makes the job for an assignment, and decides whether its claim waits for its inputs.
    pub(super) fn prepare(&mut self, assignment: Assignment) -> Job {
        let (lease, is_offer) = (assignment.lease, assignment.expires_at.is_none());
        let enclosed = self.work.take_inputs(lease.job);
        let until = Instant::now() + assignment.time_allowed.into();
        let mut job = Job::new(assignment, self.signer.client().clone(), enclosed);
        for kept in self.kept.iter_mut().filter(|kept| kept.job == lease.job) {
            job.inherit(&kept.arrival);
            kept.until = until;
        }
        if self.work.is_pushed(lease.job) {
            job.expect_push(self.inbox.expect(self.work.pushes()));
        }
        job.share_programs(Arc::clone(&self.programs));

        let fetching = || self.proving.values().map(|(_, it)| &**it).filter(|it| it.is_fetching());
        let careful = self.risk_policy.as_ref().filter(|_| is_offer && job.is_fetching());
        if careful
            .is_some_and(|it| job.lacks_program() || !it.is_sure_to_fetch(fetching().chain([&job])))
        {
            // It takes the link from no download that a bond depends on, and repeats none.
            let goes_first = |it: LeaseId| !self.unclaimed.contains(&it) || it.job == lease.job;
            let ahead = fetching().filter(|other| goes_first(other.assignment().lease));
            ahead.for_each(|other| job.give_way_to(other));
            self.unclaimed.insert(lease);
        } else if job.must_execute() || is_offer && job.download().is_some() {
            self.unclaimed.insert(lease);
        }
        if let Some(input_cache) =
            self.input_cache.as_ref().filter(|_| !is_offer || self.unclaimed.contains(&lease))
        {
            job.keep_inputs_on(Arc::clone(input_cache));
        }
        job
    }

    pub(super) fn claim_or_fetch_first(&mut self, lease: LeaseId) {
        if !self.unclaimed.contains(&lease) {
            return self.claim(lease, Span::ZERO);
        }
        let job = &self.proving[&lease].1;
        let claimable = job.until_claimable();
        let to_execute =
            if job.must_execute() { job.assignment().time_allowed } else { Span::ZERO };
        let (signer, terms) = (self.work.signer().clone(), self.promises.terms(lease));
        let extra_time =
            Some(Span::from(longest_time(terms.input_bytes.unwrap_or(0))) + to_execute);
        self.tasks.spawn(async move {
            // If the renewal fails, the offer lapses, and may still be claimed late.
            let renew = async {
                sleep(RENEW_AFTER).await;
                _ = signer.renew(Claim { extra_time, ..terms }).await;
                pending().await
            };
            tokio::select! {
                biased;
                () = claimable => {}
                () = renew => {}
            }
            (lease, Done::Fetch)
        });
    }

    /// Claims an offer that has waited for its inputs, now that they have come or its proof is made.
    pub(super) fn claim_if_waiting(&mut self, job: &Job) {
        let offer = job.assignment();
        if !self.unclaimed.contains(&offer.lease) {
            return;
        }
        let Some(risk_policy) = self.risk_policy.as_mut() else {
            self.unclaimed.remove(&offer.lease);
            return self.claim(offer.lease, Span::ZERO);
        };
        if let Err(reason) = risk_policy.check_link(job) {
            let cause = risk_policy.report(offer, reason);
            return self.leave_unclaimed(offer.lease, reason, cause);
        }
        self.kept.retain(|kept| kept.job != offer.lease.job || !job.has(&kept.arrival));
        self.kept.extend(job.arrival().map(|arrival| Kept {
            job: offer.lease.job,
            arrival,
            until: Instant::now() + offer.time_allowed.into(),
        }));
        // A proof that is made takes only a moment to deliver.
        let claimed = self.proving.iter().filter(|(lease, _)| !self.unclaimed.contains(lease));
        if !self.proving.contains_key(&offer.lease)
            || risk_policy.could_fetch_all_again(claimed.map(|(_, (_, job))| &**job).chain([job]))
        {
            let extra_time = risk_policy.state_extra_time(job);
            self.unclaimed.remove(&offer.lease);
            self.claim(offer.lease, extra_time);
        }
    }

    /// Call it when a job is no longer being proved, and so may have made room for others.
    pub(super) fn claim_all_that_wait(&mut self) {
        let waiting = self.unclaimed.iter().filter_map(|lease| self.proving.get(lease));
        let fetched = waiting.map(|(_, job)| Arc::clone(job)).filter(|job| job.is_claimable());
        Vec::from_iter(fetched).iter().for_each(|job| self.claim_if_waiting(job));
    }

    /// Lets go of an offer that waits for its inputs, if it does. The market is told of any `cause`.
    pub(super) fn leave_unclaimed(
        &mut self,
        lease: LeaseId,
        reason: DeclineReason,
        cause: Option<FailureCause>,
    ) {
        if self.unclaimed.remove(&lease) {
            let (objection, terms) =
                (self.promises.objection(lease), self.promises.withdraw(lease));
            self.report(lease, Step::Declined(reason));
            self.book.release(lease);
            // The report needs the room that the job has taken.
            self.act();
            match (cause, objection) {
                (Some(cause), Some(objection)) => self.object(terms, cause, objection),
                (Some(cause), None) => self.report_pass(terms, cause),
                (None, _) => {}
            }
            self.upkeep.review();
        }
    }

    /// Call it only between two looks. The latest inputs stay: if their claim came too late, their
    /// job may be offered again. A doubt alone keeps none for good, since with one coordinator in
    /// reach no look ever settles it.
    pub(super) fn forget_inputs(&mut self, binding: &[Assignment]) {
        let latest = self.kept.last().map(|kept| kept.job);
        let may_bind = self.promises.open().chain(binding.iter().map(|it| it.lease));
        let needed: BTreeSet<_> = may_bind.map(|lease| lease.job).chain(latest).collect();
        let doubted: BTreeSet<_> = self.promises.doubted().map(|lease| lease.job).collect();
        let is_doubted = |kept: &Kept| doubted.contains(&kept.job) && Instant::now() < kept.until;
        self.kept.retain(|kept| needed.contains(&kept.job) || is_doubted(kept));
        if let Some(input_cache) = &self.input_cache {
            let kept = self.kept.iter().map(|kept| kept.job);
            tokio::spawn(input_cache.keep_only(needed.into_iter().chain(kept).collect()));
        }
    }

    /// How much is kept, beyond the latest inputs for each slot.
    pub(super) fn spare_input_bytes(&self) -> u64 {
        self.kept.iter().rev().skip(self.slots as usize).map(|kept| kept.arrival.bytes()).sum()
    }
}
