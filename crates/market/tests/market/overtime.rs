//! A job that takes far longer than declared gets the time, and an endless one is still reported.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::{Address, BatchId};

use crate::fleet::Fleet;
use crate::renewals::POLICIES;
use crate::world::*;

const HOUR: Span = Span::seconds(3_600);
const ENDLESS: u64 = 1 << 30;

/// What a dishonest prover does with a leaf of the rollup `hard`.
#[derive(Clone, Copy, Debug)]
enum Trick {
    Stall,
    Report(FailureCause),
    /// It pleads lack of time at once, and stalls on a lease that is long.
    PleadAndStall,
}

/// A measured fleet. Each leaf of the rollup `hard` takes `times` its work, or else runs out of memory.
struct Story {
    fleet: Fleet,
    times: Option<u64>,
    gang: BTreeMap<Address, Trick>,
    seen: usize,
    endings: BTreeMap<(Timestamp, LeaseId), (Assignment, Option<FailureCause>)>,
    longest_lease: Span,
}

impl Story {
    fn new(provers: u8, window: Span, times: Option<u64>) -> Story {
        Story::under(Policy::Race, provers, window, times)
    }

    fn under(policy: Policy, provers: u8, window: Span, times: Option<u64>) -> Story {
        let mut fleet = Fleet::under(policy, provers, Span(200));
        fleet.register("hard", window, false);
        fleet.prove("hard", 7, LEAF, MERGE);
        fleet.wait(Span::seconds(30));
        let (seen, (gang, endings, longest_lease)) = (fleet.world.events.len(), Default::default());
        Story { fleet, times, gang, seen, endings, longest_lease }
    }

    fn with_gang(mut self, count: usize, trick: Trick) -> Story {
        self.gang = self.fleet.honest.iter().take(count).map(|&it| (it, trick)).collect();
        self
    }

    /// The gang holds nearly all of the stake.
    fn rich(mut self) -> Story {
        for &prover in self.gang.keys() {
            self.fleet.world.order(prover, Instruction::Stake(STAKE.scaled(90, 1))).unwrap();
        }
        self
    }

    /// When the prover ends its lease, and with which report, unless it is with a proof.
    fn plan(&self, offer: &Assignment) -> Option<(Span, Option<FailureCause>)> {
        let (job, out_of_time) = (offer.lease.job, Some(FailureCause::OutOfTime));
        let last_moment = offer.time_allowed - Span::seconds(3);
        if job.batch.rollup.as_str() == "endless" {
            return Some((last_moment, out_of_time));
        } else if job.batch.rollup.as_str() != "hard" || !job.position.is_leaf() {
            return Some((Span(offer.work.0), None));
        }
        match (self.gang.get(&offer.prover()), self.times.map(|it| Span(it * offer.work.0))) {
            (Some(Trick::Stall), _) => None,
            (Some(&Trick::Report(cause)), _) => Some((Span::ZERO, Some(cause))),
            (Some(Trick::PleadAndStall), _) => {
                (offer.time_allowed < WINDOW).then_some((Span::ZERO, out_of_time))
            }
            (None, None) => Some((Span::seconds(5), Some(FailureCause::OutOfMemory))),
            (None, Some(takes)) if takes <= last_moment => Some((takes, None)),
            (None, Some(_)) => Some((last_moment, out_of_time)),
        }
    }

    fn step(&mut self) {
        let now = self.fleet.world.market.now();
        while let Some(event) = self.fleet.world.events.get(self.seen).cloned() {
            self.seen += 1;
            if let Event::Offered(offer) = event {
                self.fleet.claim(&offer);
                self.longest_lease = self.longest_lease.max(offer.time_allowed);
                if let Some((after, cause)) = self.plan(&offer) {
                    self.endings.insert((now + after, offer.lease), (*offer, cause));
                }
            }
        }
        self.fleet.world.wait_in_steps(Span(500), Span(500));
        while let Some(next) = self.endings.first_entry().filter(|it| it.key().0 <= now) {
            match next.remove() {
                (lease, None) => self.fleet.deliver(&lease),
                (lease, Some(cause)) => {
                    let report =
                        GiveBack { lease: lease.lease, terms: None, cause, objection: None };
                    _ = self.fleet.apply(Command::GiveBack(signed(lease.prover(), report)));
                }
            }
        }
    }

    fn outcome(&self, batch: BatchId) -> Option<BatchChange> {
        let market = &self.fleet.world.market;
        if market.rollup(batch.rollup).unwrap().next_final > batch.sequence {
            return Some(BatchChange::Final);
        }
        market.batch(batch).unwrap().record.failing.map(|_| BatchChange::Failing)
    }

