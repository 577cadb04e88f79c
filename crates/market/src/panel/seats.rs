//! Who sits on one panel, and when it has heard enough.
//!
//! Each member ends up as one that has *reported* the job, or as *silent*: it stalled, or was away,
//! or was too busy. Silence is no answer. A silent member may be a staller that wants to hide an
//! unprovable job, so the panel does not wait for it. It may be an honest prover that is cut off,
//! so it has to be outvoted. No prover is drawn twice. The job is failing once:
//!
//! - 16 members drawn by stake have reported it. Holders of 64% of the stake that answers bring
//!   that about less than once in 1,000.
//! - 16 members drawn by head have, and two more for each silent member. Half of the provers bring
//!   that about less than once in 2,000, whatever their stake, and even if all others are away.
//!   This is the gambler's ruin: the chance is `r^16`, where `2 r = 1 + r^3`.
//! - Those that reported hold more stake than the silent, or the panel's patience has run out.
//!   So cheap names do not outvote an absent farm at once, and a rich staller has no veto.
//!
//! If nobody is left to draw, the first two are replaced by a plain majority of heads. A prover that is not
//! willing to take the job is passed over, as if it had never been drawn.
//!
//! An objection that does not call the inputs invalid speaks only for its own machine, and most machines
//! may honestly be too small for a program. So while most reports are such, and its patience lasts, the
//! panel is a *search* for one that is not: it needs 256 reports by head, and outvotes no silent member.
//!
//! A report of running out of a lease that was shorter than the window is only a *plea* for more time.
//! No verdict rests on one: a panel that would give one counts its pleas as silence from then on. But
//! a new panel gets the time once:
//!
//! - the pleas by head are 16 more than the other answers by head,
//! - or nobody is left to draw, and half of all answers are pleas,
//! - or the panel's patience has run out, and only its pleas keep it from a verdict.
//!
//! So a minority can neither put a verdict off by pleading, nor keep the time from a job by giving
//! another cause. A member that another job keeps in overtime is silent only as to the verdict.

use coppice_pages::PagedMap;
use coppice_proof::{Address, Position, SystemName};
use coppice_scheduler::Requirements;
use serde::{Deserialize, Serialize};

use super::lottery::{Lottery, Weight};
use crate::batch::Contest;
use crate::provers::Provers;
use crate::rollup::Rollups;
use crate::{Amount, FailureCause, LeaseTime, Policy, Span};

/// The reports that are needed from members drawn by stake, and from members drawn by head.
const SEATS: usize = 16;
/// The reports by head that end a search. It misses 3% of the provers less than once in 2,000.
const SEARCH_SEATS: usize = 256;
/// How many more reports by head each silent member calls for.
const REPORTS_FOR_SILENCE: usize = 2;
/// The most members that a panel waits for at once.
const MOST_AWAITED: usize = 32;
/// The most members that are drawn at one look. It bounds the cost of passing over those that are unwilling.
const MOST_DRAWS: usize = 256;
/// A member has one part in this many of the panel's patience to find a free slot.
const TURN_DIVISOR: u64 = 8;
/// Overtime is at most this many times the lease that was too short. An operator chooses the window,
/// and must not get slots for a month with an endless job that has kept them for a minute.
const OVERTIME_GROWTH: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Panel {
    pub position: Position,
    pub system: SystemName,
    pub seats: Vec<Seat>,
    /// Every report since it was opened. A prover that has made one need not be asked again.
    pub reports: PagedMap<Address, Report>,
    /// The least lease that a member gets. It is nothing until a panel has pleaded for time.
    pub overtime: Span,
    window: Span,
    /// Whether these members would have given their verdict, had their pleas counted.
    has_heard_enough: bool,
    /// Its entry among the alarms.
    pub alarm: LeaseTime,
    /// When its first member was drawn.
    began_at: Option<LeaseTime>,
}

/// Why a prover gave the job back, and how long its lease was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub cause: FailureCause,
    pub time_allowed: Span,
}

impl Report {
    /// No longer lease would help an objector, so its report is no plea for time.
    pub(super) fn objection(cause: FailureCause) -> Report {
        Report { cause, time_allowed: Span(u64::MAX) }
    }

    fn speaks_only_for_its_machine(&self) -> bool {
        *self == Report::objection(self.cause) && self.cause != FailureCause::InvalidInput
    }

