//! Batches whose leaves differ in work, and batches with another tree than their rollup's.

use coppice_market::*;
use coppice_proof::{Position, Tree, Work};

use crate::world::*;

fn with_leaves(world: &World, leaves: u16) -> Command {
    let (mut vetted, tree) = (world.submission(kestrel(0), "data"), Tree::new(leaves).unwrap());
    vetted.signed = signed(OPERATOR, Submission { tree: Some(tree), ..vetted.signed.request });
    let BatchFinding { profile, manifest, .. } = &mut vetted.finding;
    profile.depth = tree.depth();
    manifest.leaves.resize(leaves.into(), manifest.leaves[0]);
    Command::Submit(vetted)
}

#[test]
fn fee_reward_bond_and_time_follow_each_leafs_work() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 2);
    let mut vetted = world.submission(kestrel(0), "data");
    vetted.finding.manifest.leaves[0].work = Work(1_000);
    vetted.finding.manifest.leaves[1].work = Work(30_000);
    let Ok(Receipt::Admitted(admission)) = world.apply(Command::Submit(vetted)) else { panic!() };
    assert_eq!(admission.fee, Amount((1_000 + 30_000 + 4_000) * 3 / 2));

    let mut offers = Vec::new();
    while let Some(offer) = world.assignments(ADA).pop() {
        world.claim(&offer).unwrap();
        world.apply(Command::Deliver(world.delivery(&offer, true))).unwrap();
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
    assert_eq!(deep.apply(with_leaves(&deep, 2)), shallow.apply(with_leaves(&shallow, 2)));
    assert_eq!(deep.market.account(OPERATOR), shallow.market.account(OPERATOR));
    assert_eq!(deep.market.space_reserved(), shallow.market.space_reserved());
    assert_eq!(deep.market.space_taken_by(OPERATOR), shallow.market.space_taken_by(OPERATOR));
    assert_eq!(deep.market.inputs(kestrel(0).job(Position::leaf(2))), None);

    deep.join(ADA, 2);
    deep.prove_everything(ADA);
    assert_eq!(deep.market.rollup(kestrel(0).rollup).unwrap().next_final.0, 1);
}

#[test]
fn the_tree_is_signed_for() {
    let mut world = World::new(Policy::Timeout, 2);
    let Command::Submit(mut unasked) = with_leaves(&world, 3) else { unreachable!() };
    unasked.signed.request.tree = None;
    let unasked = Command::Submit(unasked);
    assert_eq!(refused(world.apply(unasked.clone())), RefusalCode::VerdictMismatch);

    let answer = world.apply(with_leaves(&world, 3));
    assert_eq!(world.apply(with_leaves(&world, 3)), answer);
    assert_eq!(world.apply(unasked), answer, "a repeat need not name the tree");
    assert_eq!(refused(world.apply(with_leaves(&world, 4))), RefusalCode::BatchConflict);
}

#[test]
fn a_batch_of_any_number_of_leaves_pays_for_one_merge_less_whatever_its_rollups_depth() {
    for leaves in [1, 3, 5, 6, 11, 33] {
        let mut world = World::new(Policy::Timeout, 2);
        world.join(ADA, 2);
        let Ok(Receipt::Admitted(admission)) = world.apply(with_leaves(&world, leaves)) else {
            panic!()
        };
        let leaves = u64::from(leaves);
        assert_eq!(admission.fee, Amount((leaves * LEAF.0 + (leaves - 1) * MERGE.0) * 3 / 2));
        world.prove_everything(ADA);
        assert_eq!(world.market.prover(ADA).unwrap().tally.won, 2 * leaves - 1);
        assert_eq!(world.market.rollup(kestrel(0).rollup).unwrap().next_final.0, 1);
    }
}

#[test]
fn the_working_stake_covers_the_bond_of_the_largest_trees_root() {
    let world = World::new(Policy::Race, 2);
    let Command::Submit(mut vetted) = with_leaves(&world, 1_024) else { unreachable!() };
    vetted.finding.manifest.merge_work = Work(86_400_000);
    let rules = world.market.rules();
    assert_eq!(rules.bond(&vetted.finding.manifest, Tree::MAX.root()), rules.working_stake());
}

#[test]
fn a_prover_of_the_first_release_is_offered_no_job_of_an_uneven_tree_and_is_told_why() {
    for (leaves, offers) in [(4, 2), (3, 0), (512, 0)] {
        let mut world = World::new(Policy::Timeout, 2);
        world.order(ADA, Instruction::Stake(STAKE)).unwrap();
        world
            .apply(Command::Announce(signed(ADA, Announcement::new(1, 2, vec![system()]))))
            .unwrap();
        world.apply(with_leaves(&world, leaves)).unwrap();
        assert_eq!(world.assignments(ADA).len(), offers);
        assert_eq!(
            world.market.prover_report(ADA).explanation.contains("uneven_trees"),
            offers == 0
        );
        world.announce(ADA, 2).unwrap();
        assert_eq!(world.assignments(ADA).len(), 2);
    }
}
