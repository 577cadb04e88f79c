//! Whose word makes a job *failing*, and whose silence cannot hide one.

use coppice_market::*;
use coppice_proof::{Address, Capabilities};

use crate::world::*;

/// Has `count` provers join, from number `first` on, each with `stakes` times the usual stake.
fn join(world: &mut World, first: u8, count: u8, stakes: u64) -> Vec<Address> {
    let provers = Vec::from_iter((first..first + count).map(address));
    for &prover in &provers {
        world.order(prover, Instruction::Stake(STAKE.scaled(stakes, 1))).unwrap();
        world.announce(prover, 1).unwrap();
    }
    provers
}

fn report(world: &mut World, offer: &Assignment) {
    let report = GiveBack {
        lease: offer.lease,
        terms: None,
        cause: FailureCause::InvalidInput,
        objection: None,
    };
    _ = world.market.apply(Command::GiveBack(signed(offer.prover(), report)), &mut world.events);
}

fn is_failing(world: &World) -> bool {
    world.story().contains(&(BatchChange::Failing, 0))
}

/// For `span`, `reporters` give back what they are offered, and `stallers` claim it and sit on it.
fn play(world: &mut World, reporters: &[Address], stallers: &[Address], span: Span) {
    let end = world.market.now() + span;
    while world.market.now() < end && !is_failing(world) {
        for offer in Vec::from_iter(reporters.iter().flat_map(|&it| world.assignments(it))) {
            report(world, &offer);
        }
        for offer in Vec::from_iter(stallers.iter().flat_map(|&it| world.assignments(it))) {
            _ = offer.expires_at.is_none().then(|| world.claim(&offer));
        }
        world.wait(Span(250));
    }
}

#[test]
fn a_minority_is_not_believed_while_the_others_are_cut_off_whatever_its_stake() {
    for (honest, liars, stakes) in [(6, 1, 1), (6, 5, 90), (41, 39, 90)] {
        let mut world = World::new(Policy::Race, 0);
        join(&mut world, 2, honest, 1);
        let liars = join(&mut world, 50, liars, stakes);
        world.submit(kestrel(0)).unwrap();
        play(&mut world, &liars, &[], Span::seconds(400));
        assert!(!is_failing(&world), "{} liars were believed", liars.len());
    }
}

#[test]
fn nor_while_the_others_have_stopped_for_a_restart() {
    let mut world = World::new(Policy::Race, 0);
    for prover in join(&mut world, 2, 6, 1) {
        world.announce(prover, 0).unwrap();
    }
    let liars = join(&mut world, 50, 1, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &liars, &[], Span::seconds(400));
    assert!(!is_failing(&world));
}

#[test]
fn cheap_names_are_not_believed_while_most_of_the_stake_is_away_for_minutes() {
    let mut world = World::new(Policy::Race, 0);
    join(&mut world, 2, 2, 50);
    let liars = join(&mut world, 10, 60, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &liars, &[], Span::seconds(280));
    assert!(!is_failing(&world));
}

#[test]
fn a_minority_that_stalls_does_not_hide_an_unprovable_job_whatever_its_stake() {
    for (honest, stallers, stakes) in [(2, 1, 1), (12, 1, 90), (41, 39, 1), (41, 39, 90)] {
        let mut world = World::new(Policy::Race, 0);
        let honest = join(&mut world, 2, honest, 1);
        let stallers = join(&mut world, 50, stallers, stakes);
        world.submit(kestrel(0)).unwrap();
        play(&mut world, &honest, &stallers, WINDOW);
        assert!(is_failing(&world), "{} stallers with {stakes} stakes hid it", stallers.len());
    }
}

#[test]
fn provers_that_have_gone_for_good_stop_counting() {
    let mut world = World::new(Policy::Race, 0);
    for prover in join(&mut world, 2, 6, 1) {
        world.announce(prover, 0).unwrap();
    }
    let rest = join(&mut world, 50, 2, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &rest, &[], WINDOW.scaled(2, 1));
    assert!(is_failing(&world));
}

