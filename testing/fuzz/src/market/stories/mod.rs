//! Each lease's and each rollup's story, which the events must tell in a possible order.

mod streams;

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, BatchId, JobId, JobSpan, RollupName, SystemName};

use self::streams::Stream;
use super::make_good::{Boots, TimesToMakeGood, has_waited_in_vain, is_cleared_by};
use super::spans::{check_shape, contains, jobs_of, runs_leaves, task_of};

const KINDS: [RequestKind; 3] =
    [RequestKind::Delivery, RequestKind::GiveBack, RequestKind::OutOfTime];

/// For each kind and signer of a lease's requests, whose receipts stand and whose are withdrawn.
type Arrivals = BTreeMap<(RequestKind, Address), BTreeMap<Address, bool>>;

#[derive(Default)]
pub(super) struct Stories {
    /// Every offer ever made, oldest first.
    pub(super) offers: Vec<Assignment>,
    /// The offers and leases that have not ended.
    open: BTreeMap<LeaseId, Assignment>,
    paid: BTreeSet<JobId>,
    abstained_on: BTreeSet<LeaseId>,
    arrivals: BTreeMap<LeaseId, Arrivals>,
    claimed_at: BTreeMap<LeaseId, LeaseTime>,
    times: TimesToMakeGood,
    /// The leases whose delivery was their claim. No expiry of these is slashed.
    claimed_by_delivery: BTreeSet<LeaseId>,
    boots: BTreeMap<Address, Boots>,
    /// For each lease that was given back, whether that was early enough to be free.
    given_back: BTreeMap<LeaseId, bool>,
    /// Those that no majority has cleared. They end later, and a forgery still counts meanwhile.
    pub(super) uncleared: BTreeSet<LeaseId>,
    /// Until when each one's bond waits for the job to be proved.
    waits_until: BTreeMap<LeaseId, LeaseTime>,
    won_at: BTreeMap<JobId, LeaseTime>,
    /// Those that were given back for lack of time, which a slow winner excuses.
    out_of_time: BTreeSet<LeaseId>,
    /// How long each job's winner took, and its span.
    won_after: BTreeMap<JobId, (Span, JobSpan)>,
    rollups: BTreeMap<RollupName, Stream>,
    /// The deadlines of batches that are neither final nor marked late.
    deadlines: BTreeMap<BatchId, Timestamp>,
    /// When each abandoned batch was abandoned.
    abandoned: BTreeMap<BatchId, LeaseTime>,
    /// What abandoned batches kept in escrow, until they are closed.
    reserved: BTreeMap<BatchId, Amount>,
}

impl Stories {
    pub(super) fn follow(&mut self, command: &Command, events: &[Event], market: &Market) {
        if let Command::Checkup(checkup) = command {
            self.abstained_on.extend(checkup.abstentions.iter().map(|it| it.lease));
        }
        if let Command::Reading(reading) = command {
            self.boots.entry(reading.coordinator).or_default().note(reading, market.lease_time());
        }
        if let Command::Arrivals(batch) = command {
            self.received(batch, market);
        }
        // An abandon withdraws a batch's offers before it tells the readers.
        for event in events {
            if let Event::Rollup(event) = event
                && let Some(abandonment) = event.batch.abandonment
            {
                assert!(matches!(command, Command::Abandon(_)), "only a request abandons");
                let batch = event.batch.admission.batch;
                assert!(self.abandoned.insert(batch, market.lease_time()).is_none());
                self.reserved.insert(batch, abandonment.reserved);
            }
        }
        self.times.follow_clocks(market);
        for event in events {
            self.times.follow(event, &self.paid, market);
            match event {
                Event::Offered(offer) => self.offered(offer, market),
                Event::Claimed { lease, prover, machine, expires_at } => {
                    let extra_time = self.claimed(*lease, command, market);
                    let offer = self.open.get_mut(lease).expect("only an open offer is claimed");
                    assert_eq!((offer.prover(), offer.expires_at), (*prover, None));
                    assert_eq!(offer.machine, *machine);
                    assert_eq!(*expires_at, market.lease_time() + offer.time_allowed + extra_time);
                    offer.expires_at = Some(*expires_at);
                    self.claimed_at.insert(*lease, market.lease_time());
                }
                Event::Ended(record)
                    if matches!(command, Command::Amend(_) | Command::Ready(_))
                        && self.end_if_suspended(record, market) => {}
                Event::Ended(record) => self.ended(record, command, market),
                Event::Entry(entry) => self.moved(entry),
                Event::Rollup(event) => self.told(event, command, market),
                Event::Proved(proved) => {
                    let mut jobs = proved.tree().positions().map(|at| proved.batch.job(at));
                    assert!(jobs.all(|job| self.paid.contains(&job)), "final before it was proved");
                }
                Event::Closed(batch) => {
                    assert!(self.open.keys().all(|lease| lease.job.batch != *batch));
                    self.reserved.remove(batch);
                }
                _ => {}
            }
        }
        if let Command::Abandon(signed) = command {
            self.cut(signed.request);
        }
        let is_in_time = |deadline: &Timestamp| *deadline >= market.now();
        assert!(self.deadlines.values().all(is_in_time), "a late batch was not marked");
    }