    /// Whether the prover might have proved the job in this `time`.
    fn pleads_for(&self, time: Span) -> bool {
        self.cause == FailureCause::OutOfTime && self.time_allowed < time
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    number: u32,
    pub prover: Address,
    stake: Amount,
    drawn_by: Weight,
    pub turn: Turn,
    /// From this time on it is silent, unless it has reported.
    awaited_until: LeaseTime,
}

/// How far the asking of a member has come. A silent member is still asked once, if it can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Turn {
    /// It waits for one of its machines to have a free slot.
    NeedsSlot,
    /// It had one, but the job had as many leases as it may, or the fleet as much overtime.
    NeedsRoom,
    /// It has had an offer of the job.
    Asked,
    /// None of its idle machines may take the job at present. Its time runs on.
    Barred,
    /// None of its machines is willing to take the job. While that lasts it counts for nothing.
    Unwilling,
}

/// The provers, as far as they could be asked about one batch.
#[derive(Clone, Copy)]
pub(super) struct Candidates<'a> {
    pub provers: &'a Provers,
    pub rollups: &'a Rollups,
    pub system: SystemName,
    pub requirements: Requirements,
    /// A machine that has been out of service from before this time has gone for good.
    pub since: LeaseTime,
}

impl Candidates<'_> {
    fn is_willing(self, prover: Address) -> bool {
        self.provers.get(prover).is_willing(self.system, self.requirements, self.since)
    }

    fn is_in_overtime(self, prover: Address) -> bool {
        self.provers.get(prover).works_only_overtime(self.rollups)
    }
}

pub(super) enum Finding {
    Failing(FailureCause),
    /// The seats are drawn afresh. Either the job needs more time, or most provers are silent, and
    /// some may have come back since, or gone for good.
    Undecided,
    /// The panel goes on, and needs another look at this time.
    NotBefore(LeaseTime),
}

/// Some of a panel's members.
#[derive(Clone, Copy, Default)]
struct Count {
    by_stake: usize,
    by_head: usize,
    stake: Amount,
}

impl Count {
    fn heads(self) -> usize {
        self.by_stake + self.by_head
    }

    fn add(&mut self, seat: &Seat) {
        self.stake = Amount(self.stake.0.saturating_add(seat.stake.0));
        match seat.drawn_by {
            Weight::Stake => self.by_stake += 1,
            Weight::Head => self.by_head += 1,
        }
    }
}

#[derive(Default)]
struct Roll {
    reported: Count,
    silent: Count,
    awaited: Count,
    /// How many of the reports speak only for their machines. None count once the patience has run out.
    grounds_for_search: usize,
}

impl Roll {
    fn is_search(&self) -> bool {
        2 * self.grounds_for_search > self.reported.heads()
    }

    /// How to draw the next member, unless there are enough if all that are awaited report.
    fn vacancy(&self) -> Option<Weight> {
        let is_short = self.reported.by_head + self.awaited.by_head < SEARCH_SEATS;
        self.vacancy_for_vote().or((self.is_search() && is_short).then_some(Weight::Head))
    }

    fn vacancy_for_vote(&self) -> Option<Weight> {
        let Roll { reported, silent, awaited, .. } = self;
        let by_stake = SEATS.saturating_sub(reported.by_stake + awaited.by_stake);
        let by_head = (SEATS + REPORTS_FOR_SILENCE * silent.heads())
            .saturating_sub(reported.by_head + awaited.by_head);
        let weight = if by_stake >= by_head { Weight::Stake } else { Weight::Head };
        (by_stake + by_head > 0).then_some(weight)
    }

    /// Each answer, and each silence, lets one more member be awaited. Beyond the vote it takes
    /// [`SEATS`] answers, or a search would put all of the few large machines on one leaf.
    fn may_await_more(&self) -> bool {
        let earned = match self.vacancy_for_vote() {
            Some(_) => self.reported.heads() + self.silent.heads(),
            None => self.reported.heads() / SEATS,
        };
        self.awaited.heads() < MOST_AWAITED.min(1 + earned)
    }
}

impl Panel {
    pub(super) fn new(position: Position, system: SystemName, window: Span) -> Panel {
        let (seats, reports, overtime, has_heard_enough, alarm, began_at) = Default::default();
        Panel {
            position,
            system,
            seats,
            reports,
            overtime,
            window,
            has_heard_enough,
            alarm,
            began_at,
        }
    }

