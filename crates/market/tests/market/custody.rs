//! A proved batch is final only once a majority has its final proof.

use coppice_market::*;
use coppice_proof::{Address, BatchId};

use crate::world::*;

/// So many batches are proved, and no coordinator has spoken of their final proofs.
pub(crate) fn proved(batches: u64) -> World {
    let mut world = World::new(Policy::Timeout, 1);
    world.takes_custody = false;
    world.join(ADA, 4);
    (0..batches).for_each(|number| _ = world.submit(kestrel(number)).unwrap());
    world.prove_everything(ADA);
    world
}

pub(crate) fn testify(world: &mut World, members: &[Address], batch: BatchId, proof: Option<&str>) {
    for &coordinator in members {
        let verdict = Verdict { coordinator, ..world.verdicts()[0] };
        let final_proof = proof.map(|it| Blob::of(it.as_bytes()));
        world.apply(Command::Custody(Custody { batch, final_proof, verdict })).unwrap();
    }
}

fn final_proofs(world: &World) -> Vec<Option<Blob>> {
    let named = |event: &Event| match event {
        Event::Proved(proved) => Some(proved.final_proof),
        _ => None,
    };
    world.events.iter().filter_map(named).collect()
}

#[test]
fn only_a_majority_that_names_one_final_proof_makes_a_batch_final() {
    let mut world = proved(1);
    testify(&mut world, &COORDINATORS[..2], kestrel(0), Some("true"));
    testify(&mut world, &COORDINATORS[2..4], kestrel(0), Some("false"));
    testify(&mut world, &COORDINATORS[..1], kestrel(0), Some("true"));
    assert_eq!(final_proofs(&world), []);
    assert_eq!(world.market.custody_owed_by(COORDINATORS[0]).count(), 0);
    assert_eq!(Vec::from_iter(world.market.custody_owed_by(COORDINATORS[4])), [kestrel(0)]);

    testify(&mut world, &COORDINATORS[4..], kestrel(0), Some("true"));
    assert_eq!(final_proofs(&world), [Some(Blob::of(b"true"))]);
}

#[test]
fn a_verdict_that_has_expired_or_whose_signer_has_restarted_is_owed_again() {
    for restarts in [false, true] {
        let mut world = proved(1);
        testify(&mut world, &COORDINATORS[..2], kestrel(0), Some("true"));
        if restarts {
            world.boots.insert(COORDINATORS[0], BootId(2));
        }
        world.wait(if restarts { Span::seconds(1) } else { world.market.rules().verdict_lifetime });
        testify(&mut world, &COORDINATORS[2..3], kestrel(0), Some("true"));
        assert_eq!(final_proofs(&world), []);
        assert_eq!(world.market.custody_owed_by(COORDINATORS[0]).count(), 1);

        testify(&mut world, &COORDINATORS[3..], kestrel(0), Some("true"));
        assert_eq!(final_proofs(&world).len(), 1);
    }
}

#[test]
fn a_later_batch_waits_for_an_earlier_one_and_needs_verdicts_that_count_by_then() {
    for (pause, finals) in [(1, 2), (60, 1)] {
        let mut world = proved(2);
        testify(&mut world, &COORDINATORS, kestrel(1), Some("later"));
        world.wait(Span::seconds(pause));
        assert_eq!(final_proofs(&world), []);
        testify(&mut world, &COORDINATORS, kestrel(0), Some("earlier"));
        assert_eq!(final_proofs(&world).len(), finals);
    }
}

#[test]
fn a_batch_whose_parts_no_majority_can_get_is_failing_until_they_are_back_or_it_is_abandoned() {
    for is_abandoned in [false, true] {
        let mut world = proved(1);
        for _ in 0..13 {
            assert!(!world.story().contains(&(BatchChange::Failing, 0)));
            testify(&mut world, &COORDINATORS[..3], kestrel(0), None);
            world.wait(Span::seconds(5));
        }
        let failing = world.market.batch(kestrel(0)).unwrap().record.failing;
        assert_eq!(failing.map(|it| it.cause), Some(FailureCause::InputsLost));

        if is_abandoned {
            let BatchId { rollup, sequence: from, epoch } = kestrel(0);
            let abandon = signed(OPERATOR, Abandon { rollup, from, epoch, data: None });
            world.apply(Command::Abandon(abandon)).unwrap();
        }
        testify(&mut world, &COORDINATORS, kestrel(0), Some("true"));
        assert_eq!(final_proofs(&world).len(), usize::from(!is_abandoned));
        let is_final_and_failing = |event: &Event| matches!(event, Event::Rollup(it) if it.batch.finality.is_some() && it.batch.failing.is_some());
        assert!(!world.events.iter().any(is_final_and_failing));
    }
}
