//! Which arrivals the market takes, and what a coordinator with a gap can still deny.

use coppice_market::*;
use coppice_proof::Address;

use crate::punctual::{give, is_slashed, receive_delivery};
use crate::world::*;

/// Ada and Ben have each held a leaf for two seconds.
fn two_leases() -> (World, Assignment, Assignment) {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    world.join(BEN, 1);
    world.wait(Span::seconds(1));
    world.submit(kestrel(0)).unwrap();
    let (ada, ben) = (world.take(ADA), world.take(BEN));
    world.wait(Span::seconds(2));
    (world, ada, ben)
}

fn reboot(world: &mut World, coordinator: Address, loss: JournalLoss) {
    world.boots.entry(coordinator).or_insert(BootId(1)).0 += 1;
    let mut reading = world.reading(coordinator, world.market.now());
    reading.workload.journal_loss = Some(loss);
    world.apply(Command::Reading(reading)).unwrap();
}

/// Their readings go on, and their frontiers stand still.
fn hold_frontiers(world: &mut World, coordinators: &[Address]) {
    let workload = Workload::idle(world.market.lease_time());
    world.workloads.extend(coordinators.iter().map(|&it| (it, workload)));
}

fn wait_for_the_slash(world: &mut World, lease: &Assignment) {
    world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(2));
}

#[test]
fn an_arrival_counts_only_for_a_request_that_the_lease_s_prover_has_signed() {
    let (mut world, ada, _) = two_leases();
    let genuine = LeaseRequest::from(&world.delivery(&ada, true).signed);
    let mut is_taken = |request| {
        give(&mut world, COORDINATORS[0], request, Some(ada.offered_at));
        world.market.received_at(COORDINATORS[0], ada.lease, genuine.digest).is_some()
    };
    assert!(!is_taken(LeaseRequest { signer: STRANGER, ..genuine }));
    assert!(!is_taken(LeaseRequest { account: BEN, signer: BEN, ..genuine }));
    assert!(!is_taken(LeaseRequest { lease: LeaseId { attempt: 1, ..ada.lease }, ..genuine }));
    assert!(is_taken(genuine));
}

#[test]
fn after_changes_of_its_hot_key_only_the_keys_that_worked_for_a_lease_get_arrivals() {
    let [before, first, second, never] = [0xa0, 0xa1, 0xa2, 0xa3].map(|it| [it; 20].into());
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    for key in [before, first] {
        world.order(ADA, Instruction::Authorize(Some(key))).unwrap();
    }
    world.wait(Span::seconds(1));
    world.submit(kestrel(0)).unwrap();
    let ada = world.take(ADA);
    for key in [Some(second), None, Some(BEN)] {
        world.order(ADA, Instruction::Authorize(key)).unwrap();
        world.wait(Span::seconds(1));
    }

    let request = LeaseRequest::from(&world.delivery(&ada, true).signed);
    let counts =
        |signer| world.market.lacks_arrival(COORDINATORS[0], &LeaseRequest { signer, ..request });
    assert_eq!([ADA, first, second, BEN].map(counts), [true; 4]);
    assert_eq!([before, never].map(counts), [false; 2], "any key's signature counted");
}

#[test]
fn a_coordinator_that_has_rebooted_does_not_deny_what_others_had() {
    let (mut world, ada, ben) = two_leases();
    receive_delivery(&mut world, 2, &ada);
    reboot(&mut world, COORDINATORS[2], JournalLoss::Possible);
    wait_for_the_slash(&mut world, &ben);
    assert!(is_slashed(&world, &ben), "a gap saved a lease without an arrival");
    world.wait(Arrival::LIFETIME);
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::Excused));
}

#[test]
fn a_gap_saves_a_lease_only_until_a_majority_can_deny_without_that_coordinator() {
    let (mut world, ada, ben) = two_leases();
    receive_delivery(&mut world, 1, &ada);
    reboot(&mut world, COORDINATORS[2], JournalLoss::Certain);
    world.wait(Span::seconds(2));
    hold_frontiers(&mut world, &COORDINATORS[4..]);
    wait_for_the_slash(&mut world, &ben);
    assert!(is_slashed(&world, &ben) && world.ended(&ada).is_none());

    world.workloads.clear();
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world, &ada));
}

#[test]
fn only_a_known_loss_keeps_a_coordinator_from_denying_what_others_got_later() {
    for loss in [JournalLoss::Possible, JournalLoss::Certain] {
        let (mut world, ada, _) = two_leases();
        reboot(&mut world, COORDINATORS[2], loss);
        // Later gaps are merged with that one, and do not push it out.
        (0..68).for_each(|_| reboot(&mut world, COORDINATORS[2], JournalLoss::Possible));
        world.wait(Span::seconds(1));
        let (request, now) = (world.delivery(&ada, true).signed, world.market.lease_time());
        COORDINATORS[..2].iter().for_each(|&by| give(&mut world, by, (&request).into(), Some(now)));
        wait_for_the_slash(&mut world, &ada);
        assert_eq!(is_slashed(&world, &ada), loss == JournalLoss::Possible);
    }
}

