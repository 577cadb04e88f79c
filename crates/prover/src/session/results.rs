//! What the session's tasks bring back: proofs, and the answers to requests.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::{Error, SpanProof};
use coppice_market::{Claim, FailureCause, LeaseId, LeaseOutcome, LeaseTime, RefusalCode};

use super::Session;
use crate::{DeclineReason, GaveUp, HeldSpan, Step};

/// What a task brings back.
pub(super) enum Done {
    /// A job whose claim waits has become claimable, or has been dropped.
    Fetch,
    Claim(Result<Option<LeaseTime>, Error>),
    /// With the time since the inputs came.
    Proof(Result<SpanProof, GaveUp>, Option<Duration>),
    Delivery(Result<LeaseOutcome, Error>, Duration),
    /// As `Proof`, for a span that began on its notice.
    HeadStart(Arc<HeldSpan>, Result<SpanProof, GaveUp>, Option<Duration>),
    /// A delivery that was its claim too, on these terms, has been answered.
    ClaimingDelivery(Claim, Result<LeaseOutcome, Error>, Duration),
    GiveBack(Result<(), Error>),
    /// The report of a pass has been sent. If it was lost, the next pass makes another.
    PassReported,
    Objection(Result<(), Error>),
    /// Set if a lease that an earlier run has failed is over.
    EarlierEnding {
        is_slashed: Option<bool>,
    },
}

impl Session<'_> {
    pub(super) fn finish(&mut self, lease: LeaseId, done: Done) {
        match done {
            Done::Fetch => match self.proving.get(&lease).map(|(_, span)| Arc::clone(span)) {
                Some(span) if span.is_claimable() => self.claim_if_waiting(&span),
                // Its offer may have lapsed, and no claim will lift the pause.
                _ if !self.book.is_claiming(lease) => self.upkeep.review(),
                _ => {}
            },
            Done::PassReported | Done::Objection(Ok(())) => {}
            Done::EarlierEnding { is_slashed } => {
                if let (Some(risk_policy), Some(is_slashed)) = (&mut self.risk_policy, is_slashed) {
                    risk_policy.failures.ended(lease, is_slashed);
                }
            }
            Done::Objection(Err(refusal)) => self.release(lease, Some(refusal)),
            Done::Claim(Ok(Some(expires_at))) => {
                self.report(lease, Step::Leased { expires_at });
                self.book.granted(lease, expires_at);
            }
            Done::Claim(answer) => {
                tracing::debug!(%lease, ?answer, "the claim was declined");
                self.report(lease, Step::ClaimRefused);
                self.release(lease, answer.err());
                self.upkeep.review();
            }
            Done::Proof(proof, took) => {
                self.proved(lease, proof, took);
                self.claim_all_that_wait();
            }
            Done::HeadStart(span, proof, took) => self.finish_head_start(&span, proof, took),
            Done::ClaimingDelivery(terms, answer, took) => {
                self.finish_claiming_delivery(terms, answer, took)
            }
            Done::Delivery(Ok(outcome), took) => {
                self.report(lease, Step::Delivered { outcome, took });
                self.book.ended(lease, outcome);
            }
            Done::Delivery(Err(refusal), _) => {
                tracing::debug!(%lease, %refusal, "the delivery was refused");
                self.report(lease, Step::DeliveryRefused);
                if refusal.is(RefusalCode::LeaseExpired) {
                    self.book.failed(lease, FailureCause::OutOfTime);
                } else {
                    self.release(lease, Some(refusal));
                }
            }
            Done::GiveBack(Ok(())) => {
                self.report(lease, Step::GivenBack);
                self.book.given_back(lease);
                self.promises.doubt(lease);
            }
            Done::GiveBack(Err(refusal)) => {
                tracing::debug!(%lease, %refusal, "the job was not taken back");
                self.report(lease, Step::GiveBackRefused);
                self.release(lease, Some(refusal));
            }
        }
    }

    fn proved(&mut self, lease: LeaseId, proof: Result<SpanProof, GaveUp>, took: Option<Duration>) {
        let span = self.proving.remove(&lease).map(|(_, span)| span);
        if let Some(risk_policy) = &mut self.risk_policy {
            span.iter().for_each(|span| risk_policy.fetched(span));
            match (&span, &proof) {
                (Some(span), Ok(_)) => risk_policy.has_proof(span),
                (Some(span), Err(reason)) => risk_policy.has_failed(span, reason.cause),
                (None, _) => {}
            }
            let ran_on = |reason: &GaveUp| reason.cause == Some(FailureCause::OutOfTime);
            risk_policy.proved(lease, took.filter(|_| proof.as_ref().err().is_none_or(ran_on)));
        }
        match (&span, &proof) {
            (Some(span), Ok(proof)) => self.keep_for_debts(span, proof),
            (Some(span), Err(reason)) if !self.unclaimed.contains(&lease) => {
                self.may_owe(span, reason.cause)
            }
            _ => {}
        }
        match proof {
            Ok(proof) => {
                if let Some(span) = &span {
                    self.overtake_claim(span, &proof);
                    self.claim_if_waiting(span);
                }
                self.book.proved(lease, proof)
            }
            Err(reason) => {
                tracing::info!(%lease, %reason, "gave up");
                self.promises.note_objection(lease, span.and_then(|span| span.objection(&reason)));
                self.leave_unclaimed(lease, DeclineReason::Failed, reason.cause);
                match reason.cause {
                    Some(cause) => self.book.failed(lease, cause),
                    None => self.book.gave_up(lease),
                }
            }
        }
    }

    /// Drops a lease on which a request was turned down.
    fn release(&mut self, lease: LeaseId, refusal: Option<Error>) {
        self.book.release(lease);
        self.promises.doubt(lease);
        if refusal.is_some_and(|refusal| refusal.is(RefusalCode::WrongTerms)) {
            tracing::warn!(%lease, "a coordinator misreported an offer");
            self.change_gateway();
        }
    }
}
