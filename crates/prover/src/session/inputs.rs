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
use crate::job::{Arrival, Job, Terms};
use crate::risk_policy::longest_time;
use crate::{DeclineReason, HeldSpan, Step};

/// A download that is quicker needs no renewal. The rest of an offer's 2 s are for that to apply.
const RENEW_AFTER: Duration = Duration::from_millis(300);

/// The inputs on which an offer was claimed, or is about to be.
pub(super) struct Kept {
    /// The job that names the lease.
    top: JobId,
    job: JobId,
    arrival: Arrival,
    /// When a lease on them would have run out, if it was granted at once.
    until: Instant,
}

impl Session<'_> {
    /// Makes the jobs of an assignment, and says whether its claim waits for their inputs.
    pub(super) fn prepare(&mut self, terms: Terms) -> (HeldSpan, bool) {
        let &Assignment { expires_at, time_allowed, .. } = terms.assignment();
        let (is_offer, until) = (expires_at.is_none(), Instant::now() + time_allowed.into());
        let mut span = HeldSpan::new(terms, self.capacity(), |job, _| self.work.take_inputs(job));
        let is_notice = span.terms.is_notice();
        let is_pushed = |job| is_notice || self.work.is_pushed(job);
        let is_urgent = span.row().map(Job::id).any(is_pushed);
        span.is_urgent = is_urgent;
        for job in span.row_mut() {
            let id = job.id();
            for kept in self.kept.iter_mut().filter(|kept| kept.job == id) {
                job.inherit(&kept.arrival);
                kept.until = until;
            }
            if is_pushed(id) {
                job.expect_push(self.inbox.expect(self.work.pushes()));
            }
            job.share_programs(&self.programs);
        }

        let claim_waits = if is_offer && self.may_lack_inputs(&span) {
            // It takes the link from no download that a bond depends on, and repeats none.
            for other in self.fetching().flat_map(HeldSpan::row).filter(|it| it.is_fetching()) {
                let is_bonded = !self.unclaimed.contains(&other.assignment().lease);
                let behind = span.row().filter(|job| is_bonded || job.id() == other.id());
                behind.for_each(|job| job.give_way_to(other));
            }
            true
        } else {
            span.must_execute() || is_offer && span.download().is_some()
        };
        if let Some(input_cache) = self.input_cache.as_ref().filter(|_| !is_offer || claim_waits) {
            span.row_mut().for_each(|job| job.keep_inputs_on(Arc::clone(input_cache)));
        }
        (span, claim_waits)
    }

    fn fetching(&self) -> impl Iterator<Item = &HeldSpan> {
        self.proving.values().map(|(_, span)| &**span).filter(|span| span.is_fetching())
    }

    /// Whether this daemon is careful, and cannot be sure that the rest of a `span`'s inputs would come in time.
    pub(super) fn may_lack_inputs(&self, span: &HeldSpan) -> bool {
        self.risk_policy.as_ref().filter(|_| span.is_fetching()).is_some_and(|it| {
            span.row().any(Job::lacks_program)
                || !it.is_sure_to_fetch(self.fetching().chain([span]))
        })
    }

    pub(super) fn claim_or_fetch_first(&mut self, lease: LeaseId) {
        if !self.unclaimed.contains(&lease) {
            return self.claim(lease, Span::ZERO);
        }
        let span = &self.proving[&lease].1;
        let claimable = span.until_claimable();
        let to_execute =
            if span.must_execute() { span.assignment().time_allowed } else { Span::ZERO };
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
    pub(super) fn claim_if_waiting(&mut self, span: &HeldSpan) {
        let offer = span.assignment();
        if !self.unclaimed.contains(&offer.lease) {
            return;
        }
        let Some(risk_policy) = self.risk_policy.as_mut() else {
            self.unclaimed.remove(&offer.lease);
            return self.claim(offer.lease, Span::ZERO);
        };
        if let Err(reason) = risk_policy.check_link(span) {
            let cause = risk_policy.report(offer, reason);
            return self.leave_unclaimed(offer.lease, reason, cause);
        }
        let (top, until) = (offer.lease.job, Instant::now() + offer.time_allowed.into());
        for job in span.row() {
            let is_same = |it: &Kept| (it.top, it.job) == (top, job.id()) && job.has(&it.arrival);
            self.kept.retain(|kept| !is_same(kept));
            self.kept.extend(job.arrival().map(|arrival| Kept {
                top,
                job: job.id(),
                arrival,
                until,
            }));
        }
        // A proof that is made takes only a moment to deliver.
        let claimed = self.proving.iter().filter(|(lease, _)| !self.unclaimed.contains(lease));
        if !self.proving.contains_key(&offer.lease)
            || risk_policy
                .could_fetch_all_again(claimed.map(|(_, (_, span))| &**span).chain([span]))
        {
            let extra_time = risk_policy.state_extra_time(span);
            self.unclaimed.remove(&offer.lease);
            self.claim(offer.lease, extra_time);
        }
    }

    /// Call it when a job is no longer being proved, and so may have made room for others.
    pub(super) fn claim_all_that_wait(&mut self) {
        let waiting = self.unclaimed.iter().filter_map(|lease| self.proving.get(lease));
        let fetched = waiting.map(|(_, span)| Arc::clone(span)).filter(|span| span.is_claimable());
        Vec::from_iter(fetched).iter().for_each(|span| self.claim_if_waiting(span));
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
        let latest = self.kept.last().map(|kept| kept.top);
        let may_bind = self.promises.open().chain(binding.iter().map(|it| it.lease));
        let needed: BTreeSet<_> = may_bind.map(|lease| lease.job).chain(latest).collect();
        let doubted: BTreeSet<_> = self.promises.doubted().map(|lease| lease.job).collect();
        let is_doubted = |kept: &Kept| doubted.contains(&kept.top) && Instant::now() < kept.until;
        self.kept.retain(|kept| needed.contains(&kept.top) || is_doubted(kept));
        if let Some(input_cache) = &self.input_cache {
            let kept = self.kept.iter().map(|kept| kept.job);
            let ahead = || self.spans_ahead().map(HeldSpan::assignment);
            let needed = needed.into_iter().chain(ahead().map(|it| it.lease.job));
            let proving = self.proving.values().map(|(_, span)| span.assignment());
            let in_hand = proving.chain(ahead()).chain(binding);
            let rows = in_hand.flat_map(|it| &it.span).flat_map(|span| span.row());
            let jobs = rows.map(|it| it.task.statement.job).chain(needed).chain(kept);
            tokio::spawn(input_cache.keep_only(jobs.collect()));
        }
    }

    /// How much is kept, beyond the latest inputs for each slot. A span's row has two for each.
    pub(super) fn spare_input_bytes(&self) -> u64 {
        let in_spans = self.kept.iter().filter(|it| it.top != it.job).count();
        let latest = self.slots as usize + in_spans.min(self.slots as usize);
        self.kept.iter().rev().skip(latest).map(|kept| kept.arrival.bytes()).sum()
    }
}
