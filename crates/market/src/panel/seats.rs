//! Who sits on one panel, and when it has heard enough.
//!
//! **Until its batch's deadline, no job is failing while a member has not had it.** A member that has not
//! reported is *silent*: it is busy, away or stalling. It blocks the verdict, and is asked again. If any report
//! speaks only for its machine, the panel is a [search](super::roll), and every machine of every prover
//! must have had the job. A prover that is not willing to take it is passed over, as if never drawn.
//!
//! A silent member may want to hide an unprovable job, so in the end the [vote](super::roll) is enough, or a
//! majority of heads if nobody is left to draw. One that has let a lease of the job expire has had it, and
//! is outvoted in the last stretch before the deadline. Any other is at the deadline. Members that are first
//! drawn for a late batch get [such a stretch](crate::Rules::panel_patience) in place of the deadline.
//!
//! A report of running out of a lease that was shorter than the window is only a *plea* for more time.
//! No verdict rests on one: once the vote is complete, pleas count as silence. Any plea gets the time
//! that is left until the deadline. A new panel gets up to a whole window once:
//!
//! - the pleas by head are 16 more than the other answers by head,
//! - or nobody is left to draw, and half of all answers are pleas,
//! - or the deadline has passed, and only the pleas keep the panel from a verdict.
//!
//! So a minority can neither put a verdict off beyond the deadline by pleading, nor keep the time from a
//! job by giving another cause. A member that another job keeps in overtime is silent only as to the verdict.

use coppice_pages::{PagedMap, PagedSet};
use coppice_proof::{Address, Position, SystemName};
use serde::{Deserialize, Serialize};

use super::Report;
use super::lottery::{Lottery, Weight};
use super::member::{Candidates, Seat, Turn};
use super::roll::{Roll, SEATS};
use crate::batch::Contest;
use crate::lease::State;
use crate::{FailureCause, LeaseTime, Span};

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
    /// Each prover's latest report since it was opened.
    pub reports: PagedMap<Address, Report>,
    /// The machines from which those came. A standing objection names none.
    pub tried_on: PagedSet<(Address, u16)>,
    /// The least lease that a member gets. It is nothing until a panel has pleaded for time.
    pub overtime: Span,
    window: Span,
    /// Whether these members would have completed the vote, had their pleas counted.
    has_heard_enough: bool,
    /// Its entry among the alarms.
    pub alarm: LeaseTime,
    /// Until when a member can block a late batch's verdict. It is set when the first member is drawn.
    waits_until: Option<LeaseTime>,
}

/// The times at one look at a panel.
#[derive(Clone, Copy)]
pub(super) struct Look {
    pub now: LeaseTime,
    /// Nothing once the batch is late.
    pub to_deadline: Option<Span>,
    pub patience: Span,
}

