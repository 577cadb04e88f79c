//! What provers and auditors know of one job.

use std::ops::Range;
use std::time::Duration;

use coppice_market::{Amount, LeaseId, LeaseOutcome, LeaseTime, Slash, Span, Timestamp};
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
    pub(super) last_heard: Duration,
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
    pub(crate) declined: bool,
    /// Proving done in good faith, at speed 1.
    pub(crate) honest_work: Duration,
    pub(crate) valid_proof_sent: Option<Duration>,
    pub(crate) forgery_sent: Option<Duration>,
    pub(crate) give_back_sent: Option<Duration>,
    pub(crate) give_back_acknowledged: Option<Duration>,
    /// When the latest proof was sent. A daemon that restarts proves and sends again, and can get
    /// no answer to what it sent before.
    last_sent: Duration,
    /// From the sending of a refused proof until its refusal.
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
        Self { id, reopened, leases: Vec::with_capacity(1), last_heard: Duration::ZERO }
    }

    pub(super) fn lease(&mut self, id: LeaseId, prover: Address) -> &mut LeaseStory {
        let is_it = |lease: &LeaseStory| lease.id.attempt == id.attempt && lease.prover == prover;
        let index = self.leases.iter().position(is_it).unwrap_or_else(|| {
            self.leases.push(LeaseStory::new(id, prover));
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
    /// The claim is what counts, because an offer may have been on its way all the while.
    pub(crate) fn redone_by(&self) -> Option<&LeaseStory> {
        let acknowledged = if self.reopened { Duration::ZERO } else { self.first_win()?.0 };
        self.leases.iter().find(|lease| {
            lease.granted.is_some() && lease.claim_sent.is_some_and(|sent| sent > acknowledged)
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
            declined: false,
            honest_work: Duration::ZERO,
            valid_proof_sent: None,
            forgery_sent: None,
            give_back_sent: None,
            give_back_acknowledged: None,
            last_sent: Duration::ZERO,
            delivery_refused: None,
            ended: None,
            revised: None,
            rewards: Vec::new(),
            slashes: Vec::new(),
            evidence: None,
        }
    }

    pub(super) fn absorb(&mut self, at: Duration, machine: u16, step: Step) {
        fn first<T>(known: &mut Option<T>, value: T) {
            known.get_or_insert(value);
        }
        if *self.machines[0].get_or_insert(machine) != machine {
            first(&mut self.machines[1], machine);
        }
        match step {
            Step::Offered { time_allowed } => {
                first(&mut self.offered, at);
                first(&mut self.time_allowed, time_allowed);
            }
            Step::Claiming => first(&mut self.claim_sent, at),
            Step::Leased { expires_at } => first(&mut self.granted, (at, expires_at)),
            Step::Declined => self.declined = true,
            Step::Worked { conduct, work, took } => {
                first(&mut self.proving, at.saturating_sub(took)..at);
                if conduct == Conduct::Honest {
                    self.honest_work += work;
                }
            }
            Step::Delivering { valid } => {
                first(if valid { &mut self.valid_proof_sent } else { &mut self.forgery_sent }, at);
                self.last_sent = at;
            }
            Step::GivingBack => first(&mut self.give_back_sent, at),
            Step::GivenBack => first(&mut self.give_back_acknowledged, at),
            Step::DeliveryRefused => first(&mut self.delivery_refused, self.last_sent..at),
            Step::Ended(outcome) if self.outcome().is_some_and(|known| known != outcome) => {
                self.revised = Some(outcome);
            }
            Step::Ended(outcome) => first(&mut self.ended, (at, outcome)),
        }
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
            None if self.claim_sent.is_none() => true,
            None => self.declined || !self.rewards.is_empty() || !self.slashes.is_empty(),
        }
    }
}
