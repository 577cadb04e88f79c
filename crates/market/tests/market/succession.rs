//! A farm changes its hot key, and a rollup its operator, while the work goes on.

use coppice_market::Instruction::*;
use coppice_market::*;
use coppice_proof::{Address, BatchId};

use crate::world::*;

const OLD_KEY: Address = address(101);
const NEW_KEY: Address = address(102);

fn announce_by(world: &mut World, signer: Address, machine: &str) -> Answer {
    let serial = world.market.prover(ADA).map_or(1, |view| view.announcement_serial + 1);
    let plain = Announcement::new(serial, 1, vec![system()]);
    let said = Announcement { machine: machine.parse().ok(), ..plain };
    world.apply(Command::Announce(Signed { signer, ..signed(ADA, said) }))
}

fn deliver_by(world: &mut World, signer: Address, lease: &Assignment) -> Answer {
    let mut vetted = world.delivery(lease, true);
    vetted.signed.signer = signer;
    world.apply(Command::Deliver(vetted))
}

#[test]
fn a_second_hot_key_works_beside_the_first_and_a_revocation_stops_only_its_own_machines() {
    let mut world = World::new(Policy::Timeout, 2);
    world.order(ADA, Stake(STAKE)).unwrap();
    world.order(ADA, Authorize(Some(OLD_KEY))).unwrap();
    for machine in ["north", "south"] {
        announce_by(&mut world, OLD_KEY, machine).unwrap();
    }
    world.submit(kestrel(0)).unwrap();
    let (leases, start) = (world.assignments(ADA), world.market.lease_time());
    leases.iter().for_each(|offer| _ = world.claim(offer).unwrap());
    world.wait(Span::seconds(1));

    world.order(ADA, AddHotKey(NEW_KEY)).unwrap();
    let since_the_start =
        [OLD_KEY, NEW_KEY].map(|key| world.market.may_work_since(ADA, key, start));
    assert_eq!(since_the_start, [true, false]);
    deliver_by(&mut world, OLD_KEY, &leases[0]).unwrap();
    announce_by(&mut world, NEW_KEY, "north").unwrap();

    world.order(ADA, RevokeHotKey(OLD_KEY)).unwrap();
    let slots = |name: &str| world.market.machine(ADA, name.parse().ok()).unwrap().slots;
    assert_eq!(["north", "south"].map(slots), [1, 0]);
    assert_eq!(refused(deliver_by(&mut world, OLD_KEY, &leases[1])), RefusalCode::NotAuthorized);
    deliver_by(&mut world, NEW_KEY, &leases[1]).unwrap();
    assert_eq!(world.market.account(ADA).hot_keys(), [NEW_KEY]);
}

#[test]
fn hot_keys_are_few_and_naming_one_alone_revokes_all_the_others() {
    let mut world = World::new(Policy::Timeout, 0);
    for number in 0..MAX_HOT_KEYS as u8 {
        world.order(ADA, AddHotKey(address(101 + number))).unwrap();
    }
    world.order(ADA, AddHotKey(OLD_KEY)).unwrap();
    assert_eq!(world.market.account(ADA).hot_keys().len(), MAX_HOT_KEYS);
    assert_eq!(refused(world.order(ADA, AddHotKey(BEN))), RefusalCode::TooManyHotKeys);
    assert_eq!(refused(world.order(ADA, RevokeHotKey(BEN))), RefusalCode::UnknownHotKey);
    world.order(ADA, Authorize(Some(NEW_KEY))).unwrap();
    assert_eq!(world.market.account(ADA).hot_keys(), [NEW_KEY]);
}

#[test]
fn a_rollup_changes_hands_only_by_its_operator_s_offer_and_the_other_s_acceptance() {
    let (mut world, rollup) = (World::new(Policy::Timeout, 0), kestrel(0).rollup);
    let offer = |to| OfferRollup { rollup, to };
    assert_eq!(refused(world.order(BEN, offer(Some(BEN)))), RefusalCode::NotYourRollup);
    world.order(OPERATOR, offer(Some(ADA))).unwrap();
    assert_eq!(refused(world.order(BEN, AcceptRollup(rollup))), RefusalCode::NotOffered);
    world.order(OPERATOR, offer(None)).unwrap();
    assert_eq!(refused(world.order(ADA, AcceptRollup(rollup))), RefusalCode::NotOffered);

    world.order(OPERATOR, offer(Some(BEN))).unwrap();
    world.order(BEN, AcceptRollup(rollup)).unwrap();
    let view = world.market.rollup(rollup).unwrap();
    assert_eq!((view.operator, view.offered_to), (BEN, None));
    assert_eq!(refused(world.order(OPERATOR, offer(Some(ADA)))), RefusalCode::NotYourRollup);
}

#[test]
fn a_former_operator_gets_its_answers_and_its_refunds_and_can_do_nothing_new() {
    let (mut world, rollup) = (World::new(Policy::Timeout, 0), kestrel(0).rollup);
    let request = Command::Submit(world.submission(kestrel(0), "payments"));
    let Ok(Receipt::Admitted(admission)) = world.apply(request.clone()) else { panic!() };
    world.order(OPERATOR, OfferRollup { rollup, to: Some(BEN) }).unwrap();
    world.order(BEN, AcceptRollup(rollup)).unwrap();

    assert_eq!(world.apply(request), Ok(Receipt::Admitted(admission)));
    assert_eq!(refused(world.submit(kestrel(1))), RefusalCode::NotYourRollup);
    let BatchId { sequence: from, epoch, .. } = kestrel(0);
    let abandon = |by| Command::Abandon(signed(by, Abandon { rollup, from, epoch, data: None }));
    assert_eq!(refused(world.apply(abandon(OPERATOR))), RefusalCode::NotYourRollup);

    let mut next = world.submission(kestrel(1), "more payments");
    next.signed = signed(BEN, next.signed.request);
    world.apply(Command::Submit(next)).unwrap();
    let balances = |world: &World| [OPERATOR, BEN].map(|it| world.market.account(it).balance);
    let before = balances(&world);
    world.apply(abandon(BEN)).unwrap();
    assert_eq!(balances(&world), before.map(|balance| balance + admission.fee));
}

#[test]
fn a_repeat_gets_its_answer_however_often_the_rollup_has_changed_hands() {
    let (mut world, rollup) = (World::new(Policy::Timeout, 0), kestrel(0).rollup);
    let request = Command::Submit(world.submission(kestrel(0), "payments"));
    let first = world.apply(request.clone()).unwrap();
    for (from, to) in (1..40).map(|number| (address(number), address(number + 1))) {
        world.order(from, OfferRollup { rollup, to: Some(to) }).unwrap();
        world.order(to, AcceptRollup(rollup)).unwrap();
    }
    assert_eq!(world.apply(request), Ok(first));
}