impl Look {
    fn turn(self) -> Span {
        self.patience.scaled(1, TURN_DIVISOR).max(Span(1))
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

impl Panel {
    pub(super) fn new(position: Position, system: SystemName, window: Span) -> Panel {
        Panel {
            position,
            system,
            seats: Vec::new(),
            reports: PagedMap::default(),
            tried_on: PagedSet::default(),
            overtime: Span::ZERO,
            window,
            has_heard_enough: false,
            alarm: LeaseTime::default(),
            waits_until: None,
        }
    }

    /// Whether most of those who were asked have failed, so that no estimate holds for the job.
    pub(super) fn has_doubts(&self) -> bool {
        self.has_heard_enough || self.overtime > Span::ZERO
    }

    /// A plea for time that its members already get says nothing new.
    pub(super) fn hear(&mut self, prover: Address, report: Report) {
        if !report.pleads_for(self.overtime) {
            self.reports.insert(prover, report);
        }
    }

    pub(super) fn dismiss_members(&mut self) {
        (self.seats, self.waits_until, self.has_heard_enough) = (Vec::new(), None, false);
    }

    /// Works out how long each member is awaited. One that was asked is, until its lease is due.
    pub(super) fn call_the_roll(
        &mut self,
        contest: &Contest,
        look: Look,
        has_room: bool,
        candidates: Candidates<'_>,
    ) {
        let is_full = !has_room || self.overtime > Span::ZERO;
        for seat in &mut self.seats {
            let own = contest.active().filter(|lease| lease.prover == seat.prover);
            let long_enough = own.filter(|lease| lease.terms.time_allowed >= self.overtime);
            let due_at = long_enough.map(|lease| lease.terms.due_at).min();
            if seat.turn != Turn::Asked && due_at.is_some() {
                seat.ask();
            }
            let mut all = contest.leases.iter().filter(|lease| lease.prover == seat.prover);
            seat.has_stalled |= all.any(|lease| matches!(lease.state, State::Expired { .. }));
            match seat.turn {
                // A later lease of the same prover must not buy it more time.
                Turn::Asked => {
                    seat.awaited_until = seat.awaited_until.min(due_at.unwrap_or_default())
                }
                _ if !candidates.is_willing(seat.prover) => seat.pass_over(),
                // Nor must a change of its conditions.
                Turn::Unwilling => seat.turn = Turn::Barred,
                Turn::NeedsRoom if is_full => seat.await_until(look.now + look.turn()),
                Turn::NeedsSlot | Turn::NeedsRoom | Turn::Barred => {}
            }
        }
    }

    /// Draws the members that are wanted now, and says where the panel stands.
    pub(super) fn deliberate(
        &mut self,
        contest: &Contest,
        lottery: &mut Lottery,
        candidates: Candidates<'_>,
        look: Look,
    ) -> Finding {
        let now = look.now;
        // In the order of the draw, since a liar can answer sooner than the others.
        let heard = self.seats.iter().take_while(|seat| !self.is_awaited(seat, now));
        let by_head = heard.filter(|seat| seat.drawn_by == Weight::Head);
        if self.pleas_lead_by(SEATS, by_head) && self.grant_overtime(self.window) {
            return Finding::Undecided;
        }
        let time_left = self.time_to_wait(look);
        let is_search = self.reports.values().any(Report::speaks_only_for_its_machine);
        let is_searching = is_search && self.has_heard_enough && time_left.is_some();
        let Some(roll) = self.fill_vacancies(lottery, candidates, look, is_searching) else {
            return Finding::NotBefore(now);
        };
        let is_settled =
            time_left.is_none() && self.has_heard_enough && self.has_voted(candidates, now);
        let awaited = self.seats.iter().filter(|seat| !is_settled && self.is_awaited(seat, now));
        if let Some(at) = awaited.map(|seat| seat.awaited_until).min() {
            return Finding::NotBefore(time_left.map_or(at, |left| at.min(now + left)));
        }

        // Nobody is awaited, so a vacancy means that nobody is left to draw.
        let has_asked_all = !is_settled && roll.vacancy().is_some();
        let do_most_plead = has_asked_all && self.pleas_lead_by(0, self.seats.iter());
        if do_most_plead && self.grant_overtime(self.window) {
            return Finding::Undecided;
        }
        let has_heads = !has_asked_all || roll.reported.heads() > roll.silent.heads();
        let cause = self.most_common_cause().filter(|_| has_heads);
        if cause.is_some() && !std::mem::replace(&mut self.has_heard_enough, true) {
            return self.deliberate(contest, lottery, candidates, look);
        }
        // A late batch's verdict is not put off once members have had whole windows.
        let is_long_overdue = look.to_deadline.is_none() && self.overtime == self.window;
        let Some(time_left) = time_left.filter(|_| !(is_long_overdue && cause.is_some())) else {
            return cause.map(Finding::Failing).unwrap_or_else(|| {
                self.grant_overtime(self.window);
                Finding::Undecided
            });
        };
        let blocks = |seat| self.blocks(seat, contest, candidates, look, time_left);
        let blockers = Vec::from_iter(self.seats.iter().map(blocks));
        let have_all_had_it = (has_asked_all || !is_search) && !blockers.contains(&true);
        if let Some(cause) = cause.filter(|_| have_all_had_it) {
            return Finding::Failing(cause);
        }
        self.grant_overtime(time_left);
        self.remind(contest, &blockers);
        // Provers may join meanwhile, or go for good.
        Finding::NotBefore(now + time_left.min(look.turn()))
    }

    /// Whether the members up to some place in the draw complete the vote, so that the rest of a search can be
    /// dropped. It goes in the order of the draw, since a liar can answer sooner than the others.
    fn has_voted(&self, candidates: Candidates<'_>, now: LeaseTime) -> bool {
        let mut roll = Roll::default();
        self.seats.iter().any(|seat| {
            self.count(seat, candidates, now, &mut roll);
            roll.outvotes_the_rest()
        })
    }

    /// For how much longer a member can block the verdict, if at all.
    fn time_to_wait(&mut self, Look { now, to_deadline, patience }: Look) -> Option<Span> {
        let first = if to_deadline.is_some() { now } else { now + patience };
        let until = *self.waits_until.get_or_insert(first);
        to_deadline.or((now < until).then(|| until - now))
    }

    /// Whether the member may yet prove the job in the `time_left`, for all that the panel knows.
    fn blocks(
        &self,
        seat: &Seat,
        contest: &Contest,
        candidates: Candidates<'_>,
        look: Look,
        time_left: Span,
    ) -> bool {
        // One that has had the job is given up in the last stretch, once its earlier leases have ended.
        let last_stretch = (look.now + time_left).before(look.patience);
        let mut own = contest.active().filter(|lease| lease.prover == seat.prover);
        let has_a_chance =
            look.now < last_stretch || own.any(|it| it.terms.offered_at < last_stretch);
        let machines = || candidates.willing_machines(seat.prover);
        match self.reports.get(&seat.prover) {
            Some(report) if report.speaks_only_for_its_machine() => {
                machines().count() > 1
                    && machines().any(|it| !self.tried_on.contains(&(seat.prover, it)))
            }
            Some(report) => {
                report.pleads_for(time_left.min(self.window))
                    || report.pleads_for(self.window) && has_a_chance
            }
            None if seat.has_stalled => has_a_chance,
            None => seat.turn != Turn::Unwilling,
        }
    }

    /// Puts the `blockers` in line for the job, unless they have it or are waiting for their first turn.
    fn remind(&mut self, contest: &Contest, blockers: &[bool]) {
        for (seat, &blocks) in self.seats.iter_mut().zip(blockers) {
            let has_had_turn = seat.turn == Turn::Asked || self.reports.contains_key(&seat.prover);
            let mut own = contest.active().filter(|lease| lease.prover == seat.prover);
            if blocks && has_had_turn && !own.any(|lease| lease.terms.time_allowed >= self.overtime)
            {
                (seat.turn, seat.is_reminded) = (Turn::NeedsRoom, true);
            }
        }
    }

    /// Draws members until enough are awaited, and counts them all. Gives nothing if it has yet to finish.
    fn fill_vacancies(
        &mut self,
        lottery: &mut Lottery,
        candidates: Candidates<'_>,
        look: Look,
        is_searching: bool,
    ) -> Option<Roll> {
        let mut roll = Roll { is_searching, ..Roll::default() };
        self.seats.iter().for_each(|seat| self.count(seat, candidates, look.now, &mut roll));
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
                drawn_by,
                turn: Turn::NeedsSlot,
                awaited_until: look.now + look.turn(),
                is_reminded: false,
                has_stalled: false,
            };
            if !candidates.is_willing(seat.prover) {
                seat.pass_over();
            }
            self.count(&seat, candidates, look.now, &mut roll);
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

    /// Gives members longer leases, up to the `limit`, if the panel has heard enough and has any plea for that.
    fn grant_overtime(&mut self, limit: Span) -> bool {
        let limit = limit.min(self.window);
        let pleas = self.answers().filter(|it| self.has_heard_enough && it.pleads_for(limit));
        let mut leases = Vec::from_iter(pleas.map(|plea| plea.time_allowed));
        leases.sort();
        let Some(usual) = leases.get(leases.len() / 2) else { return false };
        self.overtime = usual.scaled(OVERTIME_GROWTH, 1).min(limit);
        self.reports.retain(|_, report| !report.pleads_for(self.overtime));
        true
    }

    /// The members' reports, pleas included.
    fn answers(&self) -> impl Iterator<Item = &Report> {
        self.seats.iter().filter_map(|seat| self.reports.get(&seat.prover))
    }

    fn is_awaited(&self, seat: &Seat, now: LeaseTime) -> bool {
        now < seat.awaited_until && !self.reports.contains_key(&seat.prover)
    }

    /// The member's report, unless it is a plea that counts as silence by now.
    fn report(&self, seat: &Seat) -> Option<&Report> {
        let counts = |report: &&Report| !(self.has_heard_enough && report.pleads_for(self.window));
        self.reports.get(&seat.prover).filter(counts)
    }

    fn count(&self, seat: &Seat, candidates: Candidates<'_>, now: LeaseTime, roll: &mut Roll) {
        match self.report(seat) {
            Some(_) => roll.reported.add(seat.drawn_by),
            None if seat.turn == Turn::Unwilling => {}
            None if self.is_awaited(seat, now) => roll.awaited.add(seat.drawn_by),
            None if !self.has_heard_enough && candidates.is_in_overtime(seat.prover) => {}
            None => roll.silent.add(seat.drawn_by),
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
