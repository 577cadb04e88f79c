//! No one coordinator can accept a proof or slash a prover.

use coppice_market::*;
use coppice_proof::Digest;

use crate::world::*;

/// What becomes of a "bad proof" finding against an honest prover, once it is tampered with.
fn accuse(tamper: impl FnOnce(&mut World, &mut Vetted<Delivery, ProofFinding>)) -> RefusalCode {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    let mut accusation = world.delivery(&lease, false);
    tamper(&mut world, &mut accusation);
    refused(world.apply(Command::Deliver(accusation)))
}

#[test]
fn a_minority_is_not_enough_however_often_it_signs() {
    let code = accuse(|_, it| it.verdicts[2] = it.verdicts[0]);
    assert_eq!(code, RefusalCode::TooFewVerdicts);
}

#[test]
fn an_outsider_does_not_count() {
    let code = accuse(|_, it| it.verdicts[2].coordinator = STRANGER);
    assert_eq!(code, RefusalCode::TooFewVerdicts);
}

#[test]
fn a_verdict_expires() {
    let code = accuse(|world, it| it.verdicts[2].expires_at = world.market.lease_time());
    assert_eq!(code, RefusalCode::TooFewVerdicts);
}

#[test]
fn a_verdict_dies_with_its_signers_boot() {
    let code = accuse(|world, _| {
        let reading = world.reading(COORDINATORS[0], world.market.now());
        world.apply(Command::Reading(Reading { boot: BootId(2), ..reading })).unwrap();
    });
    assert_eq!(code, RefusalCode::TooFewVerdicts);
}

#[test]
fn a_verdict_on_another_task_is_a_refusal_and_not_a_slash() {
    let code = accuse(|_, it| it.finding.task = Digest::of(b"some other statement"));
    assert_eq!(code, RefusalCode::VerdictMismatch);
}
