//! Which merges get notices, and what a notice foretells.

use coppice_market::*;
use coppice_proof::Capabilities;

use crate::claiming::send;
use crate::world::*;

const TIGHT: Span = Span::seconds(6);

/// Two provers with these `capabilities` hold the left and the right leaf of a batch.
fn two_leaves(window: Span, thrifty: bool, capabilities: Capabilities) -> (World, [Assignment; 2]) {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    let terms = Registration { window, thrifty, ..registration(kestrel(0).rollup, 1) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    for prover in [ADA, BEN] {
        world.order(prover, Instruction::Stake(STAKE)).unwrap();
        let (systems, machine) = (vec![system()], None);
        let it = Announcement {
            serial: 1,
            slots: 1,
            systems,
            machine,
            instance: 0,
            capabilities,
            conditions: Default::default(),
        };
        world.apply(Command::Announce(signed(prover, it))).unwrap();
    }
    world.submit(kestrel(0)).unwrap();
    let mut leaves = [ADA, BEN].map(|prover| world.take(prover));
    leaves.sort_by_key(|it| it.lease);
    (world, leaves)
}

/// The notice that a coordinator would give, once it has checked the proofs of these `leaves`.
fn notice(world: &World, leaves: &[Assignment]) -> Option<Assignment> {
    let checked = |job| {
        let leaf = leaves.iter().find(|it| it.lease.job == job)?;
        let Vetted { signed, finding, .. } = world.delivery(leaf, true);
        Some(Child { task: leaf.task.clone(), id: finding.valid?, blob: signed.request.proof })
    };
    Some(world.market.notice_above(leaves[0].lease.job, checked)?.0)
}

#[test]
fn the_left_child_s_machine_is_offered_exactly_what_its_notice_foretold() {
    let (mut world, leaves) = two_leaves(TIGHT, false, Capabilities::ALL);
    (10..30).for_each(|rival| world.join(address(rival), 8));
    assert_eq!(notice(&world, &leaves[..1]), None, "one child is still missing");
    let notice = notice(&world, &leaves).unwrap();
    assert_eq!(notice.prover(), leaves[0].prover());
    assert!(world.market.has_notice(notice.prover(), notice.lease));
    assert_eq!(refused(send(&mut world, &notice, true)), RefusalCode::UnknownLease);

    leaves.iter().for_each(|leaf| _ = world.deliver(leaf).unwrap());
    let offer = world.offer_to(notice.prover());
    assert_eq!(Assignment { time_allowed: offer.time_allowed, ..notice.clone() }, offer);
    assert!(!world.market.has_notice(notice.prover(), notice.lease));
    send(&mut world, &notice, true).unwrap();
    assert!(world.story().contains(&(BatchChange::Final, 0)));
}

#[test]
fn a_long_window_a_thrifty_rollup_and_an_old_prover_get_no_notice() {
    let old = Capabilities::ALL.without(Capabilities::NOTICES);
    let (long, all) = (TIGHT + Span(1), Capabilities::ALL);
    for (window, thrifty, capabilities) in
        [(long, false, all), (TIGHT, true, all), (TIGHT, false, old)]
    {
        let (world, leaves) = two_leaves(window, thrifty, capabilities);
        assert_eq!(notice(&world, &leaves), None);
    }
}

#[test]
fn a_machine_that_fails_the_left_child_loses_the_notice() {
    let (mut world, leaves) = two_leaves(TIGHT, false, Capabilities::ALL);
    world.forge(&leaves[0]).unwrap();
    assert_eq!(world.market.noticed_above(leaves[1].lease.job), None);
}

#[test]
fn a_notice_keeps_no_slot_from_another_job() {
    let (mut world, leaves) = two_leaves(TIGHT, false, Capabilities::ALL);
    world.deliver(&leaves[0]).unwrap();
    world.submit(kestrel(1)).unwrap();
    assert_eq!(world.take(leaves[0].prover()).lease.job.batch, kestrel(1));
    assert_eq!(notice(&world, &leaves), None, "its machine would only waste work");
    world.deliver(&leaves[1]).unwrap();
    assert_eq!(world.offer_to(leaves[1].prover()).lease.job.position.level, 1);
}

#[test]
fn a_suspended_proof_system_gets_no_notice() {
    let (mut world, leaves) = two_leaves(TIGHT, false, Capabilities::ALL);
    world.deliver(&leaves[0]).unwrap();
    assert!(notice(&world, &leaves).is_some());
    world.agree_to(&[Change::SuspendSystem(system())]);
    assert_eq!(notice(&world, &leaves), None);
}