    /// A plea for time that its members already get says nothing new.
    pub(super) fn hear(&mut self, prover: Address, report: Report) {
        if !report.pleads_for(self.overtime) {
            self.reports.insert(prover, report);
        }
    }

    pub(super) fn dismiss_members(&mut self) {
        (self.seats, self.began_at, self.has_heard_enough) = (Vec::new(), None, false);
    }

    /// Works out how long each member is awaited. One that was asked is, until its lease is due.
    pub(super) fn call_the_roll(
        &mut self,
        contest: &Contest,
        now: LeaseTime,
        patience: Span,
        policy: Policy,
        candidates: Candidates<'_>,
    ) {
        let is_full = !contest.has_room(policy) || self.overtime > Span::ZERO;
        for seat in &mut self.seats {
            let own = contest.active().filter(|lease| lease.prover == seat.prover);
            let long_enough = own.filter(|lease| lease.terms.time_allowed >= self.overtime);
            let due_at = long_enough.map(|lease| lease.terms.due_at).min();
            if seat.turn != Turn::Asked && due_at.is_some() {
                seat.ask();
            }
            match seat.turn {
                // A later lease of the same prover must not buy it more time.
                Turn::Asked => {
                    seat.awaited_until = seat.awaited_until.min(due_at.unwrap_or_default())
                }
                _ if !candidates.is_willing(seat.prover) => seat.pass_over(),
                // Nor must a change of its conditions.
                Turn::Unwilling => seat.turn = Turn::Barred,
                Turn::NeedsRoom if is_full => seat.awaited_until = now + turn(patience),
                Turn::NeedsSlot | Turn::NeedsRoom | Turn::Barred => {}
            }
        }
    }

    /// Draws the members that are wanted now, and says where the panel stands.
    pub(super) fn deliberate(
        &mut self,
        lottery: &mut Lottery,
        candidates: Candidates<'_>,
        now: LeaseTime,
        patience: Span,
    ) -> Finding {
        // In the order of the draw, since a liar can answer sooner than the others.
        let heard = self.seats.iter().take_while(|seat| !self.is_awaited(seat, now));
        let by_head = heard.filter(|seat| seat.drawn_by == Weight::Head);
        if self.pleas_lead_by(SEATS, by_head) && self.grant_overtime() {
            return Finding::Undecided;
        }
        let patient_until = *self.began_at.get_or_insert(now) + patience;
        let Some(roll) = self.fill_vacancies(lottery, candidates, now, patience) else {
            return Finding::NotBefore(now);
        };

        let unanswered = self.seats.iter().filter(|seat| !self.reports.contains_key(&seat.prover));
        if let Some(at) = unanswered.map(|seat| seat.awaited_until).filter(|&at| now < at).min() {
            return Finding::NotBefore(at);
        }
        // Nobody is awaited, so a vacancy means that nobody is left to draw.
        let has_asked_all = roll.vacancy().is_some();
        let do_most_plead = has_asked_all && self.pleas_lead_by(0, self.seats.iter());
        if do_most_plead && self.grant_overtime() {
            return Finding::Undecided;
        }
        let has_heads = !has_asked_all || roll.reported.heads() > roll.silent.heads();
        let has_stake = roll.reported.stake > roll.silent.stake;
        let may_outvote = has_stake && !(roll.is_search() && roll.silent.heads() > 0);
        match self.most_common_cause() {
            Some(cause) if has_heads && (may_outvote || now >= patient_until) => {
                if std::mem::replace(&mut self.has_heard_enough, true) {
                    Finding::Failing(cause)
                } else if do_most_plead && self.grant_overtime() {
                    Finding::Undecided
                } else {
                    self.deliberate(lottery, candidates, now, patience)
                }
            }
            _ if now < patient_until => Finding::NotBefore(patient_until),
            _ => {
                self.grant_overtime();
                Finding::Undecided
            }
        }
    }