    /// Submits a batch of so many `levels`. Returns which it was first, final or failing, and when.
    /// Kestrel sends a batch of two leaves `every` so often meanwhile.
    fn tell(&mut self, levels: u8, every: Option<Span>) -> (BatchChange, Span) {
        let began = self.fleet.world.market.now();
        let batch = self.fleet.submit("hard", levels, LEAF, MERGE);
        loop {
            let elapsed = self.fleet.world.market.now() - began;
            if let Some(outcome) = self.outcome(batch) {
                self.fleet.world.market.assert_consistent();
                return (outcome, elapsed);
            }
            assert!(elapsed < HOUR.scaled(10, 1), "it is neither final nor failing");
            if every.is_some_and(|every| elapsed.0.is_multiple_of(every.0)) {
                self.fleet.submit("sound", 1, LEAF, MERGE);
            }
            self.step();
        }
    }
}

#[test]
fn a_job_that_is_far_harder_than_declared_is_proved_in_its_window() {
    for (provers, times) in [(1, 30), (4, 30), (8, 100), (8, 250), (100, 30), (100, 100)] {
        let mut story = Story::new(provers, HOUR, Some(times));
        let (outcome, took) = story.tell(0, None);
        assert!(outcome == BatchChange::Final && took < HOUR, "{times} times on {provers} provers");
        assert!(story.fleet.world.slashes().is_empty());
    }
}

#[test]
fn a_job_that_takes_nearly_a_window_is_late_and_is_not_failing() {
    for provers in [4, 100] {
        assert_eq!(Story::new(provers, WINDOW, Some(55)).tell(0, None).0, BatchChange::Final);
    }
}

#[test]
fn no_minority_keeps_a_hard_job_from_its_overtime() {
    let lie = Trick::Report(FailureCause::OutOfMemory);
    for trick in [Trick::Stall, lie, Trick::Report(FailureCause::OutOfTime), Trick::PleadAndStall] {
        for (provers, gang) in [(9, 4), (100, 30)] {
            let mut story = Story::new(provers, HOUR.scaled(2, 1), Some(50)).with_gang(gang, trick);
            assert_eq!(story.tell(0, None).0, BatchChange::Final, "{gang} that {trick:?}");
            assert_eq!(story.fleet.late("hard"), 0, "{gang} that {trick:?}");
        }
    }
}

#[test]
fn an_endless_job_is_failing_once_it_has_had_whole_windows() {
    for provers in [1, 8, 100] {
        let mut story = Story::new(provers, WINDOW, Some(ENDLESS));
        let (outcome, took) = story.tell(0, None);
        assert!(outcome == BatchChange::Failing && took < WINDOW.scaled(10, 1), "{provers}");
        assert_eq!(story.longest_lease, WINDOW);
    }
}

#[test]
fn endless_jobs_are_reported_beside_a_short_window_and_make_none_of_its_batches_late() {
    let mut story = Story::new(8, WINDOW, Some(ENDLESS));
    story.fleet.register("sound", Span::seconds(90), false);
    assert_eq!(story.tell(3, Some(Span::seconds(15))).0, BatchChange::Failing);
    assert_eq!(story.fleet.late("sound"), 0);
}

#[test]
fn a_minority_that_pleads_for_time_gets_none_and_hides_no_unprovable_job() {
    let mut story = Story::new(100, WINDOW, None).with_gang(30, Trick::PleadAndStall);
    let (outcome, took) = story.tell(0, None);
    assert!(outcome == BatchChange::Failing && took < WINDOW);
    assert!(story.longest_lease < WINDOW);
}

#[test]
fn nor_does_one_that_holds_nearly_all_of_the_stake() {
    let mut story = Story::new(100, WINDOW, None).with_gang(30, Trick::PleadAndStall).rich();
    let (outcome, took) = story.tell(0, None);
    assert!(outcome == BatchChange::Failing && took < WINDOW, "it took {took}");
    assert!(story.longest_lease < WINDOW);
}

#[test]
fn rich_liars_do_not_outvote_the_pleas_of_most_provers() {
    for gang in [30, 45] {
        let story = Story::new(100, HOUR.scaled(2, 1), Some(50));
        let mut story = story.with_gang(gang, Trick::Report(FailureCause::OutOfMemory)).rich();
        assert_eq!(story.tell(0, None).0, BatchChange::Final, "{gang} liars");
        assert_eq!(story.fleet.late("hard"), 0, "{gang} liars");
    }
}