#[test]
fn stallers_cannot_make_the_leases_of_a_job_grow_without_limit() {
    let mut world = World::new(Policy::Race, 0);
    let stallers = join(&mut world, 2, 30, 1);
    world.submit(kestrel(0)).unwrap();
    let first = stallers.iter().flat_map(|&it| world.assignments(it)).next().unwrap().time_allowed;
    play(&mut world, &[], &stallers, WINDOW);
    for event in &world.events {
        if let Event::Offered(offer) = event {
            assert!(offer.time_allowed < first.scaled(2, 1), "{:?}", offer.time_allowed);
        }
    }
}

#[test]
fn a_failing_batch_has_no_estimate_and_is_listed_as_at_risk() {
    let mut world = World::new(Policy::Race, 0);
    let reporters = join(&mut world, 2, 6, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &reporters, &[], Span::seconds(400));
    let view = world.market.batch(kestrel(0)).unwrap();
    assert!(is_failing(&world) && !view.record.late && view.estimate.is_none(), "{view:?}");
    assert_eq!(world.market.batches_at_risk(None).batches, [view]);
}

#[test]
fn nor_has_a_batch_behind_it_or_a_quote() {
    let mut world = World::new(Policy::Race, 0);
    let reporters = join(&mut world, 2, 6, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &reporters, &[], Span::seconds(400));
    let query = QuoteQuery::new(kestrel(0).rollup, 10);
    let query = QuoteQuery { leaf_work: Some(LEAF), merge_work: Some(MERGE), ..query };
    assert_eq!(world.market.quote(&query).unwrap().estimate, None);
    world.submit(kestrel(1)).unwrap();
    assert_eq!(world.market.batch(kestrel(1)).unwrap().estimate, None);
}

fn announce(world: &mut World, farm: Address, name: &str, said: Announcement) {
    let serial = world.market.prover(farm).map_or(1, |view| view.announcement_serial + 1);
    let said = Announcement { serial, machine: name.parse().ok(), ..said };
    world.apply(Command::Announce(signed(farm, said))).unwrap();
}

/// Six farms have just stopped their only machines for Kestrel's program. Each has another, which
/// `refuses` Kestrel or else runs no program. Gives two provers besides.
fn with_farms_that_have_stopped_one_machine(refuses: bool) -> (World, Vec<Address>) {
    let mut world = World::with_program_and_tree(0);
    world.upload_program(1).unwrap();
    let plain = Announcement::new(0, 1, vec![system()]);
    let capable = Announcement { capabilities: Capabilities::ALL, ..plain.clone() };
    let mut refusing = capable.clone();
    refusing.conditions.refused_rollups.push(kestrel(0).rollup);
    for farm in (2..8).map(address) {
        world.order(farm, Instruction::Stake(STAKE)).unwrap();
        announce(&mut world, farm, "other", if refuses { &refusing } else { &plain }.clone());
        announce(&mut world, farm, "capable", capable.clone());
        announce(&mut world, farm, "capable", Announcement { slots: 0, ..capable.clone() });
    }
    let rest = join(&mut world, 50, 2, 1);
    world.submit(kestrel(0)).unwrap();
    (world, rest)
}

#[test]
fn a_farm_is_awaited_while_its_only_machine_for_the_job_restarts() {
    for refuses in [false, true] {
        let (mut world, liars) = with_farms_that_have_stopped_one_machine(refuses);
        play(&mut world, &liars, &[], Span::seconds(400));
        assert!(!is_failing(&world));
    }
}

#[test]
fn and_stops_counting_once_that_machine_has_gone_for_good() {
    for refuses in [false, true] {
        let (mut world, rest) = with_farms_that_have_stopped_one_machine(refuses);
        play(&mut world, &rest, &[], WINDOW.scaled(2, 1));
        assert!(is_failing(&world));
    }
}