    /// Draws members until enough are awaited, and counts them all. Gives nothing if it has yet to finish.
    fn fill_vacancies(
        &mut self,
        lottery: &mut Lottery,
        candidates: Candidates<'_>,
        now: LeaseTime,
        patience: Span,
    ) -> Option<Roll> {
        let mut roll = Roll::default();
        let is_patient = self.began_at.is_some_and(|at| now < at + patience);
        self.seats.iter().for_each(|seat| self.count(seat, candidates, now, is_patient, &mut roll));
        for _ in 0..MOST_DRAWS {
            let seated = self.seats.iter().map(|seat| seat.number);
            let vacancy = roll.vacancy().filter(|_| roll.may_await_more());
            let drawn = vacancy.and_then(|by| {
                lottery.draw(self.system, candidates.requirements.needs, by, seated)
            });
            let Some((drawn_by, number)) = vacancy.zip(drawn) else { return Some(roll) };
            let mut seat = Seat {
                number,
                prover: candidates
                    .provers
                    .address(number)
                    .expect("only provers are in the lottery"),
                stake: lottery.stake(self.system, number),
                drawn_by,
                turn: Turn::NeedsSlot,
                awaited_until: now + turn(patience),
            };
            if !candidates.is_willing(seat.prover) {
                seat.pass_over();
            }
            self.count(&seat, candidates, now, is_patient, &mut roll);
            self.seats.push(seat);
        }
        None
    }

    /// A sample needs a `lead`, or a minority would often have half of it by chance.
    fn pleas_lead_by<'a>(&self, lead: usize, seats: impl Iterator<Item = &'a Seat>) -> bool {
        let answers = Vec::from_iter(seats.filter_map(|seat| self.reports.get(&seat.prover)));
        let pleas = answers.iter().filter(|report| report.pleads_for(self.window)).count();
        2 * pleas >= answers.len() + lead
    }

    /// Gives the next panel longer leases, if this one has heard enough, and has any plea.
    fn grant_overtime(&mut self) -> bool {
        let answers = self.seats.iter().filter_map(|seat| self.reports.get(&seat.prover));
        let pleas = answers.filter(|it| self.has_heard_enough && it.pleads_for(self.window));
        let mut leases = Vec::from_iter(pleas.map(|plea| plea.time_allowed));
        leases.sort();
        let Some(usual) = leases.get(leases.len() / 2) else { return false };
        self.overtime = usual.scaled(OVERTIME_GROWTH, 1).min(self.window);
        self.reports.retain(|_, report| !report.pleads_for(self.overtime));
        true
    }

    fn is_awaited(&self, seat: &Seat, now: LeaseTime) -> bool {
        now < seat.awaited_until && !self.reports.contains_key(&seat.prover)
    }

    /// The member's report, unless it is a plea that counts as silence by now.
    fn report(&self, seat: &Seat) -> Option<&Report> {
        let counts = |report: &&Report| !(self.has_heard_enough && report.pleads_for(self.window));
        self.reports.get(&seat.prover).filter(counts)
    }

    fn count(
        &self,
        seat: &Seat,
        candidates: Candidates<'_>,
        now: LeaseTime,
        is_patient: bool,
        roll: &mut Roll,
    ) {
        match self.report(seat) {
            Some(report) => {
                roll.reported.add(seat);
                roll.grounds_for_search +=
                    usize::from(is_patient && report.speaks_only_for_its_machine());
            }
            None if seat.turn == Turn::Unwilling => {}
            None if self.is_awaited(seat, now) => roll.awaited.add(seat),
            None if !self.has_heard_enough && candidates.is_in_overtime(seat.prover) => {}
            None => roll.silent.add(seat),
        }
    }

    fn most_common_cause(&self) -> Option<FailureCause> {
        let mut tally: Vec<(FailureCause, usize)> = Vec::new();
        for &Report { cause, .. } in self.seats.iter().filter_map(|seat| self.report(seat)) {
            match tally.iter_mut().find(|it| it.0 == cause) {
                Some((_, count)) => *count += 1,
                None => tally.push((cause, 1)),
            }
        }
        tally.into_iter().max_by_key(|&(_, count)| count).map(|(cause, _)| cause)
    }
}

impl Seat {
    /// It has the job, or is about to. The next roll call finds when its lease is due.
    pub(super) fn ask(&mut self) {
        (self.turn, self.awaited_until) = (Turn::Asked, LeaseTime(u64::MAX));
    }

    fn pass_over(&mut self) {
        (self.turn, self.awaited_until) = (Turn::Unwilling, LeaseTime::default());
    }
}

fn turn(patience: Span) -> Span {
    patience.scaled(1, TURN_DIVISOR).max(Span(1))
}
