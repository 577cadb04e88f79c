//! In a fleet with idle machines a new prover gets its first job only as a trial.

use coppice_market::*;

use crate::fleet::Fleet;
use crate::world::*;

/// Sixty measured provers, for batches of 16 leaves. Fifteen are slow, so a new one is not expected to be fast.
fn idle_fleet() -> Fleet {
    let mut fleet = Fleet::without_rollups(60, Span::ZERO);
    fleet.speeds.extend((10..25).map(|number| (address(number), 30)));
    let terms = Registration { backlog_limit: 40, ..registration(kestrel(0).rollup, 4) };
    fleet.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    prove_batches(&mut fleet, 20);
    fleet
}

/// One batch comes every 10 s.
fn prove_batches(fleet: &mut Fleet, count: usize) {
    for _ in 0..count {
        let next = fleet.world.market.rollup(kestrel(0).rollup).unwrap().next_batch();
        fleet.world.submit(next).unwrap();
        fleet.wait(Span::seconds(10));
    }
}

fn has_won(fleet: &Fleet) -> bool {
    fleet.world.market.prover(BEN).unwrap().tally.won > 0
}

#[test]
fn a_machine_that_refuses_the_rollup_holds_up_no_other_trial() {
    let mut fleet = idle_fleet();
    fleet.world.join_on(ADA, 0, &[kestrel(0).rollup]).unwrap();
    prove_batches(&mut fleet, 1);
    fleet.hire(BEN);
    prove_batches(&mut fleet, 6);
    assert!(has_won(&fleet));
}

#[test]
fn a_newcomer_that_never_saw_its_first_offer_is_still_owed_a_trial() {
    let mut fleet = idle_fleet();
    fleet.world.join(BEN, 1);
    prove_batches(&mut fleet, 6);
    let is_its_offer = |it: &&Event| matches!(it, Event::Offered(offer) if offer.prover() == BEN);
    assert_eq!(fleet.world.events.iter().filter(is_its_offer).count(), 1);

    fleet.hire(BEN);
    prove_batches(&mut fleet, 6);
    assert!(has_won(&fleet));
}
