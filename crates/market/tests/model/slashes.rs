//! One lease from the moment of its expiry, with one lying member.
//!
//! If the liar leads, it chooses when each record is logged, and may keep the log from any minority.
//! As a holder it takes the prover's bytes and then says what it likes. Time passes in ticks, and
//! only once all that the network promises for that tick has happened.

use stateright::{Model, Property};

use crate::broken;

/// In ticks past expiry: the margin, and the margin of a lease on which some member has a receipt.
const MARGIN: u8 = 2;
const LONG_MARGIN: u8 = 4;
/// The ticks in service that a member needs to get a copy.
const QUICK_COPY: u8 = MARGIN - 1;
const SLOW_COPY: u8 = LONG_MARGIN - 1;
/// The last tick that is explored.
const END: u8 = LONG_MARGIN + 1;

const HONEST_SAFE: &str = "an honest prover is not slashed";
const STALLER_SLASHED: &str = "a staller is slashed within the long margin";
const OFFERS_FLOW: &str = "a proof that no honest member has slows no offer";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A member's records are taken only in order.
    InOrder,
    /// A slash needs a majority that has cleared the margin *and* has no receipt.
    MajorityWithoutReceipt,
    /// That majority is awaited for as long as it takes.
    NoUpperLimit,
    /// A proof that arrives after expiry still gets a receipt.
    LateProofsCount,
    /// Holders keep asking the other members to take a copy.
    HoldersAsk,
    /// A prover with no decision keeps sending to the other members.
    ProverResends,
    /// A member that returns to service clears nothing for one margin.
    Probation,
    /// Any member's receipt lengthens the margin.
    LongMargin,
    /// It does no more than that.
    ReceiptOnlyDelays,
    /// A member clears nothing while it knows of another's unlogged segment.
    HoldForUnlogged,
    /// Offers slow only for proofs that a majority has received.
    MajoritySlowsOffers,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Prover {
    /// Sends to a majority, the liar among them, and leaves.
    Leaves,
    /// The same, but stays, since its honest holders may crash.
    Stays,
    Stalls,
}

#[derive(Clone, Copy, Debug)]
struct Lease {
    members: usize,
    prover: Prover,
    copy_ticks: u8,
    /// Whether an unlogged receipt reaches the other members within a tick. In an overload it does not.
    relays: bool,
    /// How often the leader may keep the log from a member. If the prover stays, that is a crash.
    outages: u8,
    without: Option<Rule>,
}

/// An honest member. Its stream has a receipt or not, and readings that clear 0, 1 or 2 margins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// If it has the proof, how many margins it had cleared by then.
    receipt_after: Option<u8>,
    cleared: u8,
    has_logged_receipt: bool,
    logged_cleared: u8,
    in_service: bool,
    /// Ticks in service while somebody was sending it the proof.
    copying: u8,
    /// Ticks of probation left.
    probation: u8,
    /// Its receipt has been unlogged for a tick, so it has sent that segment to every member.
    is_overdue: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: u8,
    /// Sorted, since they differ only by their state.
    honest: Vec<Member>,
    liar_has_receipt: bool,
    outages_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Clear(usize),
    LogReading(usize),
    LogReceipt(usize),
    Leave(usize),
    Return(usize),
    FalseReceipt,
}

