//! What its prover and auditors know of one offer or lease.

use std::ops::Range;
use std::time::Duration;

use coppice_market::{Amount, Evidence, LeaseId, LeaseOutcome, LeaseTime, Slash, Span, Timestamp};
use coppice_proof::{Address, JobSpan};

use crate::adversary::Conduct;
use crate::history::{Extent, Step};

/// A proof that was sent on a notice, before any offer.
#[derive(Clone, Copy)]
pub(super) struct SentAhead {
    pub(super) prover: Address,
    pub(super) machine: u16,
    pub(super) at: Duration,
    pub(super) valid: bool,
    pub(super) extent: Extent,
}

/// One offer or lease. Each time is the first at which that happened.
#[derive(Clone)]
pub(crate) struct LeaseStory {
    pub(crate) id: LeaseId,
    pub(crate) prover: Address,
    /// The machine that first knew of it, and another of the same prover if one did too.
    pub(crate) machines: [Option<u16>; 2],
    /// As its offer said, or else the notice on which its proof was sent.
    pub(crate) extent: Extent,
    /// When it was offered, one of its jobs had been rewarded and its story forgotten.
    pub(super) covers_forgotten: bool,
    /// A time that the lease clock had not passed when it won.
    pub(super) won_before: Option<LeaseTime>,
    pub(crate) offered: Option<Duration>,
    pub(crate) proving: Option<Range<Duration>>,
    pub(crate) time_allowed: Option<Span>,
    pub(crate) claim_sent: Option<Duration>,
    /// When the claim was known to be granted, and the expiry that it stated.
    pub(crate) granted: Option<(Duration, LeaseTime)>,
    pub(crate) declined: Option<Duration>,
    /// Proving done in good faith, at speed 1.
    pub(crate) honest_work: Duration,
    pub(crate) valid_proof_sent: Option<Duration>,
    pub(crate) forgery_sent: Option<Duration>,
    /// The machines that sent a proof for it on a notice.
    senders_ahead: Vec<u16>,
    pub(crate) give_back_sent: Option<Duration>,
    pub(crate) give_back_acknowledged: Option<Duration>,
    /// When the latest proof was sent, if it was valid. A daemon that restarts proves and sends again,
    /// and can get no answer to what it sent before.
    last_sent: Option<Duration>,
    /// From the sending of a refused, valid proof until its refusal.
    pub(crate) delivery_refused: Option<Range<Duration>>,
    /// When the prover learnt how it ended.
    pub(crate) ended: Option<(Duration, LeaseOutcome)>,
    /// A different ending, of which the prover was told later.
    pub(crate) revised: Option<LeaseOutcome>,
    pub(crate) rewards: Vec<Payment>,
    pub(crate) slashes: Vec<Payment>,
    pub(crate) evidence: Option<Box<Slash>>,
}

/// What matters of a ledger entry that names a lease.
#[derive(Clone, Copy)]
pub(crate) struct Payment {
    pub(crate) serial: u64,
    pub(crate) read_at: Duration,
    pub(crate) made_at: Timestamp,
    pub(crate) amount: Amount,
    pub(crate) from_unbonding: bool,
}

impl LeaseStory {
    pub(super) fn new(id: LeaseId, prover: Address) -> Self {
        Self {
            id,
            prover,
            machines: [None; 2],
            extent: Extent::SINGLE,
            covers_forgotten: false,
            won_before: None,
            offered: None,
            proving: None,
            time_allowed: None,
            claim_sent: None,
            granted: None,
            declined: None,
            honest_work: Duration::ZERO,
            valid_proof_sent: None,
            forgery_sent: None,
            senders_ahead: Vec::new(),
            give_back_sent: None,
            give_back_acknowledged: None,
            last_sent: None,
            delivery_refused: None,
            ended: None,
            revised: None,
            rewards: Vec::new(),
            slashes: Vec::new(),
            evidence: None,
        }
    }

    pub(super) fn absorb_sent_ahead(&mut self, sent: SentAhead) {
        let SentAhead { prover, machine, at, valid, extent } = sent;
        if (self.id.attempt, self.prover) == (0, prover) {
            if self.offered.is_none() {
                self.extent = extent;
            }
            self.senders_ahead.push(machine);
            self.note_sent(at, valid);
        }
    }

    fn note_sent(&mut self, at: Duration, valid: bool) {
        (if valid { &mut self.valid_proof_sent } else { &mut self.forgery_sent }).get_or_insert(at);
        self.last_sent = valid.then_some(at);
    }

