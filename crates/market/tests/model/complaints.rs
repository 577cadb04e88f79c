//! Five members, and when they depose their leader.
//!
//! Either the leader censors the streams of one or two members, or it is honest and two followers
//! lie: they complain for no reason, and ask the others to submit whatever they like. An honest
//! leader logs all that it can within a tick, unless the log is overloaded.

use stateright::{Model, Property};

use crate::broken;

const MEMBERS: usize = 5;
const MAJORITY: usize = MEMBERS / 2 + 1;
/// In ticks unlogged: when a member sends its segment to the others, and when anybody complains.
const OVERDUE: u8 = 1;
const TIMEOUT: u8 = 3;
/// The last tick that is explored. A censor is deposed by then.
const END: u8 = OVERDUE + TIMEOUT + 1;

const CENSOR_DEPOSED: &str = "a censor is deposed in time";
const NO_COMPLAINT: &str = "no honest member complains about an honest leader";
const NO_ELECTION: &str = "an honest leader is not deposed";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A member sends its overdue segments to every member, and each submits them.
    Relay,
    /// It takes a majority's complaints.
    Majority,
    /// A member submits only segments that are well signed, small enough, and next in their stream.
    Verify,
    /// It stops waiting once the stream has taken another segment in their place.
    DropIfForked,
    /// The timeouts do not run while the member's own log is slow.
    PauseInOverload,
}

#[derive(Clone, Copy, Debug)]
struct Leader {
    /// How many members' streams it drops. It is honest if none.
    censors: usize,
    without: Option<Rule>,
}

/// Segments that a member has submitted for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Relayed {
    Sound,
    /// Forged, oversized or out of turn: no leader could have them taken.
    Unloggable,
    /// Sound when they came, but their author has since had others logged under their serials.
    Forked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Follower {
    is_censored: bool,
    /// For how long its oldest segment has been unlogged.
    own: Option<u8>,
    relay: Option<(Relayed, u8)>,
    has_complained: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: u8,
    honest: Vec<Follower>,
    false_complaints: usize,
    is_overloaded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Sign(usize),
    LogOwn(usize),
    LogRelay(usize),
    Offer(usize, Relayed),
    Fork,
    FalseComplaint,
    ToggleOverload,
}

impl Leader {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// With a censor nobody else lies. An honest leader and two liars leave two honest followers.
    fn liars(&self) -> usize {
        if self.censors > 0 { 0 } else { MEMBERS - MAJORITY }
    }

    fn is_deposed(&self, state: &State) -> bool {
        let honest = state.honest.iter().filter(|it| it.has_complained).count();
        honest + state.false_complaints >= if self.has(Rule::Majority) { MAJORITY } else { 2 }
    }

    fn tick(&self, state: &mut State) {
        state.now += 1;
        if state.is_overloaded && self.has(Rule::PauseInOverload) {
            return;
        }
        for it in &mut state.honest {
            for age in it.own.iter_mut().chain(it.relay.as_mut().map(|(_, age)| age)) {
                *age += 1;
                it.has_complained |= *age >= TIMEOUT;
            }
        }
        let is_sent = state.honest.iter().any(|it| it.is_censored && it.own >= Some(OVERDUE));
        for it in state.honest.iter_mut().filter(|_| is_sent && self.has(Rule::Relay)) {
            it.relay.get_or_insert((Relayed::Sound, 0));
        }
    }
}

impl Model for Leader {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let follower = |place| Follower {
            is_censored: place < self.censors,
            own: Some(0),
            relay: None,
            has_complained: false,
        };
        let honest = (0..MEMBERS - 1 - self.liars()).map(follower).collect();
        vec![State { now: 0, honest, false_complaints: 0, is_overloaded: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_honest = self.censors == 0;
        for (place, it) in state.honest.iter().enumerate() {
            if it.own.is_some() && !it.is_censored {
                steps.push(Step::LogOwn(place));
            }
            if is_honest && matches!(it.relay, Some((Relayed::Sound, _))) {
                steps.push(Step::LogRelay(place));
            }
        }
        if state.now < END && (!is_honest || state.is_overloaded || steps.is_empty()) {
            steps.push(Step::Tick);
        }
        for (place, it) in state.honest.iter().enumerate() {
            steps.extend(it.own.is_none().then_some(Step::Sign(place)));
            if is_honest && it.relay.is_none() {
                steps.push(Step::Offer(place, Relayed::Sound));
                steps.extend(
                    (!self.has(Rule::Verify)).then_some(Step::Offer(place, Relayed::Unloggable)),
                );
            }
        }
        steps.extend((state.false_complaints < self.liars()).then_some(Step::FalseComplaint));
        if is_honest {
            steps.extend([Step::Fork, Step::ToggleOverload]);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick => self.tick(&mut state),
            Step::Sign(place) => state.honest[place].own = Some(0),
            Step::LogOwn(place) => state.honest[place].own = None,
            Step::LogRelay(place) => state.honest[place].relay = None,
            Step::Offer(place, segments) => state.honest[place].relay = Some((segments, 0)),
            Step::Fork => state.honest.iter_mut().for_each(|it| {
                let kept = it.relay.filter(|_| !self.has(Rule::DropIfForked));
                it.relay = kept.map(|(_, age)| (Relayed::Forked, age));
            }),
            Step::FalseComplaint => state.false_complaints += 1,
            Step::ToggleOverload => state.is_overloaded ^= true,
        }
        state.honest.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.censors > 0 {
            let in_time = |leader: &Leader, it: &State| it.now < END || leader.is_deposed(it);
            return vec![Property::always(CENSOR_DEPOSED, in_time)];
        }
        vec![
            Property::<Self>::always(NO_COMPLAINT, |_, it| {
                !it.honest.iter().any(|it| it.has_complained)
            }),
            Property::<Self>::always(NO_ELECTION, |leader, it| !leader.is_deposed(it)),
        ]
    }
}

#[test]
fn a_censor_is_deposed_and_neither_two_liars_nor_overload_depose_an_honest_leader() {
    for censors in 0..=2 {
        assert_eq!(broken(Leader { censors, without: None }), [""; 0], "{censors} censored");
    }
}

#[test]
fn every_rule_of_complaining_is_needed() {
    for (rule, censors, property) in [
        (Rule::Relay, 2, CENSOR_DEPOSED),
        (Rule::Majority, 0, NO_ELECTION),
        (Rule::Verify, 0, NO_ELECTION),
        (Rule::DropIfForked, 0, NO_ELECTION),
        (Rule::PauseInOverload, 0, NO_ELECTION),
    ] {
        assert!(broken(Leader { censors, without: Some(rule) }).contains(&property), "{rule:?}");
    }
}
