//! Sending a lease's claim, its proof or its give-back.

use coppice_client::SpanProof;
use coppice_market::{Claim, FailureCause, LeaseId, Span};
use tokio::time::Instant;

use super::notices::Fallback;
use super::{Done, Session, endings};
use crate::Step;
use crate::retry::until_answered;

impl Session<'_> {
    pub(super) fn claim(&mut self, lease: LeaseId, extra_time: Span) {
        if self.keep_back(lease, Fallback::Claim { extra_time }) {
            return;
        }
        self.report(lease, Step::Claiming);
        let (signer, terms) = (self.work.signer().clone(), self.promises.terms(lease));
        let claim = Claim { extra_time: Some(extra_time), ..terms };
        self.tasks.spawn(async move {
            (lease, Done::Claim(until_answered(|| signer.claim(claim)).await))
        });
    }

    pub(super) fn deliver(&mut self, lease: LeaseId, proof: SpanProof) {
        if self.keep_back(lease, Fallback::Deliver(proof.clone())) {
            return;
        }
        self.report(lease, Step::Delivering);
        let (signer, sent) = (self.work.signer().clone(), Instant::now());
        let terms = self.promises.terms(lease);
        self.tasks.spawn(async move {
            let answer = until_answered(|| endings::deliver(&signer, terms, proof.clone())).await;
            (lease, Done::Delivery(answer, sent.elapsed()))
        });
    }

    pub(super) fn give_back(&mut self, lease: LeaseId, cause: FailureCause) {
        self.report(lease, Step::GivingBack(cause));
        let (signer, terms) = (self.work.signer().clone(), self.promises.terms(lease));
        let objection = self.promises.objection(lease);
        self.tasks.spawn(async move {
            (lease, Done::GiveBack(endings::give_back(&signer, terms, cause, objection).await))
        });
    }
}
