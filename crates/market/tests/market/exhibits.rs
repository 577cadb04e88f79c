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