/// Some panels draw more of the gang than of the others, by chance.
#[test]
fn no_lucky_draw_wins_overtime_for_a_minority() {
    for provers in 90..110 {
        let mut story = Story::new(provers, WINDOW, None).with_gang(36, Trick::PleadAndStall);
        let (outcome, took) = story.tell(0, None);
        assert!(outcome == BatchChange::Failing && took < WINDOW, "{took} on {provers} provers");
        assert!(story.longest_lease < WINDOW, "{provers} provers");
    }
}

#[test]
fn endless_jobs_that_had_the_fleet_to_themselves_make_no_newcomer_late() {
    let mut story = Story::new(16, HOUR.scaled(24, 1), Some(ENDLESS));
    story.fleet.submit("hard", 0, LEAF, MERGE);
    (0..4_000).for_each(|_| story.step());
    assert!(story.longest_lease > HOUR);
    story.fleet.register("sound", Span::seconds(90), false);
    // A batch every 3.5 s keeps seven of the 16 provers busy.
    for _ in 0..120 {
        story.fleet.submit("sound", 1, LEAF, MERGE);
        (0..7).for_each(|_| story.step());
    }
    assert_eq!(story.fleet.late("sound"), 0);
}

/// Four small machines run out of memory, three large ones out of time, and three provers stall.
#[test]
fn stallers_do_not_hide_a_job_that_the_others_give_back_for_different_reasons() {
    for (times, outcome) in [(ENDLESS, BatchChange::Failing), (50, BatchChange::Final)] {
        let small = Trick::Report(FailureCause::OutOfMemory);
        let mut story = Story::new(10, WINDOW, Some(times)).with_gang(7, small);
        story.gang.values_mut().take(3).for_each(|trick| *trick = Trick::Stall);
        assert_eq!(story.tell(0, None).0, outcome);
    }
}

#[test]
fn under_every_policy_a_hard_job_is_proved_and_an_endless_one_is_reported() {
    for policy in POLICIES {
        for provers in [1, 8] {
            let mut story = Story::under(policy, provers, HOUR, Some(50));
            assert_eq!(story.tell(0, None).0, BatchChange::Final, "{provers} under {policy}");
            assert!(story.fleet.world.slashes().is_empty(), "{provers} under {policy}");
            let mut story = Story::under(policy, provers, WINDOW, Some(ENDLESS));
            assert_eq!(story.tell(0, None).0, BatchChange::Failing, "{provers} under {policy}");
        }
    }
}

#[test]
fn no_minority_keeps_a_hard_job_from_its_overtime_beside_another_rollup() {
    for (provers, gang) in [(7, 3), (5, 2), (9, 4), (11, 5), (6, 2), (3, 1)] {
        let mut story = Story::new(provers, HOUR, Some(50)).with_gang(gang, Trick::PleadAndStall);
        story.fleet.register("sound", WINDOW, false);
        let batch = story.fleet.submit("hard", 0, LEAF, MERGE);
        for _ in 0..120 {
            story.fleet.submit("sound", 0, LEAF, MERGE);
            (0..60).for_each(|_| story.step());
        }
        assert_eq!(story.outcome(batch), Some(BatchChange::Final), "the hard job is late");
    }
}

#[test]
fn another_rollup_s_endless_job_does_not_keep_a_hard_one_from_its_overtime() {
    let mut story = Story::new(16, HOUR, Some(50));
    story.fleet.register("endless", HOUR.scaled(24, 1), false);
    story.fleet.submit("endless", 0, LEAF, MERGE);
    (0..4_000).for_each(|_| story.step());
    assert!(story.longest_lease > HOUR);
    let (outcome, took) = story.tell(0, None);
    assert!(outcome == BatchChange::Final && took < HOUR, "it took {took}");
}

fn report_beside_stallers(policy: Policy) {
    let mut story = Story::under(policy, 100, WINDOW, Some(ENDLESS)).with_gang(30, Trick::Stall);
    assert_eq!(story.tell(0, None).0, BatchChange::Failing);
}

#[test]
fn stallers_do_not_hide_an_endless_job_for_long_under_race() {
    report_beside_stallers(Policy::Race);
}

#[test]
fn stallers_do_not_hide_an_endless_job_for_long_under_timeout() {
    report_beside_stallers(Policy::Timeout);
}

#[test]
fn stallers_do_not_hide_an_endless_job_for_long_under_duplicate() {
    report_beside_stallers(Policy::Duplicate);
}

