//! Carrying out what the book asks for.

use std::sync::Arc;

use coppice_market::{Assignment, LeaseId, LeaseOutcome};

use super::{Done, Session};
use crate::Step;
use crate::book::Action;
use crate::executor::run;
use crate::job::Terms;

impl Session<'_> {
    pub(super) fn act(&mut self) {
        while let Some(action) = self.book.next_action() {
            self.carry_out(action);
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Prove(assignment) => self.prove(*assignment),
            Action::Claim(lease) => self.claim_or_fetch_first(lease),
            Action::Deliver(lease, proof) => self.deliver(lease, proof),
            Action::GiveBack(lease, cause) => self.give_back(lease, cause),
            Action::StopProving(lease) => {
                self.unclaimed.remove(&lease);
                self.proving.remove(&lease).iter().for_each(|(task, _)| task.abort())
            }
            Action::Conclude(lease, outcome) => self.conclude(lease, outcome),
        }
    }

    fn prove(&mut self, assignment: Assignment) {
        let lease = assignment.lease;
        let (retry, overruns, proof) = self.terms_of_debt(lease);
        let step = match (retry, assignment.expires_at) {
            (Some(_), _) => Step::Retried,
            (None, Some(_)) => Step::Resumed,
            (None, None) => Step::Offered,
        };
        self.report(lease, step(&assignment));
        self.promises.make(&assignment);
        if self.adopt(&assignment) {
            return;
        }
        let mut terms = Terms::new(assignment, self.signer.client().clone());
        (terms.retry, terms.overruns) = (retry, overruns);
        let (mut span, claim_waits) = self.prepare(terms);
        self.unclaimed.extend(claim_waits.then_some(lease));
        self.resume_debt(&mut span);
        let span = Arc::new(span);
        let (executor, kept) = (Arc::clone(&self.executor), Arc::clone(&span));
        let task = self.tasks.spawn(async move {
            if let Some(proof) = proof {
                return (lease, Done::Proof(Ok(proof), None));
            }
            let proof = run(&*executor, &span).await;
            (lease, Done::Proof(proof, span.proving_time()))
        });
        self.proving.insert(lease, (task, kept));
        self.yield_slots();
    }

    fn conclude(&mut self, lease: LeaseId, outcome: Option<LeaseOutcome>) {
        self.promises.doubt(lease);
        self.forget_debt(lease);
        self.report(lease, outcome.map_or(Step::Gone, Step::Ended));
        match outcome {
            Some(LeaseOutcome::Won { .. }) => self.upkeep.earned(),
            Some(LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }) => {
                self.upkeep.review()
            }
            _ => {}
        }
    }
}
