//! What history keeps of settled work, and how a repeated request is answered from it.
//!
//! The market's memory depends on open work alone. It answers a request about anything older with
//! [`Refusal::Forgotten`], and the gateway finds the record and calls its `answer`.

use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Digest, JobSpan, Label, MachineName, Position, ProofId, Task,
};
use serde::{Deserialize, Serialize};

use crate::{
    Abandon, AbandonReceipt, Abandonment, Admission, Amount, Blob, Claim, Delivery, FailureCause,
    Finality, GiveBack, LeaseId, LeaseOutcome, LeaseTime, Order, Receipt, Refusal, Signed,
    Submission, Term, Timestamp,
};

/// An order that was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderRecord {
    /// Whose order.
    pub account: Address,
    /// Its number.
    pub nonce: u64,
    /// Its [id](Order::id).
    pub id: Option<u64>,
    /// Its payload's [digest](Signed::digest).
    pub digest: Digest,
}

impl OrderRecord {
    /// The answer to another order with this account and nonce.
    pub fn answer(&self, order: &Signed<Order>) -> Result<Receipt, Refusal> {
        let has_the_same_id = order.request.id.map(|id| Some(id) == self.id);
        match (has_the_same_id, order.digest == self.digest) {
            (Some(true) | None, true) => Ok(Receipt::Applied),
            (Some(true), false) => Err(Refusal::OrderAltered { nonce: self.nonce }),
            (Some(false), _) | (None, false) => Err(Refusal::NonceConflict { nonce: self.nonce }),
        }
    }
}

/// A batch that was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRecord {
    /// Its terms.
    pub admission: Admission,
    /// Its transactions.
    pub data: Blob,
    /// How many of them there are.
    pub transaction_count: u32,
    /// When its window started.
    pub sealed_at: Timestamp,
    /// Whether its deadline passed before it was final.
    pub late: bool,
    /// Set once it is final.
    pub finality: Option<Finality>,
    /// Set once it is abandoned. A batch is never both final and abandoned.
    pub abandonment: Option<Abandonment>,
    /// Set while one of its jobs is failing on every prover.
    pub failing: Option<Failing>,
    /// What its operator calls it.
    pub label: Option<Label>,
}

/// A job that a whole panel of provers has given back. Its operator may want to abandon the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failing {
    /// Which job.
    pub position: Position,
    /// The cause that most of them gave.
    pub cause: FailureCause,
}

impl BatchRecord {
    /// Whether it is neither final nor abandoned.
    pub fn is_open(&self) -> bool {
        self.finality.is_none() && self.abandonment.is_none()
    }

    /// What it has taken from its operator and not given back, with the handling fee. While it is
    /// open, that is the most that it can cost.
    pub fn cost(&self) -> Amount {
        let refund = self.finality.map(|it| it.refund).or(self.abandonment.map(|it| it.refund));
        let Admission { fee, handling_fee, .. } = self.admission;
        fee.saturating_sub(refund.unwrap_or(Amount::ZERO)).saturating_add(handling_fee)
    }

    /// The time from its seal until it was final.
    pub fn latency(&self) -> Option<crate::Span> {
        self.finality.map(|finality| finality.at - self.sealed_at)
    }

    /// The answer to another submission under this number and epoch. One that names no tree, or no
    /// label, is a repeat whatever those are, since its transactions have been accepted.
    pub fn answer(&self, submission: &Submission) -> Result<Receipt, Refusal> {
        let Admission { start, rewind, tree, .. } = self.admission;
        let asked_tree = submission.tree.unwrap_or(tree);
        if (submission.data, submission.effective_rewind(), asked_tree) == (self.data, rewind, tree)
            && submission.start.is_none_or(|expected| expected == start)
            && submission.label.is_none_or(|label| Some(label) == self.label)
        {
            Ok(Receipt::Admitted(self.admission))
        } else if self.abandonment.is_some() {
            Err(Refusal::WrongEpoch(submission.batch.rollup))
        } else {
            Err(Refusal::BatchConflict(submission.batch))
        }
    }
}

