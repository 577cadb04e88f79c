//! The checker must pass a true history, and fail it once any one lie is told in it.

mod batches;
mod giving_up;
mod leases;
mod money;
mod notices;
mod spans;

use std::sync::LazyLock;
use std::time::Duration;

use coppice_market::{
    BatchChange, Entry, LeaseId, LeaseOutcome, Policy, Pot, Reason, RollupEvent, Rules, Span,
};
use coppice_proof::{Address, Sequence};

use crate::history::{Extent, Fact, Observation, Step};
use crate::report::{Judge, Report, Run};
use crate::scenario::{Overrides, Scenario};
use crate::sim;

/// It has every kind of observation: rewards, both kinds of slash, late marks and refusals.
const SCENARIO: &str = r#"
    duration = "100s"
    work = { leaf = "2s", merge = "1s" }
    network = { rtt = "20ms" }
    rollups = [{ name = "tern", every = "10s", transactions = 9, window = "20s", backlog_limit = 2 }]
    provers = [{ name = "fleet", count = 150, stake = 10, stall = 0.01, forge = 0.01 }]
    faults = [{ at = "90s", duration = "2s", kind = "kill", target = "all" }]
"#;

static TRUTH: LazyLock<History> = LazyLock::new(|| played(SCENARIO));

fn played(scenario: &str) -> History {
    played_under(scenario, Policy::Timeout)
}

fn played_under(scenario: &str, policy: Policy) -> History {
    let scenario = Scenario::parse(scenario, Overrides::default()).unwrap();
    // Long leases make the first batch late, and leave room to tell lies inside a lease's term.
    let lease_allowance = Span::seconds(13);
    let rules = Rules { policy, lease_allowance, ..Rules::default() };
    let run = sim::conditions(&scenario, &rules);
    let mut observations = Vec::new();
    sim::play(&run, |parcel| observations.extend(parcel));
    History { run, observations }
}

/// A history that a test may doctor.
#[derive(Clone)]
struct History {
    run: Run,
    observations: Vec<Observation>,
}

/// A lease and its holder.
type Holding = (LeaseId, Address);

const STRANGER: Address = Address([66; 20]);

fn truth() -> History {
    TRUTH.clone()
}

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl History {
    fn judge(mut self) -> Report {
        self.observations.sort_by_key(|observation| observation.at);
        let mut judge = Judge::new(self.run);
        self.observations.into_iter().for_each(|observation| judge.observe(observation));
        judge.finish()
    }

    #[track_caller]
    fn breaks(self, promise: &str, evidence: &str) {
        let violations = self.judge().violations;
        assert!(
            violations.iter().any(|it| it.promise == promise && it.evidence.contains(evidence)),
            "expected {promise}: {evidence}, but found {violations:#?}"
        );
    }

    #[track_caller]
    fn holds(self) {
        assert_eq!(self.judge().violations, []);
    }

    fn add(&mut self, at: Duration, fact: Fact) {
        self.observations.push(Observation { at, fact });
    }

    fn add_step(&mut self, at: Duration, (lease, prover): Holding, step: Step) {
        self.add(at, Fact::Lease { prover, machine: 0, lease, step });
    }

    fn remove(&mut self, unwanted: impl Fn(&Fact) -> bool) {
        self.observations.retain(|observation| !unwanted(&observation.fact));
    }

    /// The first fact that `pick` wants, with its time.
    fn first<'a, T>(
        &'a mut self,
        pick: impl Fn(&'a mut Fact) -> Option<T>,
    ) -> (&'a mut Duration, T) {
        let mut observations = self.observations.iter_mut();
        observations.find_map(|Observation { at, fact }| Some((at, pick(fact)?))).unwrap()
    }

    fn event(&mut self, change: BatchChange, number: u64) -> (&mut Duration, &mut RollupEvent) {
        self.first(|fact| match fact {
            Fact::Event { event, .. }
                if event.change == change && event.sequence() == Sequence(number) =>
            {
                Some(&mut **event)
            }
            _ => None,
        })
    }

    fn entry(&mut self, wanted: impl Fn(Reason) -> bool) -> (&mut Duration, &mut Entry) {
        self.first(|fact| match fact {
            Fact::Entry(entry) if wanted(entry.reason) => Some(&mut **entry),
            _ => None,
        })
    }

    /// Adds an entry at the end of the ledger.
    fn append_entry(&mut self, entry: Entry) {
        let (&mut at, serial) = self.first(|fact| match fact {
            Fact::LedgerEnded { entries } => Some(std::mem::replace(entries, *entries + 1)),
            _ => None,
        });
        let fact = Fact::Entry(Box::new(Entry { serial, ..entry }));
        let end =
            self.observations.iter().position(|it| matches!(it.fact, Fact::LedgerEnded { .. }));
        self.observations.insert(end.unwrap(), Observation { at, fact });
    }

    /// The first lease that ended in a wanted way, and when its prover heard.
    fn lease(&mut self, wanted: impl Fn(LeaseOutcome) -> bool) -> (Duration, Holding) {
        let (at, holding) = self.first(|fact| match *fact {
            Fact::Lease { prover, lease, step: Step::Ended(outcome), .. } if wanted(outcome) => {
                Some((lease, prover))
            }
            _ => None,
        });
        (*at, holding)
    }

    fn won_lease(&mut self) -> (Duration, Holding) {
        self.lease(|outcome| matches!(outcome, LeaseOutcome::Won { .. }))
    }

    fn expired_lease(&mut self) -> (Duration, Holding) {
        self.lease(|outcome| matches!(outcome, LeaseOutcome::Expired { .. }))
    }

    fn step(&mut self, of: Holding, wanted: impl Fn(Step) -> bool) -> (&mut Duration, &mut Step) {
        self.first(|fact| match fact {
            Fact::Lease { lease, step, .. } if *lease == of.0 && wanted(*step) => Some(step),
            _ => None,
        })
    }

    fn remove_steps(&mut self, of: Holding, unwanted: impl Fn(Step) -> bool) {
        self.remove(|fact| {
            matches!(fact, Fact::Lease { lease, step, .. } if *lease == of.0 && unwanted(*step))
        });
    }
}