#[test]
fn a_coordinator_with_a_gap_denies_a_request_whose_arrival_it_has_withdrawn() {
    let (mut world, ada, _) = two_leases();
    receive_delivery(&mut world, 3, &ada);
    reboot(&mut world, COORDINATORS[2], JournalLoss::Certain);
    let request = LeaseRequest::from(&world.delivery(&ada, true).signed);
    give(&mut world, COORDINATORS[2], request, None);
    wait_for_the_slash(&mut world, &ada);
    assert!(is_slashed(&world, &ada));
}

#[test]
fn a_gap_waits_for_the_arrivals_of_every_live_member() {
    let (mut world, ada, ben) = two_leases();
    hold_frontiers(&mut world, &COORDINATORS[..2]);
    reboot(&mut world, COORDINATORS[2], JournalLoss::Certain);
    world.wait(ada.time_allowed + Span::seconds(60));
    assert!(world.market.has_uncovered_gap(COORDINATORS[2]) && world.ended(&ada).is_none());

    receive_delivery(&mut world, 2, &ada);
    world.workloads.clear();
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world, &ben));
    world.wait(world.market.rules().longest_slash_delay());
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::Excused));
}

#[test]
fn a_staller_is_slashed_on_time_though_one_coordinator_has_lost_its_disk_and_two_are_down() {
    let (mut world, ada, _) = two_leases();
    reboot(&mut world, COORDINATORS[2], JournalLoss::Certain);
    let end = world.market.now() + ada.time_allowed + world.market.rules().slash_delay;
    while world.market.now() < end {
        let time = world.market.now() + Span(250);
        COORDINATORS[2..].iter().for_each(|&it| world.clock_reads(it, time));
    }
    assert!(is_slashed(&world, &ada));
}

#[test]
fn frontiers_that_stand_still_delay_a_slash_behind_a_gap_and_do_not_prevent_it() {
    let (mut world, ada, _) = two_leases();
    hold_frontiers(&mut world, &COORDINATORS[..2]);
    reboot(&mut world, COORDINATORS[2], JournalLoss::Certain);
    world.wait(world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ada));
}

#[test]
fn nobody_is_slashed_for_a_time_of_which_a_majority_has_lost_its_data() {
    for restored in [2, 3] {
        let (mut world, ada, _) = two_leases();
        COORDINATORS[..restored]
            .iter()
            .for_each(|&it| reboot(&mut world, it, JournalLoss::Certain));
        world.wait(ada.time_allowed + world.market.rules().longest_slash_delay());
        assert_eq!(is_slashed(&world, &ada), restored == 2);
        assert_eq!(world.outcome(&ada) == Some(LeaseOutcome::Excused), restored == 3);
    }
}

/// Three are a majority of the five that there were at the claim, and a minority of the seven that follow.
#[test]
fn the_losses_of_a_former_majority_excuse_a_staller_only_for_its_own_time() {
    for is_before_the_growth in [true, false] {
        let (mut world, ada, _) = two_leases();
        let lose_data = |world: &mut World| {
            COORDINATORS[..3].iter().for_each(|&it| reboot(world, it, JournalLoss::Certain));
        };
        if is_before_the_growth {
            lose_data(&mut world);
        }
        let members = [&COORDINATORS[..], &[address(211), address(212)]].concat();
        world.agree(&members);
        for _ in [Stage::Learning, Stage::Joint] {
            world.get_ready(&members[3..]);
            world.wait(Span::seconds(1));
        }
        assert_eq!(world.stage(), None);
        if !is_before_the_growth {
            lose_data(&mut world);
        }
        world.wait(ada.time_allowed + world.market.rules().longest_slash_delay());
        assert_eq!(world.outcome(&ada) == Some(LeaseOutcome::Excused), is_before_the_growth);
        assert_eq!(is_slashed(&world, &ada), !is_before_the_growth);
    }
}

#[test]
fn a_staller_is_slashed_though_a_majority_has_lost_its_data_in_turn() {
    let (mut world, ada, _) = two_leases();
    for &coordinator in &COORDINATORS[..3] {
        reboot(&mut world, coordinator, JournalLoss::Certain);
        world.wait(Span::seconds(3));
    }
    world.wait(ada.time_allowed + world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ada));
}

#[test]
fn losses_in_turn_stay_apart_though_every_member_reboots_before_and_after() {
    let (mut world, ada, _) = two_leases();
    COORDINATORS.iter().for_each(|&it| reboot(&mut world, it, JournalLoss::Possible));
    for &coordinator in &COORDINATORS[..3] {
        world.wait(Span::seconds(3));
        reboot(&mut world, coordinator, JournalLoss::Certain);
        (0..3).for_each(|_| reboot(&mut world, coordinator, JournalLoss::Possible));
    }
    world.wait(ada.time_allowed + world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ada));
}
