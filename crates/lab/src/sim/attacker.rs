//! An attacker who runs many provers at once, and watches every offer that the market makes.

use std::time::Duration;

use coppice_market::{Amount, Assignment, Event, FailureCause, LeaseId, LeaseOutcome, SpanTerms};
use coppice_proof::JobId;
use rustc_hash::FxHashMap;

use super::requests::Request;
use super::{Happening, World};
use crate::adversary::Plan;
use crate::attack::scheme::{Answer, Offer, Race, Renames, Scheme, is_attacker};

/// How long before expiry a withheld proof is sent, whatever the scheme would like.
const TIME_TO_DELIVER: Duration = Duration::from_secs(1);

/// A scheme under way.
pub(crate) struct Attacker {
    scheme: &'static dyn Scheme,
    start: Duration,
    /// For each job on offer and not yet won, the copies in honest hands and when each was offered.
    outsiders: FxHashMap<JobId, Vec<(LeaseId, Duration)>>,
}

impl Attacker {
    pub(crate) fn new(scheme: &'static dyn Scheme, start: Duration) -> Self {
        Self { scheme, start, outsiders: FxHashMap::default() }
    }

    fn forget(&mut self, lease: LeaseId) {
        self.outsiders.entry(lease.job).and_modify(|copies| copies.retain(|it| it.0 != lease));
    }
}

impl World<'_> {
    pub(super) fn plan_attack(&mut self) {
        self.attacker.iter().for_each(|it| self.agenda.add(it.start, Happening::AttackStarts));
    }

    pub(super) fn start_attack(&mut self) {
        for prover in 0..self.provers.len() {
            if let Some(&Attacker { scheme, .. }) = self.attacker_of(prover) {
                self.stock_names(prover, scheme.names());
            }
        }
    }

    pub(super) fn spy(&mut self, event: &Event) {
        self.rename_after(event);
        let Some(attacker) = &mut self.attacker else { return };
        let is_own = |it| is_attacker(&self.cast.provers[self.prover_numbers[&it]].group.name);
        let keeps_name =
            attacker.scheme.names().renames == Renames::Never || self.now < attacker.start;
        match *event {
            Event::Offered(ref offer) => {
                let copies = attacker.outsiders.entry(offer.lease.job).or_default();
                let is_outsider = !is_own((offer.prover(), offer.machine));
                copies.extend(is_outsider.then_some((offer.lease, self.now)));
            }
            Event::Ended(ref record) if matches!(record.outcome, LeaseOutcome::Won { .. }) => {
                attacker.outsiders.remove(&record.lease.job);
            }
            Event::Ended(ref record) => attacker.forget(record.lease),
            Event::Lapsed { prover, machine, .. } if keeps_name && is_own((prover, machine)) => {
                self.send(self.prover_numbers[&(prover, machine)], Request::Announce);
            }
            Event::Lapsed { lease, .. } => attacker.forget(lease),
            _ => {}
        }
    }

    fn rename_after(&mut self, event: &Event) {
        let Some(renames) = self.attacker.as_ref().map(|it| it.scheme.names().renames) else {
            return;
        };
        let machine = match *event {
            Event::Lapsed { prover, machine, .. } if renames != Renames::Never => (prover, machine),
            Event::Ended(ref it) if renames == Renames::AfterEachJob => (it.prover, it.machine),
            _ => return,
        };
        let prover = self.prover_numbers[&machine];
        if self.attacker_of(prover).is_some() {
            self.send(prover, Request::Rename(machine.1));
        }
    }

    /// What `job` really takes, where the market was told `declared`.
    pub(super) fn true_work(&self, job: JobId, declared: Duration) -> Duration {
        let attacker = self.attacker.as_ref().filter(|_| is_attacker(job.batch.rollup.as_str()));
        attacker.map_or(declared, |attacker| declared.mul_f64(attacker.scheme.understatement(job)))
    }

    /// What `prover` will really do with an offer and how long it waits to claim, unless it declines.
    pub(super) fn scheme(
        &mut self,
        prover: usize,
        assignment: &Assignment,
        (mut plan, width): (Plan, f64),
        expires_in: Duration,
    ) -> Option<(Plan, Duration)> {
        let Some(&Attacker { scheme, ref outsiders, .. }) = self.attacker_of(prover) else {
            return Some((plan, Duration::ZERO));
        };
        let &Assignment { lease, machine, work, .. } = assignment;
        let outsider = outsiders.get(&lease.job).and_then(|it| Some(self.now - it.last()?.1));
        let rollup = &self.rollups[self.rollup_numbers[&lease.job.batch.rollup]];
        let mean_of_row = |span: &SpanTerms| {
            span.row().map(|it| it.work.0 as f64).sum::<f64>() / span.row().count() as f64
        };
        let work = assignment.span.as_ref().map_or(work.0 as f64, mean_of_row);
        let size = work / rollup.settings.leaf_work.0 as f64;
        if scheme.true_share_of_slots() < 1.0 {
            // Its true slots are never idle, and lose nothing by sharing.
            let slots =
                f64::from(self.cast.provers[prover].group.slots) * scheme.true_share_of_slots();
            let booked_until = &mut self.provers[prover].booked_until;
            *booked_until = self.now.max(*booked_until) + plan.proving.mul_f64(width / slots);
            plan.delivers_after = plan.delivers_after.map(|it| it.max(*booked_until - self.now));
        }
        let chance = self.provers[prover].character.chance();
        let due_in = self.time_to_due(lease);
        let has_notice = self.noticed(lease) == Some(prover);
        let span = assignment.job_span();
        let offer =
            Offer { lease, span, plan, expires_in, due_in, size, outsider, has_notice, chance };
        match scheme.answer(&offer) {
            Answer::Take(plan) => {
                if plan.delivers_after.is_none() && scheme.names().renames == Renames::AfterMiss {
                    self.send_after(due_in, prover, Request::Rename(machine));
                }
                Some((plan, Duration::ZERO))
            }
            Answer::TakeLate(plan, delay) => Some((plan, delay)),
            Answer::TakeAndFlee(plan) => {
                self.owner(prover).stake = Amount::ZERO;
                self.after(Duration::ZERO, Happening::Retires(prover));
                Some((plan, Duration::ZERO))
            }
            Answer::Decline => None,
        }
    }

    /// What `prover` says if it gives a job back, where that is a part of the scheme.
    pub(super) fn excuse(&self, prover: usize) -> Option<FailureCause> {
        self.attacker_of(prover).map(|attacker| attacker.scheme.cause())
    }

    /// Whether `prover` keeps a finished proof to itself for now.
    pub(super) fn withholds(&self, prover: usize, lease: LeaseId, proving: Duration) -> bool {
        let Some(attacker) = self.attacker_of(prover) else { return false };
        let Some(outsiders) = attacker.outsiders.get(&lease.job) else { return false };
        let outsider = outsiders.first().map(|&(_, offered)| self.now - offered);
        attacker.scheme.withholds(&Race { lease, proving, outsider })
            && self.time_to_expiry(prover, lease).is_some_and(|left| left > TIME_TO_DELIVER)
    }

    fn time_to_expiry(&self, prover: usize, lease: LeaseId) -> Option<Duration> {
        let held = self.assignments(prover);
        let expires_at = held.iter().find(|assignment| assignment.lease == lease)?.expires_at?;
        Some((expires_at - self.market.lease_time()).into())
    }

    fn attacker_of(&self, prover: usize) -> Option<&Attacker> {
        let is_own = || is_attacker(&self.cast.provers[prover].group.name);
        self.attacker.as_ref().filter(|attacker| self.now >= attacker.start && is_own())
    }
}
