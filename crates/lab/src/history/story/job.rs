//! What provers and auditors know of one job.

use std::ops::Range;
use std::time::Duration;

use coppice_market::{Amount, Evidence, LeaseId, LeaseOutcome, LeaseTime, Slash, Span, Timestamp};
use coppice_proof::{Address, JobId};

use crate::adversary::Conduct;
use crate::history::Step;

/// Every offer of one job.
pub(crate) struct JobStory {
    pub(crate) id: JobId,
    /// The job was rewarded and its story forgotten. This one holds only what was heard later.
    pub(crate) reopened: bool,
    /// One for each lease and prover. Two provers under one lease would make two.
    pub(crate) leases: Vec<LeaseStory>,
    /// The honest proving that each head start did before any offer: by whom, how much at speed 1, and when.
    worked_ahead: Vec<(Address, Duration, Range<Duration>)>,
    sent_ahead: Vec<SentAhead>,
    /// A time that the lease clock had not passed when the job was won.
    pub(super) won_before: Option<LeaseTime>,
    pub(super) last_heard: Duration,
}

/// A proof that was sent on a notice, before any offer.
#[derive(Clone, Copy)]
struct SentAhead {
    prover: Address,
    machine: u16,
    at: Duration,
    valid: bool,
}

/// One offer or lease. Each time is the first at which that happened.
pub(crate) struct LeaseStory {
    pub(crate) id: LeaseId,
    pub(crate) prover: Address,
    /// The machine that first knew of it, and another of the same prover if one did too.
    pub(crate) machines: [Option<u16>; 2],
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
    pub(crate) read_at: Duration,
    pub(crate) made_at: Timestamp,
    pub(crate) amount: Amount,
    pub(crate) from_unbonding: bool,
}

impl JobStory {
    pub(super) fn new(id: JobId, reopened: bool) -> Self {
        let (worked_ahead, sent_ahead, won_before, last_heard) = Default::default();
        let leases = Vec::with_capacity(1);
        Self { id, reopened, leases, worked_ahead, sent_ahead, won_before, last_heard }
    }

    /// Takes in what `prover` did on a notice. A proof counts for the first offer, if that is its prover's.
    pub(super) fn absorb_ahead(&mut self, at: Duration, prover: Address, machine: u16, step: Step) {
        match step {
            Step::WorkedAhead { conduct: Conduct::Honest, work, took } => {
                self.worked_ahead.push((prover, work, at.saturating_sub(took)..at))
            }
            Step::DeliveringAhead { valid } => {
                let sent = SentAhead { prover, machine, at, valid };
                self.sent_ahead.push(sent);
                self.leases.iter_mut().for_each(|it| it.absorb_sent_ahead(sent));
            }
            _ => {}
        }
    }

    /// The honest proving that did not go into the proof that won.
    pub(crate) fn wasted_work(&self) -> Duration {
        let losers = self.leases.iter().filter(|lease| lease.won_at().is_none());
        let ahead = self.worked_ahead.iter().map(|it| it.1);
        losers.map(|lease| lease.honest_work).chain(ahead).sum::<Duration>()
            - self.winning_head_start().map_or(Duration::ZERO, |it| it.1)
    }

    /// When the proof that won was made.
    pub(crate) fn winning_proving(&self) -> Option<Range<Duration>> {
        self.first_win()?.1.proving.clone().or_else(|| Some(self.winning_head_start()?.2.clone()))
    }

    /// A winner that did no work under its offer had done it all in its last head start.
    fn winning_head_start(&self) -> Option<&(Address, Duration, Range<Duration>)> {
        let (_, winner) = self.first_win().filter(|(_, lease)| lease.proving.is_none())?;
        self.worked_ahead.iter().rfind(|it| it.0 == winner.prover)
    }

    pub(super) fn lease(&mut self, id: LeaseId, prover: Address) -> &mut LeaseStory {
        let is_it = |lease: &LeaseStory| lease.id.attempt == id.attempt && lease.prover == prover;
        let index = self.leases.iter().position(is_it).unwrap_or_else(|| {
            let mut lease = LeaseStory::new(id, prover);
            self.sent_ahead.iter().for_each(|&sent| lease.absorb_sent_ahead(sent));
            self.leases.push(lease);
            self.leases.len() - 1
        });
        &mut self.leases[index]
    }

    /// The first lease known to have won, and when that became known.
    pub(crate) fn first_win(&self) -> Option<(Duration, &LeaseStory)> {
        let wins = self.leases.iter().filter_map(|lease| Some((lease.won_at()?, lease)));
        wins.min_by_key(|&(at, _)| at)
    }

    /// A lease that was asked for after a proof of the job was acknowledged, and still granted.
    ///
    /// The claim is what counts, because an offer may have been on its way all the while. A proof
    /// that is sent on a notice is a claim too. A later claim only repeats it if that proof won, or if
    /// the answer shows a lease from before the win.
    pub(crate) fn redone_by(&self) -> Option<&LeaseStory> {
        let acknowledged = if self.reopened { Duration::ZERO } else { self.first_win()?.0 };
        self.leases.iter().find(|lease| {
            let is_accepted = match self.reopened {
                // A resend is told of its original's win, so only the ledger can show a second one.
                true => !lease.rewards.is_empty(),
                false => lease.won_at().is_some(),
            };
            let by_proof = lease.valid_proof_sent.filter(|_| lease.was_sent_ahead() && is_accepted);
            let by_claim = lease.granted.and(lease.claim_sent);
            let is_late = |sent: Option<Duration>| sent > Some(acknowledged);
            let is_repeat = by_proof.is_some() && lease.won_at() == Some(acknowledged);
            let is_older = lease.was_sent_ahead()
                && !is_late(lease.first_proof_sent())
                && lease.granted_at().is_some_and(|at| Some(at) <= self.won_before);
            is_late(by_proof) || is_late(by_claim) && !is_repeat && !is_older
        })
    }

    /// Whether it has been paid for, and the ledger and the provers agree on each lease.
    pub(super) fn is_settled(&self) -> bool {
        (self.reopened || self.leases.iter().any(|lease| !lease.rewards.is_empty()))
            && self.leases.iter().all(LeaseStory::is_settled)
    }
}

impl LeaseStory {
    fn new(id: LeaseId, prover: Address) -> Self {
        Self {
            id,
            prover,
            machines: [None; 2],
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

    fn absorb_sent_ahead(&mut self, SentAhead { prover, machine, at, valid }: SentAhead) {
        if (self.id.attempt, self.prover) == (0, prover) {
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
            Step::Offered { time_allowed } => {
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

    fn is_settled(&self) -> bool {
        match self.outcome() {
            Some(LeaseOutcome::Won { .. }) => !self.rewards.is_empty(),
            Some(LeaseOutcome::Expired { slashed } | LeaseOutcome::Forged { slashed }) => {
                self.slashed() >= slashed
            }
            Some(_) => true,
            // A prover that has had no answer to its proof may yet claim.
            None if self.claim_sent.is_none() => self.valid_proof_sent.is_none(),
            None => self.declined.is_some() || !self.rewards.is_empty() || !self.slashes.is_empty(),
        }
    }
}