#[test]
fn an_endless_job_is_failing_within_ten_windows_under_every_policy() {
    for policy in POLICIES {
        let (outcome, took) = Story::under(policy, 100, WINDOW, Some(ENDLESS)).tell(0, None);
        assert_eq!(outcome, BatchChange::Failing);
        assert!(took < WINDOW.scaled(10, 1), "it took too long under {policy}: {took}");
    }
}

/// How many of 16 slots an endless job holds on average, while seven other rollups want them all.
/// That is in their second hour. It first has the fleet to itself for so many `steps`.
fn slots_of_an_endless_job(steps: usize) -> usize {
    let mut story = Story::new(16, HOUR.scaled(24, 1), Some(ENDLESS));
    story.fleet.submit("hard", 0, LEAF, MERGE);
    (0..steps).for_each(|_| story.step());
    slots_in_a_busy_fleet(&mut story, 2)[360..].iter().sum::<usize>().div_ceil(360)
}

/// Seven other rollups want every slot for so many `hours`. Returns the slots of `hard`, every 10 s.
fn slots_in_a_busy_fleet(story: &mut Story, hours: usize) -> Vec<usize> {
    let others = Vec::from_iter((0..7).map(|number| format!("sound-{number}")));
    others.iter().for_each(|name| story.fleet.register(name, WINDOW, false));
    let mut held = Vec::new();
    for _ in 0..hours * 360 {
        for name in &others {
            let rollup = story.fleet.world.market.rollup(name.parse().unwrap()).unwrap();
            for _ in rollup.next_batch().sequence.0..rollup.next_final.0 + 4 {
                story.fleet.submit(name, 0, LEAF, MERGE);
            }
        }
        (0..20).for_each(|_| story.step());
        held.push(
            story.endings.keys().filter(|it| it.1.job.batch.rollup.as_str() == "hard").count(),
        );
    }
    held
}

#[test]
fn an_endless_job_holds_only_its_share_of_a_busy_fleet() {
    let slots = slots_of_an_endless_job(0);
    assert!(slots <= 3, "it holds more than its share of two: {slots}");
}

// Known issue: overtime that was granted in an idle fleet is not taken back when others come.
#[test]
#[should_panic(expected = "it holds more than its share")]
fn an_endless_job_that_had_the_fleet_to_itself_goes_back_to_its_share() {
    let slots = slots_of_an_endless_job(4_000);
    assert!(slots <= 3, "it holds more than its share of two: {slots}");
}

// Known issue: where a rollup's share of a busy fleet is a few slots, stallers can hold all of its overtime.
#[test]
#[should_panic(expected = "stallers have made the hard job late")]
fn no_minority_keeps_a_hard_job_from_its_overtime_in_a_busy_fleet() {
    let is_in_time = |first, count| {
        let mut story = Story::new(16, HOUR.scaled(2, 1), Some(50));
        let gang = story.fleet.honest.iter().skip(first).take(count);
        story.gang = gang.map(|&it| (it, Trick::PleadAndStall)).collect();
        let batch = story.fleet.submit("hard", 0, LEAF, MERGE);
        slots_in_a_busy_fleet(&mut story, 2);
        story.outcome(batch) == Some(BatchChange::Final)
    };
    assert!(is_in_time(0, 0));
    // Overtime goes by lot, so one gang may miss it by luck.
    let no_gang_can = |count| (0..=16 - count).all(|first| is_in_time(first, count));
    assert!((1..8).rev().all(no_gang_can), "stallers have made the hard job late");
}

#[test]
fn provers_that_refuse_the_rollup_hold_up_no_panel() {
    let outcomes = [(45, BatchChange::Final), (ENDLESS, BatchChange::Failing)];
    for (refusers, (times, outcome)) in [1, 9].into_iter().flat_map(|n| outcomes.map(|it| (n, it)))
    {
        let mut story = Story::new(6, WINDOW, Some(times));
        for prover in (50..50 + refusers).map(address) {
            story.fleet.world.order(prover, Instruction::Stake(STAKE.scaled(90, 1))).unwrap();
            story.fleet.world.join_on(prover, 0, &["hard".parse().unwrap()]).unwrap();
        }
        let batch = story.fleet.submit("hard", 0, LEAF, MERGE);
        let end = story.fleet.world.market.now() + HOUR.scaled(2, 1);
        while story.outcome(batch).is_none() && story.fleet.world.market.now() < end {
            story.step();
        }
        assert_eq!(story.outcome(batch), Some(outcome), "beside {refusers}");
    }
}
