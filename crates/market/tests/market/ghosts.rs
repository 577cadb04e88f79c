//! Neither a fine record nor a coordinator's word lets a few waste the time of the rest.

use coppice_market::*;
use coppice_proof::{Depth, Work};

use crate::fleet::Fleet;
use crate::world::*;

/// Announces each of Ada's machines again, which ends its pause.
fn announce_ghosts(fleet: &mut Fleet, slots: u32) {
    for number in 0..60 {
        let machine = format!("m{number}").parse().ok();
        let last = fleet.world.market.machine(ADA, machine).map_or(0, |it| it.announcement_serial);
        let systems = vec![system()];
        let said = Announcement { machine, ..Announcement::new(last + 1, slots, systems) };
        _ = fleet.apply(Command::Announce(signed(ADA, said)));
    }
}

/// Ada's names win long jobs at once, as an accomplice can that has proved them beforehand. From
/// then on they let every offer lapse, which is free.
fn with_very_fast_ghosts() -> Fleet {
    let mut fleet = Fleet::of(0, Span::ZERO);
    fleet.register("decoy", WINDOW, false);
    fleet.register("victim", Span::seconds(60), false);
    fleet.world.order(ADA, Instruction::Stake(STAKE)).unwrap();
    announce_ghosts(&mut fleet, 1);
    fleet.submit("decoy", 6, Work(120_000), Work(120_000));
    while let offers = fleet.world.assignments(ADA)
        && !offers.is_empty()
    {
        fleet.wait(Span(200));
        for offer in &offers {
            fleet.claim(offer);
            fleet.deliver(offer);
        }
    }
    announce_ghosts(&mut fleet, 0);
    (10..20).for_each(|number| fleet.hire(address(number)));
    fleet.prove("victim", 4, Work(2_000), Work(2_000));

    announce_ghosts(&mut fleet, 64);
    fleet
}

#[test]
fn names_that_were_very_fast_and_now_claim_nothing_keep_no_job_from_an_idle_fleet() {
    let mut fleet = with_very_fast_ghosts();
    fleet.submit("victim", 2, Work(2_000), Work(2_000));
    for _ in 0..130 {
        announce_ghosts(&mut fleet, 64);
        fleet.wait(Span(500));
    }
    assert_eq!(fleet.late("victim"), 0);
}

#[test]
fn names_that_were_very_fast_and_now_only_renew_keep_no_large_leaf_from_an_idle_fleet() {
    let mut fleet = with_very_fast_ghosts();
    let batch = fleet.world.market.rollup("victim".parse().unwrap()).unwrap().next_batch();
    let (mut vetted, depth) = (fleet.world.submission(batch, "data"), Depth::new(2).unwrap());
    let BatchFinding { profile, manifest, .. } = &mut vetted.finding;
    (vetted.signed.request.tree, profile.depth) = (Some(depth.tree()), depth);
    manifest.leaves.truncate(4);
    for (leaf, count) in manifest.leaves.iter_mut().zip(1..) {
        (leaf.input_end, leaf.work) = (count * 15_000_000, Work(2_000));
    }
    fleet.apply(Command::Submit(vetted)).unwrap();
    for _ in 0..130 {
        announce_ghosts(&mut fleet, 64);
        for offer in fleet.world.market.prover(ADA).unwrap().assignments {
            let renewal = Claim { is_renewal: true, ..Claim::from(&offer) };
            fleet.apply(Command::Claim(signed(ADA, renewal))).unwrap();
        }
        fleet.wait(Span(500));
    }
    assert_eq!(fleet.late("victim"), 0);
}

/// One coordinator says of every lease that it has gone silent, and none has.
#[test]
fn false_hints_get_few_jobs_done_twice_however_many_slots_a_machine_has() {
    for (provers, slots) in [(150, 1), (4, 128)] {
        let mut fleet = Fleet::of(provers, Span::ZERO);
        for prover in fleet.honest.clone() {
            fleet.world.announce(prover, slots).unwrap();
        }
        let (mut seen, mut jobs, mut copies) = (0, 0, 0);
        for _ in 0..20 {
            let batch = fleet.submit("kestrel", 8, Work(2_000), Work(1_000));
            while fleet.world.market.rollup(batch.rollup).unwrap().next_final <= batch.sequence {
                let news =
                    &fleet.world.events[std::mem::replace(&mut seen, fleet.world.events.len())..];
                let leases = Vec::from_iter(news.iter().filter_map(|event| match event {
                    Event::Offered(offer) => Some(offer.lease),
                    _ => None,
                }));
                jobs += leases.iter().filter(|lease| lease.attempt == 0).count();
                copies += leases.iter().filter(|lease| lease.attempt > 0).count();
                _ = fleet.apply(Command::Hint(Hint { coordinator: COORDINATORS[0], leases }));
                fleet.wait(Span(100));
            }
        }
        assert!(copies < jobs / 10, "{copies} copies of {jobs} jobs, with {slots} slots each");
    }
}
