//! Coordinators whose clocks are stepped, drift and restart, judged against the true time.

use coppice_market::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::*;

const SECOND: Span = Span::seconds(1);
const HOUR: Span = Span::seconds(3_600);
const HOUR_MS: i64 = HOUR.0 as i64;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

#[derive(Clone, Copy, Default)]
struct Host {
    is_down: bool,
    skew_ms: i64,
    /// Of its monotonic clock, in parts per million.
    drift_ppm: i64,
    booted_at: Timestamp,
    clock: MonotonicClock,
}

/// The five coordinators read their clocks in turn, each ten times a second.
struct Hosts {
    world: World,
    truth: Timestamp,
    hosts: [Host; 5],
    turn: usize,
}

impl Hosts {
    fn new() -> Hosts {
        let mut world = World::new(Policy::Timeout, 0);
        let truth = Timestamp(1_800_000_000_000);
        world.clocks_read(truth);
        Hosts { world, truth, hosts: [Host { booted_at: truth, ..Host::default() }; 5], turn: 0 }
    }

    fn tick(&mut self) {
        (self.truth, self.turn) = (self.truth + Span(20), (self.turn + 1) % 5);
        let host = &mut self.hosts[self.turn];
        if !host.is_down {
            let rate = 1_000_000u64.saturating_add_signed(host.drift_ppm);
            let uptime = (self.truth - host.booted_at).scaled(rate, 1_000_000);
            let monotonic = host.clock.read(uptime, &self.world.market);
            let time = Timestamp(self.truth.0.saturating_add_signed(host.skew_ms));
            let reading = self.world.reading(COORDINATORS[self.turn], time);
            self.world.apply(Command::Reading(Reading { monotonic, ..reading })).unwrap();
        }
    }

    fn run(&mut self, span: Span) {
        (0..span.0 / 20).for_each(|_| self.tick());
    }

    /// Runs, and demands that the time is right at every moment and never goes back.
    fn run_true(&mut self, span: Span) {
        for _ in 0..span.0 / 20 {
            let before = self.world.market.now();
            self.tick();
            let now = self.world.market.now();
            assert!(now >= before, "the time went back by {}", before - now);
            assert!(now.0.abs_diff(self.truth.0) <= SECOND.0, "it is {now}, not {}", self.truth);
        }
    }

    fn restart(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        (host.is_down, host.booted_at, host.clock) = (false, self.truth, MonotonicClock::default());
    }

    fn skew_majority(&mut self, skew_ms: i64) {
        self.hosts[..3].iter_mut().for_each(|host| host.skew_ms = skew_ms);
        self.run(SECOND);
        let error = self.world.market.now().0.abs_diff(self.truth.0.saturating_add_signed(skew_ms));
        assert!(error <= SECOND.0, "the time is {error} ms from the majority's");
    }
}

#[test]
fn errors_on_one_node_after_another_do_not_add_up() {
    for skew_ms in [HOUR_MS, -HOUR_MS, 400, 900, -900] {
        let mut hosts = Hosts::new();
        for node in (0..5).cycle().take(15) {
            hosts.restart(node);
            hosts.hosts[node].skew_ms = skew_ms;
            hosts.run_true(SECOND);
            hosts.hosts[node].skew_ms = 0;
        }
    }
}

#[test]
fn the_last_readings_of_dead_nodes_make_no_majority_with_a_later_error() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut hosts = Hosts::new();
        for node in 0..3 {
            hosts.hosts[node].skew_ms = skew_ms;
            hosts.run_true(SECOND);
            hosts.hosts[node].is_down = node < 2;
        }
        hosts.run_true(Span::seconds(10));
    }
}

#[test]
fn a_wrong_clock_in_a_bare_majority_does_not_keep_the_time_from_catching_up_after_an_outage() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut hosts = Hosts::new();
        hosts.hosts[2].skew_ms = skew_ms;
        hosts.run_true(SECOND);
        hosts.hosts[..2].iter_mut().for_each(|host| host.is_down = true);
        hosts.truth = hosts.truth + Span::seconds(30);
        hosts.run(SECOND);
        hosts.run_true(Span::seconds(10));
    }
}

#[test]
fn no_sequence_of_errors_on_a_changing_minority_moves_the_time_by_a_second() {
    for seed in 0..20 {
        let (mut hosts, mut draws) = (Hosts::new(), StdRng::seed_from_u64(seed));
        let scale = [700, 3_000, YEAR_MS][seed as usize % 3];
        let sign = if seed % 2 == 0 { 1 } else { -1 };
        for _ in 0..100 {
            hosts.hosts.iter_mut().for_each(|host| host.skew_ms = 0);
            for _ in 0..2 {
                hosts.hosts[draws.random_range(0..5)].skew_ms = sign * draws.random_range(0..scale);
            }
            hosts.run_true(Span(draws.random_range(100..1_000)));
        }
    }
}

