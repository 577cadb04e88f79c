//! Jobs that start on a notice, and deliveries that are their claims. `docs/real-time.md` has the protocol.
//!
//! ```text
//! notice ─ check its inputs, prove it ─┬─ proved first ── deliver, which claims too ─ won
//!                                      └─ offered first ─ claim, and prove on as for any offer
//! ```
//!
//! A notice is one gateway's word, so nothing is promised on it. The delivery names the task that was
//! proved, and the market refuses it for any other. If it is refused, the daemon claims and delivers as usual.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Error, SpanProof};
use coppice_market::{Assignment, Claim, LeaseId, LeaseOutcome, Span};
use coppice_proof::Capabilities;
use coppice_protocol::PushedInputs;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::{Done, Session, endings};
use crate::executor::run;
use crate::job::{Job, Terms};
use crate::pushed::LIFETIME;
use crate::retry::until_answered;
use crate::span::shape;
use crate::{GaveUp, HeldSpan, Step};

/// A span that has begun on its notice, and has had no offer yet.
pub(super) struct HeadStart {
    span: Arc<HeldSpan>,
    task: AbortHandle,
    proof: Option<SpanProof>,
    /// Whether its claim is to wait for its inputs, or for its leaves' executions.
    claim_waits: bool,
    /// When to stop waiting for the offer.
    until: Instant,
}

/// A delivery that is its claim too, and has had no answer yet.
pub(super) struct ClaimingDelivery {
    terms: Claim,
    /// What to send if it is refused.
    fallback: Option<Fallback>,
}

pub(super) enum Fallback {
    Claim { extra_time: Span },
    Deliver(SpanProof),
}

