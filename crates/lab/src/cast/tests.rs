//! What is drawn from a seed follows the scenario.

use std::time::Duration;

use coppice_proof::Sequence;

use super::*;
use crate::scenario::tests::minimal;

fn seconds(times: impl Iterator<Item = Duration>) -> Vec<u64> {
    times.map(|time| time.as_secs()).collect()
}

#[test]
fn a_staggered_group_spreads_its_bursts_until_it_stops() {
    let cast = Cast::draw(&minimal(
        "[[rollups]]\nname = 'hot'\ncount = 2\nstagger = true\nevery = '20s'\nburst = 2
         start = '5s'\nstop = '45s'\ntransactions = 1\nwindow = '1m'\nbacklog_limit = 1",
    ));
    let [tern, first, second] = &cast.rollups[..] else { panic!("three rollups") };
    assert_eq!(seconds(tern.seals()), [0, 30]);
    assert_eq!((first.name.as_str(), seconds(first.seals())), ("hot-0", vec![5, 5, 25, 25]));
    assert_eq!((second.name.as_str(), seconds(second.seals())), ("hot-1", vec![15, 15, 35, 35]));
}

#[test]
fn a_refused_batch_takes_the_next_seal_under_the_same_number() {
    let batch = "tern/0".parse().unwrap();
    let mut outbox = Outbox::new(&Cast::draw(&minimal("")).rollups[0], batch);
    let at = |seconds| Submission { batch, sealed: Duration::from_secs(seconds), poison: None };
    assert_eq!(outbox.pending(), Some(at(0)));
    assert_eq!(outbox.pending(), Some(at(0)), "no answer changes nothing");
    outbox.refused();
    assert_eq!(outbox.pending(), Some(at(30)));
    outbox.accepted();
    assert_eq!((outbox.pending(), outbox.batches_kept()), (None, 1));
}

#[test]
fn a_failing_batch_and_those_after_it_are_replaced_at_once_by_sound_ones() {
    let mut rollup = Cast::draw(&minimal("")).rollups.remove(0);
    (rollup.group.poison, rollup.group.burst) = (1.0, 3);
    let id = |text: &str| format!("tern/{text}").parse().unwrap();
    let mut outbox = Outbox::new(&rollup, id("0"));
    (0..3).for_each(|_| outbox.accepted());
    outbox.told_failing(id("2"));
    outbox.told_failing(id("1"));

    let (request, now) = (outbox.pending_abandon().unwrap(), Duration::from_secs(7));
    assert_eq!(request.from, Sequence(1));
    let (refund, reserved) = Default::default();
    let receipt = coppice_market::AbandonReceipt { next: id("1@1"), count: 2, refund, reserved };
    outbox.abandon_answered(request, Some(&receipt), now);
    for batch in ["1@1", "2@1"].map(id) {
        assert_eq!(outbox.pending(), Some(Submission { batch, sealed: now, poison: None }));
        outbox.accepted();
    }
    assert_eq!(outbox.pending_abandon(), None, "the old batch's news does not touch the new");
    assert!(outbox.pending().is_some_and(|next| next.poison.is_some() && next.sealed > now));
}

#[test]
fn transactions_are_fresh_for_each_batch_and_can_be_made_again() {
    let rollup = Cast::draw(&minimal("")).rollups.remove(0);
    let batch = |number| rollup.transactions(Sequence(number)).collect::<Vec<_>>();
    assert_eq!(batch(0).len(), 10);
    assert_eq!(batch(0), batch(0));
    assert_ne!(batch(0), batch(1));
}

#[test]
fn a_prover_comes_and_goes_only_between_joining_and_leaving() {
    let cast = Cast::draw(&minimal("join = '1m'\nleave = '9h'\nuptime = '90s'\ndowntime = '30s'"));
    let visits: Vec<_> = cast.provers[0].visits().collect();
    assert_eq!(visits[0].from, Duration::from_mins(1));
    assert!(visits.iter().all(|visit| visit.until.unwrap() <= Duration::from_hours(9)));
    let online: Duration = visits.iter().map(|visit| visit.until.unwrap() - visit.from).sum();
    assert!((0.7..0.8).contains(&online.div_duration_f64(Duration::from_hours(9))));

    let steady: Vec<_> = Cast::draw(&minimal("")).provers[0].visits().collect();
    assert_eq!(steady, [Visit { from: Duration::ZERO, until: None }]);
}

#[test]
fn each_fault_cuts_off_its_own_exact_share() {
    let cast = Cast::draw(&minimal("count = 40"));
    assert_eq!(cast.provers_cut_by(0, 0.25).len(), 10);
    assert_ne!(cast.provers_cut_by(0, 0.25), cast.provers_cut_by(1, 0.25));
}

#[test]
fn a_drill_declares_the_leaf_work_that_a_simulation_draws() {
    use coppice_proof::{Position, ProofSystem, StandIn};

    let rollup = &Cast::draw(&crate::scenario::tests::shipped("uneven-leaves")).rollups[0];
    let (terms, batch) = (rollup.registration(1, 0), rollup.batch(Sequence(3), None).unwrap());
    let manifest = StandIn::default()
        .recursive()
        .describe(&terms.profile, terms.profile.depth.tree(), terms.start, &batch)
        .unwrap();
    let declared: Vec<_> = (0..256).map(|index| manifest.work(Position::leaf(index))).collect();
    assert_eq!(declared, rollup.leaf_work(Sequence(3)));

    let leaves = (0..100).flat_map(|number| rollup.leaf_work(Sequence(number)));
    let factors: Vec<_> = leaves.map(|work| work.0 as f64 / 10_000.0).collect();
    let mean = factors.iter().sum::<f64>() / 25_600.0;
    let variance = factors.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / 25_600.0;
    assert!((mean - 1.0).abs() < 0.02 && (variance.sqrt() - 0.5).abs() < 0.02, "{mean} {variance}");
}