/// A year is 1,460 looks, six hours apart.
#[test]
fn a_year_of_monotonic_drift_moves_the_time_by_nothing_and_leaves_a_liar_no_lead() {
    let mut hosts = Hosts::new();
    let drifts = hosts.hosts.iter_mut().zip([500, 400, 300, -200, -500]);
    drifts.for_each(|(host, ppm)| host.drift_ppm = ppm);
    for _ in 0..365 * 4 {
        hosts.truth = hosts.truth + HOUR.scaled(6, 1);
        hosts.run(Span(300));
        hosts.run_true(Span(300));
    }

    let before = hosts.world.market.lease_time();
    hosts.hosts[4].is_down = true;
    for second in 1..=100 {
        let mut lie = hosts.world.reading(COORDINATORS[4], hosts.truth);
        lie.monotonic = hosts.world.market.coordinator(COORDINATORS[2]).unwrap().monotonic;
        lie.monotonic = lie.monotonic + Span::seconds(second);
        hosts.world.apply(Command::Reading(lie)).unwrap();
    }
    assert!(hosts.world.market.lease_time() - before < Span::seconds(3));
}

#[test]
fn once_a_majority_is_right_again_batches_are_judged_by_the_true_time() {
    for skew_ms in [HOUR_MS, -HOUR_MS, YEAR_MS] {
        let mut hosts = Hosts::new();
        hosts.skew_majority(skew_ms);
        hosts.skew_majority(0);

        hosts.world.submit(kestrel(0)).unwrap();
        hosts.run_true(WINDOW - SECOND);
        assert_eq!(hosts.world.story(), [(BatchChange::Admitted, 0)]);
        hosts.run_true(Span::seconds(2));
        assert_eq!(hosts.world.story().last(), Some(&(BatchChange::Late, 0)));
    }
}

#[test]
fn a_wrong_majority_ends_no_lease_or_verdict_and_leases_go_on_running() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut hosts = Hosts::new();
        hosts.world.join(ADA, 1);
        hosts.world.submit(kestrel(0)).unwrap();
        let (lease, vetted) = (hosts.world.take(ADA), hosts.world.submission(kestrel(1), "data"));
        let before = hosts.world.market.lease_time();

        hosts.skew_majority(skew_ms);
        hosts.skew_majority(0);

        assert!((1_800..=2_000).contains(&(hosts.world.market.lease_time() - before).0));
        hosts.world.apply(Command::Submit(vetted)).unwrap();
        let won = LeaseOutcome::Won { reward: lease.reward };
        assert_eq!(hosts.world.deliver(&lease), Ok(Receipt::Delivered(won)));
    }
}

#[test]
fn mending_reopens_no_lease_verdict_or_late_mark_and_keeps_the_ledger_in_order() {
    let mut hosts = Hosts::new();
    hosts.world.join(ADA, 1);
    hosts.skew_majority(HOUR_MS);
    hosts.world.submit(kestrel(0)).unwrap();
    let (lease, vetted) = (hosts.world.take(ADA), hosts.world.submission(kestrel(1), "data"));
    hosts.run(WINDOW + SECOND);

    hosts.skew_majority(0);

    assert_eq!(refused(hosts.world.apply(Command::Submit(vetted))), RefusalCode::TooFewVerdicts);
    assert!(hosts.world.deliver(&lease).is_err());
    assert!(hosts.world.market.batch(kestrel(0)).unwrap().record.late);
    hosts.world.submit(kestrel(1)).unwrap();
    let dates = hosts.world.events.iter().filter_map(|event| match event {
        Event::Entry(entry) => Some(entry.time),
        _ => None,
    });
    assert!(dates.is_sorted());
}

#[test]
fn mending_revives_no_consent_and_holds_up_no_new_one() {
    let mut hosts = Hosts::new();
    let proposal = hosts.world.market.membership().propose(vec![member(STRANGER)]);
    let sign = |market: &Market, coordinator| {
        let (signed_at, lease_time) = (market.now(), market.lease_time());
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        Command::Consent(signed(coordinator, consent))
    };
    let old = COORDINATORS.map(|coordinator| sign(&hosts.world.market, coordinator));
    old[..2].iter().for_each(|consent| _ = hosts.world.apply(consent.clone()).unwrap());
    hosts.skew_majority(YEAR_MS);
    assert_eq!(refused(hosts.world.apply(old[2].clone())), RefusalCode::StaleConsent);

    hosts.skew_majority(0);

    assert_eq!(refused(hosts.world.apply(old[2].clone())), RefusalCode::StaleConsent);
    for coordinator in &COORDINATORS[2..] {
        assert_eq!(hosts.world.market.membership().stage(), None);
        hosts.world.apply(sign(&hosts.world.market, *coordinator)).unwrap();
    }
    assert_eq!(hosts.world.market.membership().stage(), Some(Stage::Learning));
}