    /// Checks that the `command` may make this lease, and gives the lease's extra time.
    fn claimed(&mut self, lease: LeaseId, command: &Command, market: &Market) -> Span {
        let offer = &self.open[&lease];
        assert!(!self.has_a_proved_job(offer), "a lease begins on a job that was won");
        let is_delivered = match command {
            Command::Claim(claim) => {
                let program = offer.task.profile.settings.program();
                let program = program.filter(|_| runs_leaves(offer));
                let bytes = offer.input_bytes.unwrap_or(0) + program.map_or(0, |it| it.size);
                let most = Claim::most_extra_time(bytes);
                return claim.request.extra_time.unwrap_or_default().min(most);
            }
            Command::Deliver(vetted) => is_claim_of(offer, &vetted.signed.request),
            // The majority may be that of former members.
            _ => self.holders(lease, RequestKind::Delivery).any(|holders| {
                let mut changes = market.membership().agreements();
                changes.any(|it| {
                    Quorum::of([it.proposal.addresses()]).is_met(|it| holders.contains(&it))
                })
            }),
        };
        assert!(is_delivered, "only a claim, or a delivery that a majority has, makes a lease");
        self.claimed_by_delivery.insert(lease);
        Span::ZERO
    }

    /// The most that abandoned batches may have in escrow.
    pub(super) fn reserved(&self) -> Amount {
        self.reserved.values().copied().sum()
    }

    /// Notes a report that the market has taken, in the state `before` it.
    pub(super) fn given_back(&mut self, report: &Signed<GiveBack>, before: &Market) {
        let id = report.request.lease;
        let open = before.attempts(id.job).unwrap_or_default().open;
        let lease = open.iter().find(|open| open.lease == id).expect("the lease was open");
        let grace = report.request.cause == FailureCause::OutOfTime;
        let grace = if grace { before.rules().slash_delay } else { Span::ZERO };
        let is_in_time =
            self.times.last_moment(id).is_none_or(|at| before.lease_time() < at + grace);
        assert!(
            lease.prover == report.account && (lease.phase != OpenPhase::Expired || is_in_time)
        );
        let start = lease.term.map_or(lease.offered_at, |term| term.claimed_at);
        let (elapsed, to_due) = (before.lease_time() - start, lease.due_at - start);
        let to_due = to_due.max((lease.due_at - lease.offered_at).scaled(1, 2));
        if report.request.cause == FailureCause::OutOfTime && !self.given_back.contains_key(&id) {
            self.out_of_time.insert(id);
        }
        let has_program = self.open[&id].task.profile.settings.program().is_some();
        let objects = report.request.objection.is_some()
            && has_program
            && runs_leaves(&self.open[&id])
            && lease.term.is_none_or(|term| before.lease_time() < term.expires_at);
        let is_free = objects || lease.term.is_none() || elapsed.0 <= to_due.0 / 4;
        if !*self.given_back.entry(id).or_insert(is_free) && !self.waits_until.contains_key(&id) {
            self.start_waiting(id, lease.due_at - lease.offered_at, before);
        }
    }

    /// A late give-back's bond takes the place of its prover's earlier ones on that job, if they are no higher.
    fn start_waiting(&mut self, id: LeaseId, to_due: Span, market: &Market) {
        let (now, new) = (market.lease_time(), &self.open[&id]);
        let is_replaced =
            |it: &Assignment| it.prover() == new.prover() && it.job_span() <= new.job_span();
        for (&earlier, until) in self.waits_until.iter_mut().filter(|it| it.0.job == id.job) {
            if self.open.get(&earlier).is_some_and(is_replaced) {
                *until = now.min(*until);
            }
        }
        let batch = market.batch(id.job.batch).expect("it has an open lease").record;
        let wait = market.rules().bond_wait(batch.admission.deadline - batch.sealed_at, to_due);
        self.waits_until.insert(id, now + wait);
    }

