//! Whether a job is *failing*: whether nobody can prove it.
//!
//! Any prover can say so of a sound job, and an operator that believes it abandons a sound batch.
//! So the market asks a *panel*: 16 provers drawn by stake from all that are in service, idle or not.
//! The job is failing once every one of them has given it back. One honest member proves it instead.
//!
//! Holders of a share `a` of the stake fill the panel with a chance of at most `a^16`. That is 1 in
//! 65,536 for half of the stake, and under 1 in 1,000 up to 64%. The margin covers honest members
//! that stall or go offline, whose seats are drawn again.
//!
//! Seats are drawn only while a coordinator's reading is applied, so no prover can foresee a draw.
//! Members are asked 1, 2, 4, 8 at a time, so false reports on a sound job waste little work. The
//! job's ordinary offers go on meanwhile. A batch has one panel at a time.

mod lottery;

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, BatchId, JobId, Position};
use serde::{Deserialize, Serialize};

use self::lottery::Lottery;
use crate::provers::Prover;
use crate::{Amount, BatchChange, Failing, FailureCause, Market, Policy, Reading, Span};

const SEATS: usize = 16;
/// How many reports on a job start a panel. One report is most likely the fault of one machine.
const REPORTS_TO_START: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Panels {
    lottery: Lottery,
    open: BTreeMap<BatchId, Panel>,
    /// The panels that have changed since the last reading.
    changed: BTreeSet<BatchId>,
    /// The members whose turn has come, and who wait for a free slot.
    waiting: BTreeSet<Member>,
    /// Those of them for whom this command has changed something. Empty between commands.
    #[serde(skip)]
    woken: BTreeSet<Member>,
}

