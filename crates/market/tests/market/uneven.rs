//! Batches whose leaves differ in work, and batches with a smaller tree than their rollup's.

use coppice_market::*;
use coppice_proof::{Depth, Position, Work};

use crate::world::*;

fn at_depth(world: &World, levels: u8) -> Upload<Submission, BatchFinding> {
    let (mut upload, depth) = (world.submission(kestrel(0), "data"), Depth::new(levels).unwrap());
    upload.signed = signed(OPERATOR, Submission { depth: Some(depth), ..upload.signed.request });
    upload.finding.profile.depth = depth;
    upload.finding.manifest.leaves.truncate(depth.leaves().into());
    upload
}

#[test]
fn fee_reward_bond_and_time_follow_each_leafs_work() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 2);
    let mut upload = world.submission(kestrel(0), "data");
    upload.finding.manifest.leaves[0].work = Work(1_000);
    upload.finding.manifest.leaves[1].work = Work(30_000);
    let Ok(Receipt::Admitted(admission)) = world.decide(upload) else { panic!() };
    assert_eq!(admission.fee, Amount((1_000 + 30_000 + 4_000) * 3 / 2));

    let mut offers = Vec::new();
    while let Some(offer) = world.assignments(ADA).pop() {
        world.claim(&offer).unwrap();
        world.decide(world.delivery(&offer, true)).unwrap();
        offers.push(offer);
    }
    offers.sort_by_key(|offer| offer.lease.job.position);
    let terms: Vec<_> = offers.iter().map(|it| (it.work.0, it.bond.0)).collect();
    assert_eq!(terms, [(1_000, 4_000), (30_000, 30_000), (4_000, 45_000)]);
    for Assignment { work, reward, .. } in &offers {
        assert!((work.0..=work.0 * 3 / 2).contains(&reward.0), "{reward} for {work:?}");
    }
    assert!(offers[0].time_allowed < offers[1].time_allowed);
}

#[test]
fn a_smaller_tree_pays_and_reserves_what_a_rollup_of_that_depth_would() {
    let (mut deep, mut shallow) = (World::new(Policy::Timeout, 8), World::new(Policy::Timeout, 1));
    assert_eq!(deep.decide(at_depth(&deep, 1)), shallow.decide(at_depth(&shallow, 1)));
    assert_eq!(deep.market.account(OPERATOR), shallow.market.account(OPERATOR));
    assert_eq!(deep.market.space_reserved(), shallow.market.space_reserved());
    assert_eq!(deep.market.space_taken_by(OPERATOR), shallow.market.space_taken_by(OPERATOR));
    assert_eq!(deep.market.inputs(kestrel(0).job(Position::leaf(2))), None);

    deep.join(ADA, 2);
    deep.prove_everything(ADA);
    assert_eq!(deep.market.rollup(kestrel(0).rollup).unwrap().next_final.0, 1);
}

#[test]
fn the_depth_is_signed_for_and_is_at_most_the_rollups() {
    let mut world = World::new(Policy::Timeout, 2);
    assert_eq!(refused(world.decide(at_depth(&world, 3))), RefusalCode::OutOfRange);
    let mut unasked = at_depth(&world, 1);
    unasked.signed.request.depth = None;
    assert_eq!(refused(world.decide(unasked.clone())), RefusalCode::VerdictMismatch);

    let answer = world.decide(at_depth(&world, 1));
    assert_eq!(world.decide(at_depth(&world, 1)), answer);
    assert_eq!(world.decide(unasked), answer, "a repeat need not name the depth");
    assert_eq!(refused(world.decide(at_depth(&world, 2))), RefusalCode::BatchConflict);
}