    /// No question may panic either.
    pub(super) fn read_every_view(&self, market: &Market) {
        for offer in self.offers.iter().rev().take(16) {
            market.batch(offer.lease.job.batch);
            market.inputs(offer.lease.job);
        }
        assert!(self.deadlines.keys().all(|batch| market.batch(*batch).is_some()));
        market.open_blobs().for_each(drop);
        self.times.check_shown(market);
    }

    fn offered(&mut self, offer: &Assignment, market: &Market) {
        assert!(!is_suspended(market, offer.task.profile.system), "its system is suspended");
        assert!(!self.has_a_proved_job(offer), "a job that was won is offered again");
        check_shape(offer, market);
        assert!(!self.abandoned.contains_key(&offer.lease.job.batch), "its batch is abandoned");
        assert!(offer.bond > Amount::ZERO, "a lease puts nothing at risk");
        assert!(self.open.insert(offer.lease, offer.clone()).is_none());
        self.offers.push(offer.clone());
    }

    fn has_a_proved_job(&self, offer: &Assignment) -> bool {
        jobs_of(offer).iter().any(|(job, _)| self.paid.contains(job))
    }

    fn received(&mut self, batch: &ArrivalBatch, market: &Market) {
        for &Arrival { request, received_at } in &batch.arrivals {
            let LeaseRequest { lease, kind, digest, signer, .. } = request;
            let stands = market.received_at(batch.coordinator, lease, digest).is_some();
            let all = self.arrivals.entry(lease).or_default().entry((kind, signer)).or_default();
            let was_withdrawn = all.get(&batch.coordinator) == Some(&false);
            assert!(!stands || received_at.is_some() && !was_withdrawn, "a withdrawal was undone");
            if stands || all.contains_key(&batch.coordinator) {
                all.insert(batch.coordinator, stands);
            }
        }
    }

    /// For each request of this `kind`, the members whose receipts stand.
    fn holders(&self, lease: LeaseId, kind: RequestKind) -> impl Iterator<Item = Vec<Address>> {
        let requests = self.arrivals.get(&lease).into_iter().flatten();
        let requests = requests.filter(move |((it, _), _)| *it == kind);
        requests.map(|(_, all)| all.iter().filter(|it| *it.1).map(|it| *it.0).collect())
    }

    fn is_received(&self, lease: LeaseId, market: &Market) -> bool {
        let mut deliveries = self.holders(lease, RequestKind::Delivery);
        deliveries.any(|holders| market.membership().quorum().is_met(|it| holders.contains(&it)))
    }

    /// Whether `member` may have lost a request for this `lease`: it was claimed by the end of a gap.
    fn may_have_lost(&self, member: Address, lease: LeaseId) -> bool {
        let gap_end = self.boots.get(&member).and_then(|it| it.gap_end);
        self.claimed_at.get(&lease).is_some_and(|&claimed_at| Some(claimed_at) <= gap_end)
    }

    /// Whether a majority of some set of members lost data at one time before its last moment, so that none could speak for one.
    fn may_be_forgotten(&self, lease: LeaseId, market: &Market) -> bool {
        let Some(&claimed_at) = self.claimed_at.get(&lease) else { return false };
        let Some(last_moment) = self.times.last_moment(lease) else { return false };
        let losses = |member| {
            self.boots.get(&member).into_iter().flat_map(|it| it.losses(claimed_at..=last_moment))
        };
        let has_lost = |member, time| losses(member).any(|gap| gap.contains(&time));
        let starts = || self.boots.keys().flat_map(|it| losses(*it)).map(|gap| *gap.start());
        let mut sets =
            market.membership().agreements().map(|it| Quorum::of([it.proposal.addresses()]));
        sets.any(|set| starts().any(|time| set.is_met(|member| has_lost(member, time))))
    }

    /// Whether some request of this `kind` has a receipt, and no majority denies it.
    fn is_in_doubt(&self, lease: &Assignment, kind: RequestKind, market: &Market) -> bool {
        self.holders(lease.lease, kind).any(|holders| {
            let denies = |it| !holders.contains(&it) && !self.may_have_lost(it, lease.lease);
            !holders.is_empty()
                && !is_cleared_by(denies, self.times.last_moment(lease.lease), kind, market)
        })
    }

