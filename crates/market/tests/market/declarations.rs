//! What a proof system declares sets a rollup's fees, limits and lease times.

use coppice_market::*;
use coppice_proof::{BatchId, MAX_WITNESS_BYTES};

use crate::world::*;

fn tern() -> BatchId {
    BatchId { rollup: "tern".parse().unwrap(), ..kestrel(0) }
}

#[test]
fn no_minority_can_choose_a_rollup_s_declaration() {
    let mut world = World::new(Policy::Race, 0);
    let declared = world.declared(OPERATOR, registration(tern().rollup, 0), TINY_PROOFS);
    let voters = vec![COORDINATORS[0], COORDINATORS[1], COORDINATORS[1], ADA];
    assert_eq!(
        world.apply(Command::Register(Declared { voters, ..declared.clone() })),
        Err(Refusal::TooFewVerdicts { live: 2, needed: 3 })
    );
    assert_eq!(
        world.apply(Command::Order(declared.signed.clone())),
        Err(Refusal::TooFewVerdicts { live: 0, needed: 3 })
    );
    assert_eq!(world.apply(Command::Register(declared)), Ok(Receipt::Applied));
}

#[test]
fn a_rollup_whose_proofs_could_not_be_delivered_is_refused() {
    let mut world = World::new(Policy::Race, 0);
    let limit = world.market.rules().max_proof_bytes;
    let refusal = world.register(tern(), 0, Declaration::fixed(limit + 1, 0)).unwrap_err();
    assert_eq!(refusal.code(), RefusalCode::OutOfRange);

    world.register(tern(), 0, Declaration::ASSUMED).unwrap();
    assert_eq!(world.market.declaration(tern().rollup).unwrap().max_proof_bytes, limit);
}

#[test]
fn a_delivery_may_be_only_a_little_longer_than_declared() {
    let mut world = World::new(Policy::Race, 0);
    let declaration = Declaration { proof_bytes: 1_000, ..Declaration::fixed(100_000, 0) };
    world.register(tern(), 0, declaration).unwrap();
    world.join(ADA, 1);
    world.submit(tern()).unwrap();
    let lease = world.take(ADA);
    assert_eq!(lease.declaration, declaration);

    let limit = 100_000 + (16 << 10);
    let preview = |size| {
        let proof = Blob { size, ..Blob::of(b"proof") };
        world.market.preview_delivery(&signed(ADA, Claim::from(&lease).deliver(proof))).map(drop)
    };
    assert_eq!(preview(limit), Ok(()));
    assert_eq!(preview(limit + 1), Err(Refusal::TooLarge { size: limit + 1, limit }));
}

#[test]
fn a_lease_allows_for_its_prover_s_own_check() {
    let [quick, slow] = [0, 2_000_000].map(|check_micros| {
        let mut world = World::new(Policy::Race, 0);
        world.register(tern(), 0, Declaration::fixed(0, check_micros)).unwrap();
        world.join(ADA, 1);
        world.submit(tern()).unwrap();
        world.take(ADA).time_allowed
    });
    assert_eq!(slow, quick + Span::seconds(2));
}

#[test]
fn witnesses_are_paid_for_and_reserved_like_data() {
    let mut world = World::new(Policy::Race, 1);
    let with_witnesses = |size| {
        let mut batch = world.submission(kestrel(0), "data");
        let witness = Some(Blob { size, ..Blob::of(b"witness") });
        batch.finding.manifest.leaves.iter_mut().for_each(|leaf| leaf.witness = witness);
        batch
    };
    let plain = world.submission(kestrel(0), "data");
    let [heavy, huge] = [1 << 20, MAX_WITNESS_BYTES + 1].map(with_witnesses);
    let [less, more] =
        [&plain, &heavy].map(|it| world.market.space_for_batch(&it.signed.request, &it.finding));
    assert_eq!(more.on_workers - less.on_workers, (2 << 20) * 3 / 5);

    assert_eq!(world.decide(huge), Err(Refusal::VerdictMismatch));
    let quoted = world.market.quote(&QuoteQuery {
        leaf_work: Some(LEAF),
        merge_work: Some(MERGE),
        ..QuoteQuery::new(kestrel(0).rollup, 4)
    });
    let Ok(Receipt::Admitted(admitted)) = world.decide(heavy) else { panic!() };
    assert_eq!(admitted.handling_fee - quoted.unwrap().handling_fee, Amount(20_000));
}

#[test]
fn a_rollup_pays_for_its_program_and_takes_no_batch_until_a_majority_has_it() {
    let (mut world, rollup) = (World::new(Policy::Race, 0), tern().rollup);
    let program = Blob { size: 2 << 20, ..Blob::of(b"guest") };
    let before = world.market.supply().burnt;
    world.register(tern(), 0, Declaration { program: Some(program), ..TINY_PROOFS }).unwrap();
    assert_eq!(world.market.supply().burnt - before, Amount(100_000 + 200_000));
    let preview = |world: &World, program| {
        world.market.preview_program(&signed(OPERATOR, ProgramUpload { rollup, program }))
    };
    assert_eq!(preview(&world, program), Ok(Preview::Check(())));
    assert_eq!(preview(&world, Blob::of(b"other")), Err(Refusal::UnknownProgram(rollup)));

    let vote = |world: &mut World, voters: &[_]| {
        let expires_at = world.market.lease_time() + Span::seconds(1);
        world.votes(voters, &Subject::Program { rollup, expires_at }).unwrap();
    };
    vote(&mut world, &COORDINATORS[..1]);
    world.wait(Span::seconds(2));
    vote(&mut world, &COORDINATORS[1..3]);
    assert_eq!(world.submit(tern()), Err(Refusal::ProgramMissing(rollup)), "one vote has expired");

    vote(&mut world, &COORDINATORS[3..]);
    assert_eq!(world.events.iter().filter(|it| **it == Event::ProgramStored(program)).count(), 1);
    assert_eq!(preview(&world, program), Ok(Preview::Answered(Receipt::Applied)));
    world.submit(tern()).unwrap();
}

#[test]
fn a_quote_charges_for_witnesses_and_does_not_hold_them_to_the_limit_on_data() {
    let world = World::new(Policy::Race, 0);
    let [plain, witnessed] = [0, 1 << 30].map(|witness_bytes| {
        let (leaf_work, merge_work) = (Some(LEAF), Some(MERGE));
        let query = QuoteQuery::new(kestrel(0).rollup, 4);
        world.market.quote(&QuoteQuery { witness_bytes, leaf_work, merge_work, ..query }).unwrap()
    });
    assert_eq!(witnessed.handling_fee - plain.handling_fee, Amount(10_240_000));
    assert_eq!(witnessed.refusal, None);
}
