//! Whose word makes a job *failing*, and whose silence cannot hide one.

use coppice_market::*;
use coppice_proof::Address;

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
    let report = GiveBack { lease: offer.lease, terms: None, cause: FailureCause::InvalidInput };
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

/// The quickest of many announcements is compared, so a loaded machine makes no difference.
/// A search for each seat would take tens of thousands of times as long.
#[test]
#[expect(clippy::disallowed_types, reason = "it measures the market from outside")]
fn an_announcement_costs_no_more_for_the_panels_that_wait_for_its_prover() {
    let mut world = World::new(Policy::Race, 0);
    let terms = Registration { backlog_limit: 1_000, ..registration("tern".parse().unwrap(), 0) };
    let tern = terms.name;
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world.order(ADA, Instruction::Stake(STAKE.scaled(90, 1))).unwrap();
    world.announce(ADA, 1).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.take(ADA);
    world.wait(Span::seconds(20));
    let mut serial = 0;
    let mut quickest = |world: &mut World, names: std::ops::Range<usize>| {
        let times = names.map(|number| {
            serial += 1;
            let (systems, machine) = (vec![system()], format!("m{number}").parse().ok());
            let said = Announcement { serial, slots: 0, systems, machine, instance: 0 };
            let (command, start) =
                (Command::Announce(signed(ADA, said)), std::time::Instant::now());
            world.market.apply(command, &mut world.events).unwrap();
            start.elapsed()
        });
        times.min().unwrap()
    };
    quickest(&mut world, 1..MAX_MACHINES);
    let alone = quickest(&mut world, 1..200);

    world.order(BEN, Instruction::Stake(STAKE)).unwrap();
    for _ in 0..900 {
        let batch = world.market.rollup(tern).unwrap().next_batch();
        let submission = Command::Submit(world.submission(batch, "data"));
        world.market.apply(submission, &mut world.events).unwrap();
    }
    let reported = |it: &Event| matches!(it, Event::Offered(it) if it.lease.attempt == 2);
    world.order(BEN, Instruction::Stake(STAKE.scaled(9, 1))).unwrap();
    world.announce(BEN, 1_000).unwrap();
    for _ in 0..15 {
        let offers = world.assignments(BEN).into_iter().filter(|it| it.lease.attempt < 2);
        offers.for_each(|offer| report(&mut world, &offer));
        world.wait(Span(100));
    }
    let panels = world.events.iter().filter(|it| reported(it)).count();
    assert!(panels > 800, "only {panels} jobs have a panel");
    let beside_panels = quickest(&mut world, 1..200);
    assert!(beside_panels < 300 * alone, "{beside_panels:?} against {alone:?}");
}