fn offered(time_allowed: Span) -> Step {
    Step::Offered { time_allowed, extent: Extent::SINGLE }
}

fn is_reward(reason: Reason) -> bool {
    matches!(reason, Reason::Reward(_))
}

fn is_ending(step: Step) -> bool {
    matches!(step, Step::Ended(_))
}

#[test]
fn the_true_history_breaks_nothing_though_much_went_wrong_in_it() {
    let report = truth().judge();
    assert_eq!(report.violations, []);
    assert!(report.service.late > 0 && report.service.refused > 0);
    assert!(report.provers["fleet"].slashed.0 > 0);
}

#[test]
fn an_unanswered_request_may_have_had_either_outcome() {
    let mut history = truth();
    history.remove(|fact| {
        matches!(fact, Fact::Lease { step: Step::Leased { .. } | Step::Ended(_), .. })
    });
    history.holds();
}

#[test]
fn the_ledger_may_be_read_long_afterwards_and_twice() {
    let mut history = truth();
    let end = history.observations.last().unwrap().at;
    let is_audit = |it: &mut Observation| matches!(it.fact, Fact::Entry(_) | Fact::Slash(_));
    let audit: Vec<_> = history.observations.extract_if(.., is_audit).collect();
    let audit = audit.into_iter().map(|observation| Observation { at: end, ..observation });
    history.observations.splice(..0, audit.clone().chain(audit));
    history.holds();
}

#[test]
fn the_records_of_two_shares_merge_into_the_whole() {
    let is_far = |it: &Observation| match it.fact {
        Fact::Lease { prover, .. } | Fact::Joined { prover, .. } => prover.0[0] < 128,
        _ => false,
    };
    let History { run, observations } = truth();
    let (far, near): (Vec<_>, Vec<_>) = observations.into_iter().partition(is_far);
    History { run: run.clone(), observations: near.clone() }.holds();

    let merged: Vec<_> = crate::history::merge([far, near]).collect();
    assert!(merged.is_sorted_by_key(|observation| observation.at));
    assert_eq!(History { run, observations: merged }.judge(), truth().judge());
}

#[test]
fn a_flood_of_violations_is_cut_short() {
    let mut history = truth();
    history.remove(|fact| matches!(fact, Fact::Lease { step: Step::Delivering { .. }, .. }));
    let violations = history.judge().violations;
    let unpaid: Vec<_> = violations.iter().filter(|it| it.promise == "paid_once").collect();
    assert_eq!(unpaid.len(), 21);
    assert!(unpaid[20].evidence.ends_with("more"));
}