#[test]
fn a_wrong_clock_neither_shortens_nor_lengthens_unbonding() {
    for (at_unbond, afterwards) in [(0, HOUR_MS), (-HOUR_MS, 0), (HOUR_MS, 0)] {
        let mut hosts = Hosts::new();
        hosts.world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        hosts.skew_majority(at_unbond);
        hosts.world.order(ADA, Instruction::Unbond(STAKE)).unwrap();
        hosts.skew_majority(afterwards);

        hosts.run(hosts.world.market.rules().unbonding_delay - Span::seconds(2));
        let early = hosts.world.order(ADA, Instruction::Withdraw(STAKE));
        assert_eq!(refused(early), RefusalCode::StillUnbonding);
        let market = &hosts.world.market;
        assert_eq!(market.account(ADA).withdrawable_at - market.now(), SECOND);
        hosts.run(SECOND);
        hosts.world.order(ADA, Instruction::Withdraw(STAKE)).unwrap();
    }
}

#[test]
fn right_clocks_that_disagree_by_a_little_never_step_the_time_back() {
    let mut hosts = Hosts::new();
    let skews = hosts.hosts.iter_mut().zip([-2_000, -600, -300, 0, 300]);
    skews.for_each(|(host, skew_ms)| host.skew_ms = skew_ms);
    hosts.run_true(Span::seconds(10));
}

/// Ada forges a proof just after clocks that were a year ahead have been corrected.
fn slash_after_a_year_s_error() -> Hosts {
    let mut hosts = Hosts::new();
    hosts.world.join(ADA, 1);
    hosts.skew_majority(YEAR_MS);
    hosts.world.submit(kestrel(0)).unwrap();
    let lease = hosts.world.take(ADA);
    hosts.skew_majority(0);
    hosts.world.forge(&lease).unwrap();
    hosts
}

#[test]
fn once_clocks_that_were_a_year_ahead_are_corrected_each_entry_says_when_it_was_made() {
    let hosts = slash_after_a_year_s_error();
    let burn = hosts.world.events.iter().rev().find_map(|event| match event {
        Event::Entry(entry) => Some(entry),
        _ => None,
    });
    assert!(burn.unwrap().made_at().distance(hosts.truth) <= SECOND);
}

#[test]
fn once_clocks_that_were_a_year_ahead_are_corrected_a_slash_has_its_true_date() {
    let hosts = slash_after_a_year_s_error();
    assert!(hosts.world.slashes()[0].time.distance(hosts.truth) <= SECOND, "the slash is misdated");
}

/// Begins an era with the same members, and gives it.
fn begin_era(hosts: &mut Hosts) -> Era {
    let (world, truth) = (&mut hosts.world, hosts.truth);
    let mut members = world.market.membership().present().members.clone();
    members[0].peer = format!("moved-at-{}:2", truth.0);
    let proposal = world.market.membership().propose(members);
    for coordinator in &COORDINATORS[..3] {
        let (signed_at, lease_time) = (world.market.now(), world.market.lease_time());
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        world.apply(Command::Consent(signed(*coordinator, consent))).unwrap();
    }
    while let Some(stage) = world.market.membership().stage() {
        for over in [Stage::Learning, Stage::Joint].into_iter().filter(|_| stage == Stage::Joint) {
            COORDINATORS[..3].iter().for_each(|&it| _ = world.endorse(it, over).unwrap());
        }
        for &coordinator in &COORDINATORS[..3] {
            let (serial, time) = (proposal.serial, world.market.lease_time());
            world.apply(Command::Ready(Readiness { coordinator, serial, stage, time })).unwrap();
        }
    }
    world.market.membership().eras.last().unwrap().clone()
}

#[test]
fn once_clocks_that_were_a_year_ahead_are_corrected_an_era_has_its_true_date() {
    let mut hosts = slash_after_a_year_s_error();
    hosts.run(SECOND);
    let era = begin_era(&mut hosts);
    assert!(era.since.distance(hosts.truth) <= SECOND, "the era is misdated");
}

#[test]
fn after_an_era_that_wrong_clocks_dated_slashes_and_eras_stay_in_order_and_say_when_they_were_made()
{
    let mut hosts = Hosts::new();
    hosts.world.join(ADA, 1);
    hosts.skew_majority(YEAR_MS);
    let misdated = begin_era(&mut hosts);
    hosts.world.submit(kestrel(0)).unwrap();
    let lease = hosts.world.take(ADA);
    hosts.skew_majority(0);
    hosts.world.forge(&lease).unwrap();
    hosts.run(SECOND);
    let (slash, era) = (hosts.world.slashes()[0].clone(), begin_era(&mut hosts));

    assert!([misdated.since, slash.time, era.since].is_sorted());
    assert!(slash.made_at().distance(hosts.truth) <= Span::seconds(2));
    assert!(era.began_at().distance(hosts.truth) <= SECOND);
}

/// A limit: the dates of entries never go back, so only `corrected_time` can be true.
#[test]
fn once_clocks_that_were_a_year_ahead_are_corrected_an_entry_s_time_stands_still() {
    let hosts = slash_after_a_year_s_error();
    let mut latest = hosts.world.events.iter().rev().filter_map(|event| match event {
        Event::Entry(entry) => Some(entry.time),
        _ => None,
    });
    assert!(latest.next().unwrap() > hosts.truth + Span::seconds(86_400));
}
