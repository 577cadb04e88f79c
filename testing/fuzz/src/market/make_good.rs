//! The last moment for each lease's proof, worked out from the events alone, and what the coordinators have said of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use coppice_market::*;
use coppice_proof::{Address, BatchId, JobId};

#[derive(Default)]
pub(super) struct TimesToMakeGood {
    /// The rule at each offer.
    rules: BTreeMap<LeaseId, Span>,
    /// Each claimed lease's expiry, and its last moment.
    leases: BTreeMap<LeaseId, (LeaseTime, LeaseTime)>,
    late: BTreeSet<BatchId>,
    deadlines: BTreeMap<BatchId, Timestamp>,
    /// Each claimed lease's deadline on the lease clock.
    deadlines_at_claim: BTreeMap<LeaseId, LeaseTime>,
    outages: Outages,
}

#[derive(Default)]
struct Outages {
    monotonic: Span,
    latest_time: Timestamp,
    step: Span,
    /// Three steps after the last leap of either clock.
    returned_by: LeaseTime,
}

impl TimesToMakeGood {
    /// Call it after each command, before its events.
    pub(super) fn follow_clocks(&mut self, market: &Market) {
        // A stranger has been silent since the monotonic clock began.
        let (monotonic, last) = (market.silence(Address::from([0xff; 20])), &mut self.outages);
        let leap = (monotonic - last.monotonic).max(market.now() - last.latest_time);
        if leap > last.step && last.latest_time > Timestamp::default() {
            last.returned_by = market.lease_time() + last.step.scaled(3, 1);
        }
        (last.monotonic, last.latest_time) = (monotonic, market.now().max(last.latest_time));
        last.step = market.rules().lease_clock_step;
    }

    /// Takes in an `event`, before which these jobs had been `proved`.
    pub(super) fn follow(&mut self, event: &Event, proved: &BTreeSet<JobId>, market: &Market) {
        let now = market.lease_time();
        match *event {
            Event::Offered(ref offer) => {
                _ = self.rules.insert(offer.lease, market.rules().make_good)
            }
            Event::Claimed { lease, expires_at, .. } => {
                let has_time =
                    self.rules[&lease] > Span::ZERO && !self.late.contains(&lease.job.batch);
                let time =
                    if has_time { self.rules[&lease].max(expires_at - now) } else { Span::ZERO };
                self.leases.insert(lease, (expires_at, expires_at + time));
                let left = self.deadlines[&lease.job.batch] - market.now();
                self.deadlines_at_claim.insert(lease, now + left);
            }
            Event::Rollup(ref event) if event.change == BatchChange::Admitted => {
                self.deadlines.insert(event.batch.admission.batch, event.batch.admission.deadline);
            }
            Event::Rollup(ref event) if event.change == BatchChange::Late => {
                let batch = event.batch.admission.batch;
                self.late.insert(batch);
                for (id, (expiry, last)) in &mut self.leases {
                    if id.job.batch == batch && !proved.contains(&id.job) {
                        let spared = self.deadlines_at_claim[id].max(self.outages.returned_by);
                        *last = now.max(spared).max(*expiry).min(*last);
                    }
                }
            }
            Event::Ended(ref record) => _ = self.rules.remove(&record.lease),
            _ => {}
        }
    }

    /// Nothing for an offer that was never claimed.
    pub(super) fn last_moment(&self, lease: LeaseId) -> Option<LeaseTime> {
        self.leases.get(&lease).map(|&(_, last)| last)
    }

    /// Whether a slash of the lease may settle now.
    pub(super) fn is_due(&self, lease: LeaseId, market: &Market) -> bool {
        self.last_moment(lease)
            .is_some_and(|at| at + market.rules().slash_delay <= market.lease_time())
    }

    /// The market shows each open lease's prover the true time.
    pub(super) fn check_shown(&self, market: &Market) {
        for &lease in self.rules.keys() {
            let shown = market.make_good_until(lease);
            assert!(shown.is_none() || shown == self.last_moment(lease), "{lease} has {shown:?}");
        }
    }
}

/// Whether the lease has waited as long as any does, and no majority has spoken.
pub(super) fn has_waited_in_vain(
    lease: &Assignment,
    last_moment: Option<LeaseTime>,
    market: &Market,
) -> bool {
    let is_sound = |it| !market.has_uncovered_gap(it);
    [lease.expires_at, last_moment].into_iter().any(|end| {
        end.is_some_and(|at| at + market.rules().longest_slash_delay() <= market.lease_time())
            && !is_cleared_by(is_sound, end, RequestKind::OutOfTime, market)
    })
}

/// Whether a majority of every set of members there has been `counts`, and has passed the deadline for this `kind` of request.
pub(super) fn is_cleared_by(
    counts: impl Fn(Address) -> bool,
    last_moment: Option<LeaseTime>,
    kind: RequestKind,
    market: &Market,
) -> bool {
    let grace =
        if kind == RequestKind::OutOfTime { market.rules().slash_delay } else { Span::ZERO };
    let has_cleared = |member| {
        let cleared_until = market.coordinator(member).unwrap_or_default().workload.cleared_until;
        Some(cleared_until) > last_moment.map(|at| at + grace)
    };
    let membership = market.membership();
    let former = Quorum::of(membership.eras.iter().map(|era| era.agreement.proposal.addresses()));
    [former, membership.quorum()].iter().all(|all| all.is_met(|it| counts(it) && has_cleared(it)))
}

/// What a coordinator's readings have said of its restarts.
#[derive(Default)]
pub(super) struct Boots {
    latest: Option<BootId>,
    /// The lease clock at the first reading after its latest restart.
    restarted_at: Option<LeaseTime>,
    /// The end of its latest gap: a restart after which it reported a loss of its journal.
    pub(super) gap_end: Option<LeaseTime>,
    frontier: LeaseTime,
    /// Its latest restart has no gap yet.
    is_unreported: bool,
    /// Each gap, from the frontier before it.
    gaps: Vec<(RangeInclusive<LeaseTime>, JournalLoss)>,
}

impl Boots {
    /// The market may join a member's oldest gaps only if it has more than these.
    const MOST_GAPS: usize = 64;

    pub(super) fn note(&mut self, reading: &Reading, now: LeaseTime) {
        if self.latest.replace(reading.boot).is_some_and(|last| last != reading.boot) {
            (self.restarted_at, self.is_unreported) = (Some(now), true);
        }
        if let Some(loss) = reading.workload.journal_loss {
            self.gap_end = self.restarted_at;
            if std::mem::take(&mut self.is_unreported) {
                self.gaps.extend(self.gap_end.map(|end| (self.frontier..=end, loss)));
            }
        }
        if self.gaps.len() > Self::MOST_GAPS {
            let ((oldest, loss), next) = (self.gaps.remove(0), &mut self.gaps[0]);
            *next = (*oldest.start().min(next.0.start())..=*next.0.end(), loss.max(next.1));
        }
        self.frontier = reading.workload.cleared_until.min(now);
    }

    /// The gaps in which it lost data for certain, of those that overlap this `term`.
    pub(super) fn losses(
        &self,
        term: RangeInclusive<LeaseTime>,
    ) -> impl Iterator<Item = &RangeInclusive<LeaseTime>> {
        let certain = self.gaps.iter().filter(|it| it.1 == JournalLoss::Certain).map(|it| &it.0);
        certain.filter(move |gap| gap.start() <= term.end() && term.start() <= gap.end())
    }
}
