//! Until its deadline, no batch is failing while a prover that may prove it has not tried.

use coppice_market::FailureCause::{InvalidInput, Other, OutOfMemory};
use coppice_market::*;
use coppice_proof::{Address, BatchId, Sequence};

use crate::world::*;

const STEP: Span = Span(250);
const ALMOST_A_WINDOW: Span = Span(WINDOW.0 - 5_000);

fn give_back(world: &mut World, offer: &Assignment, cause: FailureCause) {
    let report = GiveBack { lease: offer.lease, terms: None, cause, objection: None };
    _ = world.market.apply(Command::GiveBack(signed(offer.prover(), report)), &mut world.events);
}

fn was_failing(world: &World) -> bool {
    world.story().iter().any(|(change, _)| *change == BatchChange::Failing)
}

/// For `span`, each offer of Kestrel's job goes back with the cause that `fails` gives, if any.
/// Returns the offers for which it gives none.
fn play(
    world: &mut World,
    span: Span,
    fails: impl Fn(&Assignment) -> Option<FailureCause>,
) -> Vec<Assignment> {
    let (end, mut seen, mut others) = (world.market.now() + span, 0, Vec::new());
    while world.market.now() < end && !was_failing(world) {
        let news = Vec::from_iter(world.events[seen..].iter().cloned());
        seen = world.events.len();
        for event in news {
            let Event::Offered(offer) = event else { continue };
            if offer.lease.job.batch == kestrel(0) && world.outcome(&offer).is_none() {
                match fails(&offer) {
                    Some(cause) => give_back(world, &offer, cause),
                    None => others.push(*offer),
                }
            }
        }
        world.wait(STEP);
    }
    others
}

fn announce(world: &mut World, prover: Address, said: Announcement) {
    let serial = world.market.now().0 + world.events.len() as u64;
    world.apply(Command::Announce(signed(prover, Announcement { serial, ..said }))).unwrap();
    world.wait(STEP);
}

fn machine(name: &str, slots: u32) -> Announcement {
    Announcement { machine: name.parse().ok(), ..Announcement::new(0, slots, vec![system()]) }
}

fn join(world: &mut World, numbers: std::ops::Range<u8>) {
    for prover in numbers.map(address) {
        let gift = Instruction::Transfer { to: prover, amount: STAKE.scaled(2, 1) };
        world.order(address(10 + prover.0[0] % 10), gift).unwrap();
        world.join(prover, 1);
    }
}

#[test]
fn small_machines_do_not_outvote_a_large_one_that_is_busy_and_the_batch_is_at_risk_meanwhile() {
    for cause in [OutOfMemory, Other, InvalidInput] {
        let mut world = World::new(Policy::Race, 0);
        let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
        world.order(OPERATOR, Instruction::Register(registration(tern.rollup, 0))).unwrap();
        world.join(ADA, 1);
        world.submit(tern).unwrap();
        let offer = world.offer_to(ADA);
        let long = Claim { extra_time: Some(offer.time_allowed), ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, long))).unwrap();
        for small in [50, 51].map(address) {
            world.join_on(small, 0, &[tern.rollup]).unwrap();
        }
        world.submit(kestrel(0)).unwrap();
        play(&mut world, Span::seconds(50), |_| Some(cause));
        let at_risk = world.market.batches_at_risk(None).batches;
        assert!(at_risk.iter().any(|it| it.record.admission.batch == kestrel(0)), "{cause}");

        world.deliver(&offer).unwrap();
        world.wait(STEP);
        let offer = world.take(ADA);
        world.deliver(&offer).unwrap();
        assert!(!was_failing(&world), "{cause}");
    }
}