    /// Whether the `command` claims this `offer`, and others hold all the leases that the policy allows.
    fn is_crowded_out(&self, offer: &Assignment, command: &Command, market: &Market) -> bool {
        let held = |job| {
            self.open.values().filter(|it| contains(it, job) && it.expires_at.is_some()).count()
        };
        matches!(command, Command::Claim(it) if it.request.lease == offer.lease)
            && offer.expires_at.is_none()
            && jobs_of(offer)
                .iter()
                .any(|it| held(it.0) >= market.rules().policy.most_live_leases())
    }

    /// Ends the lease if its proof system has been suspended, which must cost its prover nothing.
    fn end_if_suspended(&mut self, record: &LeaseRecord, market: &Market) -> bool {
        use LeaseOutcome::{Cancelled, Excused, GivenBack, Lapsed};
        let lease = &self.open[&record.lease];
        assert_eq!((record.prover, record.machine), (lease.prover(), lease.machine));
        let fits_its_phase = match record.outcome {
            Cancelled | Lapsed => lease.expires_at.is_none(),
            Excused => lease.expires_at.is_some(),
            GivenBack => self.given_back.contains_key(&record.lease),
            _ => false,
        };
        is_suspended(market, lease.task.profile.system)
            && fits_its_phase
            && self.open.remove(&record.lease).is_some()
    }

    fn close(&mut self, record: &LeaseRecord, market: &Market) -> Assignment {
        let lease = self.open.remove(&record.lease).expect("a lease ends once");
        assert_eq!((record.prover, record.machine), (lease.prover(), lease.machine));
        if matches!(record.outcome, LeaseOutcome::Won { .. }) {
            for (job, _) in jobs_of(&lease) {
                self.won_after
                    .entry(job)
                    .or_insert((record.ended_at - record.offered_at, lease.job_span()));
                self.won_at.entry(job).or_insert(market.lease_time());
            }
        }
        lease
    }

    fn was_free_at_the_win(&self, id: LeaseId) -> bool {
        let ends = [self.waits_until.get(&id), self.abandoned.get(&id.job.batch)];
        ends.into_iter().flatten().any(|end| Some(end) <= self.won_at.get(&id.job))
    }

    fn ended(&mut self, record: &LeaseRecord, command: &Command, market: &Market) {
        let lease = self.close(record, market);
        let found_valid = found_valid(&lease, command);
        let abandoned_at = self.abandoned.get(&lease.lease.job.batch).copied();
        let is_proved = self.paid.contains(&lease.lease.job);
        let is_unpromised = self.claimed_by_delivery.contains(&lease.lease);
        let is_uncleared = self.uncleared.contains(&lease.lease);
        let is_deserved = match record.outcome {
            LeaseOutcome::Expired { .. } if is_unpromised => false,
            LeaseOutcome::Expired { .. } if self.is_received(lease.lease, market) => false,
            LeaseOutcome::GivenBack if is_uncleared && self.was_free_at_the_win(lease.lease) => {
                true
            }
            LeaseOutcome::Forged { slashed } => {
                let takes_verdicts =
                    is_uncleared || self.given_back.get(&lease.lease) != Some(&true);
                takes_verdicts && found_valid == Some(false) && slashed >= lease.bond
            }
            LeaseOutcome::Won { .. } | LeaseOutcome::Discharged
                if self.given_back.get(&lease.lease) == Some(&true) =>
            {
                false
            }
            LeaseOutcome::Won { .. } | LeaseOutcome::Discharged => found_valid == Some(true),
            outcome if self.given_back.contains_key(&lease.lease) => {
                self.may_follow_a_give_back(outcome, &lease, market)
            }
            LeaseOutcome::GivenBack | LeaseOutcome::Unknown => false,
            LeaseOutcome::Expired { slashed } => {
                let was_waived = abandoned_at.is_some_and(|at| Some(at) < lease.expires_at);
                !was_waived && slashed == lease.bond && self.times.is_due(lease.lease, market)
            }
            LeaseOutcome::Excused => {
                self.may_have_come(&lease, &KINDS, market)
                    && lease.expires_at < Some(market.lease_time())
            }
            LeaseOutcome::Cancelled => {
                // Abandoning ends an offer at once, and a held lease only when its time is up.
                let is_waived = |at| {
                    lease
                        .expires_at
                        .is_none_or(|expiry| at < expiry && expiry <= market.lease_time())
                };
                is_proved
                    || lease.expires_at.is_none() && self.has_a_proved_job(&lease)
                    || self.is_crowded_out(&lease, command, market)
                    || abandoned_at.is_some_and(is_waived)
            }
            LeaseOutcome::Lapsed => lease.expires_at.is_none(),
        };
        assert!(is_deserved, "{lease:?} should not have {}", record.outcome);
    }