    pub(super) fn absorb(&mut self, at: Duration, machine: u16, step: Step) {
        fn first<T>(known: &mut Option<T>, value: T) {
            known.get_or_insert(value);
        }
        // A proof that one machine sent on a notice also fits an offer to another of the same prover.
        let is_answer = self.senders_ahead.contains(&machine) && matches!(step, Step::Ended(_));
        if !is_answer && *self.machines[0].get_or_insert(machine) != machine {
            first(&mut self.machines[1], machine);
        }
        match step {
            Step::Offered { time_allowed, extent } => {
                self.extent = extent;
                first(&mut self.offered, at);
                first(&mut self.time_allowed, time_allowed);
            }
            Step::Claiming => first(&mut self.claim_sent, at),
            Step::Leased { expires_at } => first(&mut self.granted, (at, expires_at)),
            Step::Declined => first(&mut self.declined, at),
            Step::Worked { conduct, work, took } => {
                first(&mut self.proving, at.saturating_sub(took)..at);
                if conduct == Conduct::Honest {
                    self.honest_work += work;
                }
            }
            Step::WorkedAhead { .. } | Step::DeliveringAhead { .. } => {}
            Step::Delivering { valid } => self.note_sent(at, valid),
            Step::GivingBack => first(&mut self.give_back_sent, at),
            Step::GivenBack => first(&mut self.give_back_acknowledged, at),
            Step::DeliveryRefused => {
                self.last_sent.iter().for_each(|&sent| first(&mut self.delivery_refused, sent..at))
            }
            Step::Ended(outcome) if self.outcome().is_some_and(|known| known != outcome) => {
                self.revised = Some(outcome);
            }
            Step::Ended(outcome) => first(&mut self.ended, (at, outcome)),
        }
    }

    /// The jobs that it covers.
    pub(crate) fn span(&self) -> JobSpan {
        JobSpan { top: self.id.job.position, height: self.extent.height }
    }

    /// Whether it was asked for after a proof of one of its jobs was `acknowledged`, and still granted.
    /// The lease clock had not passed `won_before` then.
    ///
    /// The claim is what counts, because an offer may have been on its way all the while. A proof
    /// that is sent on a notice is a claim too. A later claim only repeats it if that proof won, or if
    /// the answer shows a lease from before the win.
    pub(super) fn follows(&self, acknowledged: Duration, won_before: Option<LeaseTime>) -> bool {
        let is_accepted = match acknowledged {
            // The win is forgotten. A resend is told of its original's win, so only the ledger can show a second one.
            Duration::ZERO => !self.rewards.is_empty(),
            _ => self.won_at().is_some(),
        };
        let by_proof = self.valid_proof_sent.filter(|_| self.was_sent_ahead() && is_accepted);
        let by_claim = self.granted.and(self.claim_sent);
        let is_late = |sent: Option<Duration>| sent > Some(acknowledged);
        let is_repeat = by_proof.is_some() && self.won_at() == Some(acknowledged);
        let is_older = self.was_sent_ahead()
            && !is_late(self.first_proof_sent())
            && self.granted_at().is_some_and(|at| Some(at) <= won_before);
        is_late(by_proof) || is_late(by_claim) && !is_repeat && !is_older
    }

    pub(crate) fn was_sent_ahead(&self) -> bool {
        !self.senders_ahead.is_empty()
    }

    fn first_proof_sent(&self) -> Option<Duration> {
        self.valid_proof_sent.into_iter().chain(self.forgery_sent).min()
    }

    /// The lease clock at its grant, by its stated expiry. Extra time makes that seem later.
    pub(super) fn granted_at(&self) -> Option<LeaseTime> {
        Some(LeaseTime(self.granted?.1.0.saturating_sub(self.time_allowed?.0)))
    }

    /// When it sent a forgery that may have ended it. None did if it is known to have expired.
    pub(crate) fn forged_at(&self) -> Option<Duration> {
        let is_expiry = |slash: &Slash| matches!(slash.evidence, Evidence::Expiry { .. });
        let has_expired = matches!(self.outcome(), Some(LeaseOutcome::Expired { .. }))
            || self.evidence.as_deref().is_some_and(is_expiry);
        self.forgery_sent.filter(|_| !has_expired)
    }

    pub(crate) fn outcome(&self) -> Option<LeaseOutcome> {
        self.ended.map(|(_, outcome)| outcome)
    }

    /// When its prover or an auditor first knew that it had won.
    pub(crate) fn won_at(&self) -> Option<Duration> {
        let told = self.ended.filter(|(_, outcome)| matches!(outcome, LeaseOutcome::Won { .. }));
        let paid = self.rewards.first().map(|reward| reward.read_at);
        told.map(|(at, _)| at).into_iter().chain(paid).min()
    }

    /// What the ledger paid for it.
    pub(crate) fn rewarded(&self) -> Amount {
        self.rewards.iter().map(|reward| reward.amount).sum()
    }

    /// What the ledger took for it.
    pub(crate) fn slashed(&self) -> Amount {
        self.slashes.iter().map(|slash| slash.amount).sum()
    }

    pub(super) fn is_settled(&self) -> bool {
        match self.outcome() {
            Some(LeaseOutcome::Won { .. }) => !self.rewards.is_empty(),
            Some(LeaseOutcome::Expired { slashed } | LeaseOutcome::Forged { slashed }) => {
                self.slashed() >= slashed
            }
            Some(_) => true,
            // A prover that has had no answer to its proof may yet claim.
            None if self.claim_sent.is_none() => self.valid_proof_sent.is_none(),
            // One that has had no answer to its claim will repeat it, and a new story would take that for a new claim.
            None if self.granted.is_none() => self.declined.is_some(),
            None => self.declined.is_some() || !self.rewards.is_empty() || !self.slashes.is_empty(),
        }
    }
}