#[test]
fn a_member_that_is_away_blocks_the_verdict_until_the_deadline_and_no_longer() {
    // It has stopped, or its backend is restarting.
    let absences = [machine("large", 0), Announcement { systems: vec![], ..machine("large", 1) }];
    for absence in absences {
        let mut world = World::new(Policy::Race, 0);
        world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        announce(&mut world, ADA, machine("large", 1));
        join(&mut world, 50..150);
        world.submit(kestrel(0)).unwrap();
        world.wait(Span::seconds(1));
        announce(&mut world, ADA, absence);
        let fails = |offer: &Assignment| (offer.prover() != ADA).then_some(OutOfMemory);
        play(&mut world, ALMOST_A_WINDOW, fails);
        assert!(!was_failing(&world));
        play(&mut world, Span::seconds(4), fails);
        assert!(was_failing(&world));
    }
}

#[test]
fn a_member_that_has_let_its_offer_lapse_is_asked_again() {
    let mut world = World::new(Policy::Race, 0);
    join(&mut world, 50..80);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, Span::seconds(100), |it| (it.prover() != ADA).then_some(InvalidInput));
    assert!(!was_failing(&world));
    world.announce(ADA, 1).unwrap();
    play(&mut world, Span::seconds(2), |_| Some(InvalidInput));
    assert!(was_failing(&world));
}

#[test]
fn one_report_of_lack_of_memory_has_every_prover_asked() {
    let mut world = World::new(Policy::Race, 0);
    join(&mut world, 50..250);
    world.submit(kestrel(0)).unwrap();
    let is_small = |offer: &Assignment| offer.prover() < address(80);
    play(&mut world, Span::seconds(120), |it| {
        Some(if is_small(it) { OutOfMemory } else { InvalidInput })
    });
    let asked = |prover| {
        world.events.iter().any(|it| matches!(it, Event::Offered(it) if it.prover() == prover))
    };
    assert!(was_failing(&world) && (50..250).map(address).all(asked));
}

#[test]
fn a_farm_s_small_machines_do_not_speak_for_its_large_one() {
    let mut world = World::new(Policy::Race, 0);
    world.order(ADA, Instruction::Stake(STAKE.scaled(9, 1))).unwrap();
    (0..30).for_each(|number| announce(&mut world, ADA, machine(&format!("m{number}"), 1)));
    announce(&mut world, ADA, machine("large", 0));
    world.submit(kestrel(0)).unwrap();
    play(&mut world, Span::seconds(100), |_| Some(OutOfMemory));
    assert!(!was_failing(&world));
    announce(&mut world, ADA, machine("large", 1));
    play(&mut world, Span::seconds(3), |_| Some(OutOfMemory));
    assert!(was_failing(&world));
}

#[test]
fn a_daemon_that_stops_or_has_restarted_gives_a_job_back_with_no_report() {
    for change in [machine("one", 0), Announcement { instance: 9, ..machine("one", 1) }] {
        let mut world = World::new(Policy::Race, 0);
        world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        world.submit(kestrel(0)).unwrap();
        for _ in 0..4 {
            announce(&mut world, ADA, machine("one", 1));
            let lease = world.take(ADA);
            world.wait(STEP);
            announce(&mut world, ADA, change.clone());
            give_back(&mut world, &lease, Other);
            announce(&mut world, ADA, machine("one", 0));
            world.wait(Span::seconds(30));
        }
        assert!(!was_failing(&world));
        announce(&mut world, ADA, Announcement { instance: 9, ..machine("one", 1) });
        play(&mut world, Span::seconds(5), |_| Some(Other));
        assert!(was_failing(&world), "its reports count once it has tried");
    }
}

#[test]
fn small_machines_do_not_outvote_a_large_one_at_once_because_the_batch_is_late() {
    let mut world = World::new(Policy::Race, 0);
    world.submit(kestrel(0)).unwrap();
    world.wait(WINDOW + STEP);
    world.join(ADA, 1);
    world.announce(ADA, 0).unwrap();
    join(&mut world, 50..53);
    let patience = world.market.rules().panel_patience(WINDOW);
    play(&mut world, patience, |_| Some(OutOfMemory));
    assert!(!was_failing(&world));
    play(&mut world, Span::seconds(5), |_| Some(OutOfMemory));
    assert!(was_failing(&world));
}