impl Session<'_> {
    pub(super) fn take_push(&mut self, PushedInputs { inputs, notice, .. }: PushedInputs) {
        let digest = Some(self.inbox.put(inputs));
        let is_for_them = |notice: &Assignment| match &notice.span {
            Some(span) => span.row().any(|it| it.input_digest == digest),
            None => notice.input_digest == digest,
        };
        if let Some(notice) = notice.filter(|it| is_for_them(it) && shape::check(it).is_ok()) {
            self.start_ahead(*notice);
        }
    }

    fn start_ahead(&mut self, notice: Assignment) {
        let lease = notice.lease;
        if self.head_starts.get(&lease).is_some_and(|it| it.span.terms.is_for(&notice)) {
            return;
        }
        // The log has accepted a rival's child.
        self.drop_head_start(lease);
        let is_wanted = notice.expires_at.is_none()
            && notice.prover() == self.signer.machine().address
            && self.executor.capabilities().contains(Capabilities::NOTICES)
            && self.executor.systems().contains(&notice.task.profile.system)
            && self.risk_policy.as_ref().is_none_or(|it| it.would_take(&notice, Instant::now()));
        let taken: usize = self.running_ahead().map(|(_, slots)| slots).sum();
        let is_free = !self.book.is_draining() && self.room() >= taken + self.slots_for(&notice);
        if !is_wanted || !is_free || !self.relisted.is_empty() || self.book.knows(lease) {
            return;
        }
        let terms = Terms::on_notice(notice, self.signer.client().clone());
        let Some((span, claim_waits)) = self.prepare_ahead(terms) else { return };
        let span = Arc::new(span);
        let (executor, running) = (Arc::clone(&self.executor), Arc::clone(&span));
        let task = self.tasks.spawn(async move {
            let mut proof = run(&*executor, &running).await;
            // The notice may have been false. If it was not, the failure must count as any other does.
            if proof.is_err() && running.terms.is_notice() {
                running.terms.until_offered().await;
                proof = run(&*executor, &running).await;
            }
            let took = running.proving_time();
            (lease, Done::HeadStart(running, proof, took))
        });
        let until = Instant::now() + LIFETIME;
        self.head_starts.insert(lease, HeadStart { span, task, proof: None, claim_waits, until });
    }

    /// The jobs of a notice, and whether their claim is to wait. Leaves are prepared as for their offer, so that
    /// a head start risks no bond which the offer would not. A notice alone is no reason to fetch a program.
    fn prepare_ahead(&mut self, terms: Terms) -> Option<(HeldSpan, bool)> {
        if terms.assignment().job_span().row_level() == 0 {
            let (span, claim_waits) = self.prepare(terms);
            let has_programs = !span.row().any(Job::lacks_program);
            return has_programs.then_some((span, claim_waits));
        }
        let mut span =
            HeldSpan::new(terms, self.capacity(), |_, it| self.inbox.get(it.input_digest));
        span.row_mut().for_each(|job| job.expect_push(self.inbox.expect(self.work.pushes())));
        Some((span, false))
    }

    pub(super) fn spans_ahead(&self) -> impl Iterator<Item = &HeldSpan> {
        self.head_starts.values().map(|it| &*it.span)
    }

    /// Each with its slots.
    fn running_ahead(&self) -> impl Iterator<Item = (LeaseId, usize)> {
        let running = self.head_starts.iter().filter(|(_, it)| it.proof.is_none());
        running.map(|(&lease, it)| (lease, it.span.slots()))
    }

    fn drop_head_start(&mut self, lease: LeaseId) {
        self.head_starts.remove(&lease).inspect(|it| it.task.abort());
    }

    /// Stops as many head starts as the offers and leases need slots.
    pub(super) fn yield_slots(&mut self) {
        let mut room = self.room();
        for (lease, slots) in Vec::from_iter(self.running_ahead()) {
            match room.checked_sub(slots) {
                Some(left) => room = left,
                None => self.drop_head_start(lease),
            }
        }
    }

    pub(super) fn first_head_start_ends(&self) -> Option<Instant> {
        self.head_starts.values().map(|it| it.until).min()
    }

    /// Drops the head starts whose offers must have gone elsewhere.
    pub(super) fn drop_stale_head_starts(&mut self) {
        let stale = self.head_starts.extract_if(.., |_, it| it.until <= Instant::now());
        stale.for_each(|(_, it)| it.task.abort());
    }

    /// Makes the head start of an `offer` its proving. Says no if there is none for exactly its task.
    pub(super) fn adopt(&mut self, offer: &Assignment) -> bool {
        let lease = offer.lease;
        let is_stale = |it: &ClaimingDelivery| it.terms != Claim::by_delivery_of(offer);
        if self.claiming.get(&lease).is_some_and(is_stale) {
            self.claiming.remove(&lease);
        }
        let Some(HeadStart { span, mut task, proof, claim_waits, .. }) =
            self.head_starts.remove(&lease)
        else {
            return false;
        };
        if !span.terms.is_for(offer) {
            task.abort();
            return false;
        }
        span.terms.take_offer(offer.clone());
        // Other leases may have taken the line since the notice.
        let lacks_leaves = offer.job_span().row_level() == 0 && self.may_lack_inputs(&span);
        self.unclaimed.extend((claim_waits || lacks_leaves).then_some(lease));
        if let Some(proof) = proof {
            let done = Done::HeadStart(Arc::clone(&span), Ok(proof), None);
            task = self.tasks.spawn(async move { (lease, done) });
        }
        self.proving.insert(lease, (task, span));
        true
    }

    /// The `job` may have been dropped since, and another begun under the same lease.
    pub(super) fn finish_head_start(
        &mut self,
        span: &Arc<HeldSpan>,
        proof: Result<SpanProof, GaveUp>,
        took: Option<Duration>,
    ) {
        let lease = span.assignment().lease;
        if self.proving.get(&lease).is_some_and(|(_, it)| Arc::ptr_eq(it, span)) {
            return self.finish(lease, Done::Proof(proof, took));
        }
        let own = self.head_starts.get_mut(&lease).filter(|it| Arc::ptr_eq(&it.span, span));
        if let (Some(head_start), Ok(proof)) = (own, proof) {
            head_start.proof = Some(proof.clone());
            self.report(lease, Step::DeliveringAhead);
            self.deliver_as_claim(span, proof);
        }
    }

    /// In a tight batch a proof does not wait for the answer to its claim.
    pub(super) fn overtake_claim(&mut self, span: &HeldSpan, proof: &SpanProof) {
        let lease = span.assignment().lease;
        if span.is_urgent && self.book.is_claiming(lease) && !self.claiming.contains_key(&lease) {
            self.report(lease, Step::Delivering);
            self.deliver_as_claim(span, proof.clone());
        }
    }

    fn deliver_as_claim(&mut self, span: &HeldSpan, proof: SpanProof) {
        let (signer, terms) =
            (self.work.signer().clone(), Claim::by_delivery_of(span.assignment()));
        let lease = terms.lease;
        self.claiming.insert(lease, ClaimingDelivery { terms, fallback: None });
        let sent = Instant::now();
        self.tasks.spawn(async move {
            let answer = until_answered(|| endings::deliver(&signer, terms, proof.clone())).await;
            (lease, Done::ClaimingDelivery(terms, answer, sent.elapsed()))
        });
    }

    /// Keeps a request back if a delivery that is on its way would make it needless. Says if it did.
    pub(super) fn keep_back(&mut self, lease: LeaseId, request: Fallback) -> bool {
        self.claiming.get_mut(&lease).map(|it| it.fallback = Some(request)).is_some()
    }

    pub(super) fn finish_claiming_delivery(
        &mut self,
        terms: Claim,
        answer: Result<LeaseOutcome, Error>,
        took: Duration,
    ) {
        let lease = terms.lease;
        let own = self.claiming.extract_if(lease..=lease, |_, it| it.terms == terms).next();
        let fallback = own.and_then(|(_, it)| it.fallback).filter(|_| self.book.holds(lease));
        match (answer, fallback) {
            (Ok(outcome), _) => {
                self.drop_head_start(lease);
                self.finish(lease, Done::Delivery(Ok(outcome), took));
            }
            (Err(_), Some(Fallback::Claim { extra_time })) => self.claim(lease, extra_time),
            (Err(_), Some(Fallback::Deliver(proof))) => self.deliver(lease, proof),
            (Err(refusal), None) => tracing::debug!(%lease, %refusal, "a delivery was no claim"),
        }
    }
}