impl Abandon {
    /// The answer to this request, given the `batches` that were abandoned at the end of its epoch,
    /// in order and as they stood then.
    pub fn answer(&self, batches: &[BatchRecord]) -> Result<Receipt, Refusal> {
        let is_named = |it: &&BatchRecord| self.data.is_none_or(|data| data == it.data.digest);
        let first = batches.first().filter(is_named).map(|record| record.admission.batch);
        let first = first.filter(|first| first.sequence == self.from);
        let first = first.ok_or(Refusal::WrongEpoch(self.rollup))?;
        let abandonments = || batches.iter().filter_map(|record| record.abandonment);
        Ok(Receipt::Abandoned(AbandonReceipt {
            next: BatchId {
                epoch: abandonments().fold(self.epoch, |_, it| it.next_epoch),
                ..first
            },
            count: batches.len() as u32,
            refund: abandonments().map(|it| it.refund).sum(),
            reserved: abandonments().map(|it| it.reserved).sum(),
        }))
    }
}

/// An offer or lease that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRecord {
    /// Which one.
    pub lease: LeaseId,
    /// Whose.
    pub prover: Address,
    /// Which of that prover's machines.
    pub machine: Option<MachineName>,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// When it was claimed and when it was to expire, if it was claimed.
    pub term: Option<Term>,
    /// When it ended.
    pub ended_at: LeaseTime,
    /// How it ended.
    pub outcome: LeaseOutcome,
    /// The proof that ended it, if one did.
    pub proof: Option<Blob>,
    /// The height of its [span](LeaseRecord::job_span).
    pub height: u8,
    /// The [children](Delivery::children) that came with that proof.
    pub children: Option<[ProofId; 2]>,
}

impl LeaseRecord {
    /// The jobs that it covered.
    pub fn job_span(&self) -> JobSpan {
        JobSpan { top: self.lease.job.position, height: self.height }
    }

    /// The answer to a claim of this lease.
    pub fn answer_claim(&self, claim: &Signed<Claim>) -> Result<Receipt, Refusal> {
        self.check_holder(claim.account)?;
        Ok(self
            .term
            .map_or(Receipt::NotNeeded, |term| Receipt::Leased { expires_at: term.expires_at }))
    }

    /// The answer to a delivery under this lease.
    pub fn answer_delivery(&self, delivery: &Signed<Delivery>) -> Result<Receipt, Refusal> {
        self.check_holder(delivery.account)?;
        let Delivery { proof, children, .. } = delivery.request;
        match self.proof {
            Some(own) if (own, self.children) == (proof, children) => {
                Ok(Receipt::Delivered(self.outcome))
            }
            Some(_) => Err(Refusal::DeliveryConflict(self.lease)),
            None => Err(Refusal::LeaseEnded { lease: self.lease, outcome: self.outcome }),
        }
    }

    /// The answer to a report on this lease. A late report can end as an expiry or a delivery, so the record
    /// alone does not say whether the lease `was_given_back`.
    pub fn answer_give_back(
        &self,
        report: &Signed<GiveBack>,
        was_given_back: bool,
    ) -> Result<Receipt, Refusal> {
        self.check_holder(report.account)?;
        let ended = Refusal::LeaseEnded { lease: self.lease, outcome: self.outcome };
        if was_given_back { Ok(Receipt::Applied) } else { Err(ended) }
    }

    fn check_holder(&self, account: Address) -> Result<(), Refusal> {
        if account == self.prover { Ok(()) } else { Err(Refusal::NotYourLease(self.lease)) }
    }
}

/// Stake that a prover lost, and why. A lease is slashed at most once, so it names the slash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slash {
    /// The lease.
    pub lease: LeaseId,
    /// Who lost stake.
    pub prover: Address,
    /// How much was burnt.
    pub amount: Amount,
    /// When, and never before its era began.
    pub time: Timestamp,
    /// The market's time when it was made, if that was earlier: see [`Slash::made_at`].
    pub corrected_time: Option<Timestamp>,
    /// What anyone needs to check that it was deserved.
    pub evidence: Evidence,
}

impl Slash {
    /// When it was made. That is `time`, unless its era was dated by clocks that were ahead.
    pub fn made_at(&self) -> Timestamp {
        self.corrected_time.unwrap_or(self.time)
    }
}

/// The grounds for a [`Slash`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The prover claimed the lease and no majority received a valid proof before its expiry.
    Expiry {
        /// The prover's signed claim.
        claim: Bytes,
        /// The lease's times.
        term: Term,
        /// When the slash settled.
        settled_at: LeaseTime,
    },
    /// The prover signed for a proof that fails its check.
    Forgery {
        /// The prover's signed delivery.
        delivery: Bytes,
        /// What the proof had to prove.
        task: Box<Task>,
        /// See [`SpanTask::inner`](coppice_proof::SpanTask::inner).
        inner: Vec<Task>,
        /// The bad proof. Coordinators keep these bytes for good.
        proof: Blob,
    },
}