impl Lease {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.members / 2 + 1
    }

    fn receipts(state: &State) -> usize {
        let honest = state.honest.iter().filter(|it| it.has_logged_receipt).count();
        honest + usize::from(state.liar_has_receipt)
    }

    /// The market's rule. The liar clears every margin to harm an honest prover, and none for a staller.
    fn is_slashed(&self, state: &State) -> bool {
        let receipts = Lease::receipts(state);
        let margins = if receipts > 0 && self.has(Rule::LongMargin) { 2 } else { 1 };
        let counts = |cleared, has_receipt: bool| {
            cleared >= margins && !(has_receipt && self.has(Rule::MajorityWithoutReceipt))
        };
        let honest =
            state.honest.iter().filter(|it| counts(it.logged_cleared, it.has_logged_receipt));
        let liar = self.prover != Prover::Stalls && counts(2, state.liar_has_receipt);
        let is_out_of_time = state.now == END && !self.has(Rule::NoUpperLimit);
        let is_spared =
            receipts >= if self.has(Rule::ReceiptOnlyDelays) { self.majority() } else { 1 };
        (honest.count() + usize::from(liar) >= self.majority() || is_out_of_time) && !is_spared
    }

    /// How many margins `member` may say that it has cleared. It makes one reading at a time.
    fn may_clear(&self, state: &State, member: &Member) -> u8 {
        let is_held = state.honest.iter().any(|it| it.is_overdue && it.in_service);
        let may = member.in_service
            && member.cleared == member.logged_cleared
            && (member.probation == 0 || !self.has(Rule::Probation))
            && (!is_held || !self.has(Rule::HoldForUnlogged));
        u8::from(may) * (u8::from(state.now >= MARGIN) + u8::from(state.now >= LONG_MARGIN))
    }

    fn tick(&self, state: &mut State) {
        let has_holder = state.honest.iter().any(|it| it.receipt_after.is_some());
        let is_sent = match self.prover {
            Prover::Stalls => false,
            Prover::Stays if self.has(Rule::ProverResends) => true,
            _ => has_holder && self.has(Rule::HoldersAsk),
        };
        state.now += 1;
        for member in state.honest.iter_mut().filter(|it| it.in_service) {
            member.probation = member.probation.saturating_sub(1);
            member.is_overdue =
                self.relays && member.receipt_after.is_some() && !member.has_logged_receipt;
            if is_sent && member.receipt_after.is_none() && self.has(Rule::LateProofsCount) {
                member.copying += 1;
                if member.copying == self.copy_ticks {
                    member.receipt_after = Some(member.cleared);
                }
            }
        }
    }

    /// What the member at `place`, or the leader on its behalf, may do next.
    fn steps_of(&self, state: &State, place: usize) -> impl Iterator<Item = Step> + use<> {
        let (it, any_order) = (state.honest[place], !self.has(Rule::InOrder));
        let unlogged_receipt = it.receipt_after.filter(|_| !it.has_logged_receipt);
        let receipt_is_next = unlogged_receipt.is_some_and(|after| after <= it.logged_cleared);
        let absent = state.honest.iter().filter(|it| !it.in_service).count();
        [
            (Step::Clear(place), self.may_clear(state, &it) > it.cleared),
            (
                Step::LogReading(place),
                it.cleared > it.logged_cleared && (any_order || !receipt_is_next),
            ),
            (Step::LogReceipt(place), receipt_is_next),
            (
                Step::Leave(place),
                it.in_service && state.outages_left > 0 && absent < self.members / 2,
            ),
            (Step::Return(place), !it.in_service),
        ]
        .into_iter()
        .filter_map(|(step, is_possible)| is_possible.then_some(step))
    }
}

