//! Only the prover's own signature shows that a lease has a delivery or a give-back.

use coppice_market::*;

use crate::world::*;

#[test]
fn an_exhibit_counts_only_for_its_own_prover_lease_and_kind() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    world.wait(Span::seconds(1));
    world.submit(kestrel(0)).unwrap();
    let (lease, kind) = (world.take(ADA).lease, RequestKind::Delivery);
    let genuine = Exhibit { lease, kind, account: ADA, signer: ADA };
    for other in [
        Exhibit { signer: STRANGER, ..genuine },
        Exhibit { account: BEN, signer: BEN, ..genuine },
        Exhibit { lease: LeaseId { attempt: 1, ..lease }, ..genuine },
        Exhibit { kind: RequestKind::GiveBack, ..genuine },
    ] {
        world.apply(Command::Exhibit(other)).unwrap();
        assert!(world.market.lacks_exhibit(lease, kind), "{other:?}");
    }
    assert_eq!(world.apply(Command::Exhibit(genuine)), Ok(Receipt::Applied));
    assert!(!world.market.lacks_exhibit(lease, kind));
}

#[test]
fn after_changes_of_its_hot_key_only_the_keys_that_worked_for_a_lease_can_show_a_request() {
    let [before, first, second, never] = [0xa0, 0xa1, 0xa2, 0xa3].map(|it| [it; 20].into());
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    for key in [before, first] {
        world.order(ADA, Instruction::Authorize(Some(key))).unwrap();
    }
    world.wait(Span::seconds(1));
    world.submit(kestrel(0)).unwrap();
    let (lease, kind) = (world.take(ADA).lease, RequestKind::Delivery);
    for key in [Some(second), None, Some(BEN)] {
        world.order(ADA, Instruction::Authorize(key)).unwrap();
        world.wait(Span::seconds(1));
    }

    let counts = |signer| world.market.heeds_exhibit(Exhibit { lease, kind, account: ADA, signer });
    assert_eq!([ADA, first, second, BEN].map(counts), [true; 4]);
    assert_eq!([before, never].map(counts), [false; 2], "any key's signature counted");
}
