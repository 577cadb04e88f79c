//! A prover's requests, as the market takes and answers them.

use std::time::Duration;

use coppice_market::{
    Assignment, Blob, Claim, Command, Delivery, FailureCause, FailureReason, GiveBack, LeaseId,
    LeaseOutcome, LeaseRecord, LeaseTime, Objection, ProofFinding, Receipt, Refusal, Vetted,
};
use coppice_proof::{Digest, MachineName, ProofId};

use super::coordinators::signed;
use super::hosts::{Client, Line};
use super::proofs::Proof;
use super::{Happening, World};

/// What a prover sends.
pub(super) enum Request {
    Announce,
    TopUp,
    /// An attacker drops this machine name for another.
    Rename(Option<MachineName>),
    Claim(LeaseId),
    /// An objection also has the digest of the inputs.
    GiveBack(LeaseId, FailureCause, Option<(u16, Digest)>),
    Deliver {
        lease: LeaseId,
        proof: Box<Proof>,
        is_claim: bool,
        /// When a majority had the bytes.
        received: Duration,
    },
}

/// What a prover hears.
pub(super) enum Notice {
    Offered(Box<Assignment>),
    /// A merge's notice, with its inputs.
    Ahead(Box<Assignment>),
    /// A delivery for this task could not be its claim.
    NoClaim(LeaseId, Digest),
    Granted(LeaseId, LeaseTime),
    Declined(LeaseId),
    DeliveryRefused(LeaseId),
    GivenBack {
        lease: LeaseId,
        is_taken: bool,
    },
    Ended(LeaseId, LeaseOutcome),
}

impl World<'_> {
    pub(super) fn send(&mut self, prover: usize, request: Request) {
        self.send_after(Duration::ZERO, prover, request);
    }

    pub(super) fn send_after(&mut self, wait: Duration, prover: usize, request: Request) {
        if let Some(line) = self.connections.line(Client::Prover(prover)) {
            let delay = wait + self.hop(line) + self.ordering(line.gateway);
            self.after(delay, Happening::Request(line, request));
        }
    }

    pub(super) fn commit_request(&mut self, line: Line, request: Request) {
        let prover = line.client.number();
        let answer = match request {
            Request::Announce => return self.announce(prover),
            Request::Rename(old) => return self.rename(prover, old),
            Request::TopUp => return self.top_up(prover),
            Request::Claim(lease) => self.commit_claim(prover, lease),
            Request::GiveBack(lease, cause, inputs) => {
                let reason = FailureReason::new("the scenario fails this job");
                let objection = inputs.map(|(leaf, input_digest)| Objection {
                    input_digest,
                    reason,
                    leaf: Some(leaf),
                });
                self.commit_give_back(prover, GiveBack { lease, terms: None, cause, objection })
            }
            Request::Deliver { lease, proof, is_claim, received } => {
                match self.commit_delivery(prover, lease, *proof, is_claim, received) {
                    Some(Notice::DeliveryRefused(_)) if is_claim => {
                        Notice::NoClaim(lease, proof.task)
                    }
                    Some(answer) => answer,
                    None => return,
                }
            }
        };
        let way_back = self.way_back(line);
        self.after(way_back, Happening::Notice(line, answer));
    }

    fn commit_claim(&mut self, prover: usize, lease: LeaseId) -> Notice {
        let claim = signed(self.provers[prover].account, 0, Claim::from(lease));
        let answer = match (self.apply(Command::Claim(claim.clone())), self.record(prover, lease)) {
            (Err(Refusal::Forgotten), Some(record)) => record.answer_claim(&claim),
            (answer, _) => answer,
        };
        match answer {
            Ok(Receipt::Leased { expires_at }) => Notice::Granted(lease, expires_at),
            _ => Notice::Declined(lease),
        }
    }

    fn commit_give_back(&mut self, prover: usize, report: GiveBack) -> Notice {
        let lease = report.lease;
        let report = signed(self.provers[prover].account, 0, report);
        let answer = self.apply(Command::GiveBack(report));
        Notice::GivenBack { lease, is_taken: matches!(answer, Ok(_) | Err(Refusal::Forgotten)) }
    }

    /// Returns the answer, unless the work stream is already carrying it.
    fn commit_delivery(
        &mut self,
        prover: usize,
        lease: LeaseId,
        Proof { task, terms, children, is_valid, .. }: Proof,
        is_claim: bool,
        received: Duration,
    ) -> Option<Notice> {
        let proof = Blob { digest: task, size: self.proof_bytes(lease.job) };
        let delivery = Delivery { lease, terms: is_claim.then_some(terms), proof, children };
        let signed = signed(self.provers[prover].account, 0, delivery);
        let finding = ProofFinding { task, valid: is_valid.then_some(ProofId(task)) };
        let vetted = Vetted { signed: signed.clone(), finding, verdicts: self.verdicts(received) };
        self.apply(Command::Deliver(vetted)).err()?;
        Some(match self.record(prover, lease).map(|record| record.answer_delivery(&signed)) {
            Some(Ok(Receipt::Delivered(outcome))) => Notice::Ended(lease, outcome),
            _ => Notice::DeliveryRefused(lease),
        })
    }

    fn record(&mut self, prover: usize, lease: LeaseId) -> Option<LeaseRecord> {
        self.held(prover, lease)?.record.as_deref().copied()
    }
}