impl Model for Lease {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let holders = if self.prover == Prover::Stalls { 0 } else { self.majority() - 1 };
        let member = |place| Member {
            receipt_after: (place < holders).then_some(0),
            cleared: 0,
            has_logged_receipt: false,
            logged_cleared: 0,
            in_service: true,
            copying: 0,
            probation: 0,
            is_overdue: false,
        };
        let honest = (0..self.members - 1).map(member).collect();
        vec![State { now: 0, honest, liar_has_receipt: false, outages_left: self.outages }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..state.honest.len()).flat_map(|place| self.steps_of(state, place)));
        // A staller is judged under an honest leader, which logs each reading within its tick.
        if state.now < END && (self.prover != Prover::Stalls || steps.is_empty()) {
            steps.push(Step::Tick);
        }
        if !state.liar_has_receipt {
            steps.push(Step::FalseReceipt);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let honest = &mut state.honest;
        match step {
            Step::Clear(place) => honest[place].cleared = self.may_clear(before, &honest[place]),
            Step::LogReading(place) => honest[place].logged_cleared = honest[place].cleared,
            Step::LogReceipt(place) => {
                (honest[place].has_logged_receipt, honest[place].is_overdue) = (true, false);
            }
            Step::Leave(place) => {
                let it = &mut honest[place];
                (it.in_service, it.copying, it.is_overdue) = (false, 0, false);
                // A crash loses an unlogged receipt, and so all that follows it in the stream.
                if self.prover == Prover::Stays
                    && let Some(after) = it.receipt_after.take_if(|_| !it.has_logged_receipt)
                {
                    it.cleared = after.max(it.logged_cleared);
                }
                state.outages_left -= 1;
            }
            Step::Return(place) => {
                (honest[place].in_service, honest[place].probation) = (true, MARGIN)
            }
            Step::FalseReceipt => state.liar_has_receipt = true,
            Step::Tick => self.tick(&mut state),
        }
        state.honest.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.prover != Prover::Stalls {
            return vec![Property::<Self>::always(HONEST_SAFE, |lease, it| !lease.is_slashed(it))];
        }
        vec![
            Property::<Self>::always(STALLER_SLASHED, |lease, it| {
                it.now < END || lease.is_slashed(it)
            }),
            Property::<Self>::always(OFFERS_FLOW, |lease, it| {
                let needed =
                    if lease.has(Rule::MajoritySlowsOffers) { lease.majority() } else { 1 };
                Lease::receipts(it) < needed
            }),
        ]
    }
}

const STARVED: Lease = Lease {
    members: 5,
    prover: Prover::Leaves,
    copy_ticks: QUICK_COPY,
    relays: false,
    outages: 3,
    without: None,
};
const CRASHED: Lease = Lease { prover: Prover::Stays, ..STARVED };
const SLOW: Lease = Lease { copy_ticks: SLOW_COPY, relays: true, outages: 0, ..STARVED };
const STALLED: Lease = Lease { prover: Prover::Stalls, outages: 0, ..STARVED };

#[test]
fn one_liar_has_no_honest_prover_slashed_and_saves_no_staller() {
    for lease in [STARVED, CRASHED, SLOW, STALLED] {
        for members in [3, 5] {
            assert_eq!(broken(Lease { members, ..lease }), [""; 0], "{members} of {lease:?}");
        }
    }
}

#[test]
fn every_rule_of_slashing_is_needed() {
    for (rule, lease, property) in [
        (Rule::InOrder, STARVED, HONEST_SAFE),
        (Rule::MajorityWithoutReceipt, STARVED, HONEST_SAFE),
        (Rule::NoUpperLimit, STARVED, HONEST_SAFE),
        (Rule::LateProofsCount, STARVED, HONEST_SAFE),
        (Rule::HoldersAsk, STARVED, HONEST_SAFE),
        (Rule::Probation, STARVED, HONEST_SAFE),
        (Rule::ProverResends, CRASHED, HONEST_SAFE),
        (Rule::LongMargin, SLOW, HONEST_SAFE),
        (Rule::HoldForUnlogged, SLOW, HONEST_SAFE),
        (Rule::ReceiptOnlyDelays, STALLED, STALLER_SLASHED),
        (Rule::MajoritySlowsOffers, STALLED, OFFERS_FLOW),
    ] {
        assert_eq!(broken(Lease { without: Some(rule), ..lease }), [property], "{rule:?}");
    }
}

/// The limit that `docs/guarantees.md` states.
#[test]
fn against_a_leader_that_keeps_the_log_from_the_holders_a_copy_must_take_less_than_the_margin() {
    assert_eq!(broken(Lease { outages: 2, ..SLOW }), [HONEST_SAFE]);
}