/// A prover, and the batch on whose panel it sits. `None` serves only as the bound of a range.
type Member = (Address, Option<BatchId>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Panel {
    position: Position,
    seats: Vec<Seat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seat {
    number: u32,
    prover: Address,
    /// Whether it has had an offer or a lease of the job since it was drawn.
    is_asked: bool,
    report: Option<FailureCause>,
}

impl Panels {
    /// Notes that something has happened to one of the job's leases.
    pub(crate) fn job_changed(&mut self, job: JobId) {
        let panel = self.open.get(&job.batch).filter(|panel| panel.position == job.position);
        if let Some(panel) = panel {
            self.changed.insert(job.batch);
            let members = panel.seats.iter().map(|seat| (seat.prover, Some(job.batch)));
            self.woken.extend(members.filter(|member| self.waiting.contains(member)));
        }
    }

    /// Notes that the prover may have a free slot now, or may have another `stake` in service.
    pub(crate) fn prover_changed(&mut self, prover: Address, state: &Prover, stake: Amount) {
        for &(system, _) in &state.careers {
            let mut in_service = state.machines.iter().filter(|machine| machine.is_in_service());
            let counts = in_service.any(|machine| machine.systems().any(|it| it == system));
            self.lottery.set_stake(system, state.number, if counts { stake } else { Amount::ZERO });
        }
        let own = self.waiting.range((prover, None)..).take_while(|member| member.0 == prover);
        self.woken.extend(own);
    }

    /// Ordinary offers only take slots, so the members that they woke need no second look.
    pub(crate) fn forget_wakeups(&mut self) {
        self.woken.clear();
    }

    /// Dismisses the batch's panel, if it has one.
    pub(crate) fn close(&mut self, batch: BatchId) {
        self.changed.remove(&batch);
        for seat in self.open.remove(&batch).into_iter().flat_map(|panel| panel.seats) {
            self.waiting.remove(&(seat.prover, Some(batch)));
        }
    }
}

impl Market {
    pub(crate) fn is_failing(&self, job: JobId) -> bool {
        let failing = self.rollups.batch(job.batch).record.failing;
        failing.is_some_and(|failing| failing.position == job.position)
    }

    /// Counts a prover's report that it cannot prove the job.
    pub(crate) fn count_report(
        &mut self,
        job: JobId,
        prover: Address,
        cause: FailureCause,
        held_for: Span,
    ) {
        let (now, is_failing) = (self.clock.lease_time(), self.is_failing(job));
        let batch = self.rollups.batch(job.batch);
        let is_decided = batch.record.failing.is_some() || batch.proof(job.position).is_some();
        let late_by = self.clock.now() - batch.record.admission.deadline;
        let window = self.rollups.get(job.batch.rollup).registration.window;
        let contest = self.rollups.contest_mut(job);
        contest.reports += 1;
        if is_failing {
            // Exponential backoff from the deadline on, up to one attempt in each window.
            self.scheduler.job_ready(job, now + late_by.min(window));
        }
        if is_decided || contest.reports < REPORTS_TO_START {
            return;
        }
        let new = || Panel { position: job.position, seats: Vec::new() };
        let panel = self.panels.open.entry(job.batch).or_insert_with(new);
        let mut seats = panel.seats.iter_mut().filter(|_| panel.position == job.position);
        if let Some(seat) = seats.find(|seat| seat.prover == prover) {
            seat.report = Some(cause);
            self.panels.waiting.remove(&(prover, Some(job.batch)));
        }
        if self.rules.policy != Policy::Race && panel.position == job.position {
            // These policies have no lease to spare, so ordinary offers would keep the panel out.
            self.scheduler.job_ready(job, now + held_for.scaled(2, 1));
        }
    }

    /// The job is proved, so it is not failing, whatever was reported.
    pub(crate) fn clear_reports(&mut self, job: JobId) {
        if self.panels.open.get(&job.batch).is_some_and(|panel| panel.position == job.position) {
            self.panels.close(job.batch);
        }
        if self.is_failing(job) {
            self.rollups.batch_mut(job.batch).record.failing = None;
        }
    }

    /// Fills the seats of each panel that has changed, and gives its verdict or asks more members.
    pub(crate) fn advance_panels(&mut self, reading: &Reading) {
        self.panels.lottery.mix(reading);
        for batch in std::mem::take(&mut self.panels.changed) {
            self.fill_seats(batch);
            let Panel { position, seats } = &self.panels.open[&batch];
            let reports: Vec<_> = seats.iter().filter_map(|seat| seat.report).collect();
            if let Some(cause) = most_common(&reports).filter(|_| reports.len() == seats.len()) {
                self.rollups.batch_mut(batch).record.failing =
                    Some(Failing { position: *position, cause });
                self.panels.close(batch);
                self.tell_readers(batch, BatchChange::Failing);
                continue;
            }
            let silent = seats.iter().filter(|seat| seat.report.is_none());
            for seat in silent.take(reports.len() + 1).filter(|seat| !seat.is_asked) {
                self.panels.waiting.insert((seat.prover, Some(batch)));
                self.panels.woken.insert((seat.prover, Some(batch)));
            }
        }
    }

    /// Replaces the members that were asked, and whose leases ended with no report.
    fn fill_seats(&mut self, id: BatchId) {
        let (Panels { lottery, open, .. }, batch) = (&mut self.panels, self.rollups.batch(id));
        let Panel { position, seats } = open.get_mut(&id).expect("a changed panel is open");
        let contest = batch.contest(*position).expect("the job has been reported");
        let holds = |prover| contest.active().any(|lease| lease.prover == prover);
        seats.retain(|seat| !seat.is_asked || seat.report.is_some() || holds(seat.prover));
        while seats.len() < SEATS
            && let Some(number) =
                lottery.draw(batch.profile.system, seats.iter().map(|seat| seat.number))
        {
            let prover = self.provers.address(number).expect("only provers are in the lottery");
            seats.push(Seat { number, prover, is_asked: false, report: None });
        }
    }

    /// Offers the job to each waiting member that has a free slot, ahead of the queue.
    pub(crate) fn ask_panels(&mut self) {
        while let Some(member @ (prover, Some(id))) = self.panels.woken.pop_first() {
            if !self.panels.waiting.contains(&member) {
                continue;
            }
            let job = id.job(self.panels.open[&id].position);
            let (batch, holder) = (self.rollups.batch(id), self.provers.get(prover));
            let contest = batch.contest(job.position).expect("the job has been reported");
            let stake = self.panels.lottery.stake(batch.profile.system, holder.number);
            let is_involved = holder.indexes().any(|machine| contest.involves(prover, machine));
            let mut machine = None;
            if stake > Amount::ZERO && !is_involved {
                machine = holder.indexes().find(|&machine| self.may_offer(job, prover, machine));
                if machine.is_none() {
                    continue;
                }
            }
            let offer = machine.map(|machine| self.scheduler.terms(job, holder.id(machine)));
            let seats = &mut self.panels.open.get_mut(&id).expect("it has just been read").seats;
            seats.iter_mut().for_each(|seat| seat.is_asked |= seat.prover == prover);
            self.panels.waiting.remove(&member);
            self.panels.changed.insert(id);
            if let Some(offer) = offer {
                self.offer(&offer, prover);
            }
        }
    }
}

fn most_common(causes: &[FailureCause]) -> Option<FailureCause> {
    causes.iter().copied().max_by_key(|cause| causes.iter().filter(|it| *it == cause).count())
}