    /// Whether a request of one of these `kinds` may have come in time, or none was promised.
    fn may_have_come(&self, lease: &Assignment, kinds: &[RequestKind], market: &Market) -> bool {
        self.abstained_on.contains(&lease.lease)
            || self.claimed_by_delivery.contains(&lease.lease)
            || has_waited_in_vain(lease, self.times.last_moment(lease.lease), market)
            || self.may_be_forgotten(lease.lease, market)
            || kinds.iter().any(|&kind| self.is_in_doubt(lease, kind, market))
    }

    fn may_follow_a_give_back(
        &self,
        outcome: LeaseOutcome,
        lease: &Assignment,
        market: &Market,
    ) -> bool {
        let abandoned_at = self.abandoned.get(&lease.lease.job.batch).copied();
        let is_proved = self.paid.contains(&lease.lease.job);
        let is_waived = abandoned_at.is_some_and(|at| Some(at) < lease.expires_at);
        let is_free = self.given_back[&lease.lease] || !is_proved || is_waived;
        let has_expired = lease.expires_at.is_some_and(|at| at <= market.lease_time());
        // Its jobs' winners, unless it was given back for another cause.
        let jobs = jobs_of(lease).into_iter().filter(|_| self.out_of_time.contains(&lease.lease));
        let mut winners = jobs.filter_map(|(job, _)| self.won_after.get(&job).copied());
        match outcome {
            LeaseOutcome::Expired { slashed } => {
                let was_too_short = winners
                    .any(|(taken, span)| span == lease.job_span() && taken > lease.time_allowed);
                !is_free
                    && !was_too_short
                    && self.times.is_due(lease.lease, market)
                    && slashed == lease.bond
            }
            // A winner in the very millisecond of its offer was not slow.
            LeaseOutcome::GivenBack => {
                let may_have_come = self.may_have_come(lease, &[RequestKind::Delivery], market);
                is_free || winners.any(|it| it.0 > Span::ZERO) || has_expired && may_have_come
            }
            _ => false,
        }
    }

    fn moved(&mut self, entry: &Entry) {
        let (lease, pot) = match entry.reason {
            Reason::Reward(lease) => {
                assert!(self.paid.insert(lease.job), "a job is paid twice");
                self.paid.extend(jobs_of(&self.open[&lease]).into_iter().map(|(job, _)| job));
                (lease, entry.to)
            }
            Reason::Slash(lease) => (lease, entry.from),
            _ => return,
        };
        assert_eq!(pot.account(), Some(self.open[&lease].prover()));
    }
}

/// Whether the proof is valid, if the `command` delivers one for this `lease`.
fn found_valid(lease: &Assignment, command: &Command) -> Option<bool> {
    let Command::Deliver(Vetted { signed, finding, .. }) = command else { return None };
    (signed.request.lease == lease.lease).then(|| {
        let children = signed.request.children;
        assert_eq!(children.is_some(), lease.span.is_some(), "it names children out of place");
        assert_eq!(
            (signed.account, finding.task),
            (lease.prover(), task_of(lease, children).digest())
        );
        let is_forged_claim = finding.valid.is_none() && is_claim_of(lease, &signed.request);
        assert!(lease.expires_at.is_some() || is_forged_claim, "it was never claimed");
        finding.valid.is_some()
    })
}

/// Whether the `delivery` says that it is the claim of this `offer` too.
fn is_claim_of(offer: &Assignment, delivery: &Delivery) -> bool {
    delivery.lease == offer.lease && delivery.terms == Claim::by_delivery_of(offer).terms
}

pub(super) fn is_suspended(market: &Market, system: SystemName) -> bool {
    !market.amendments().is_empty()
        && market.rulebook().systems.iter().any(|it| it.name == system && it.is_suspended)
}
