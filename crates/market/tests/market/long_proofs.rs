//! Who holds a long proof, what follows if nobody can get it, and when its job is not raced.

use std::collections::BTreeSet;

use coppice_market::*;
use coppice_proof::{Address, Depth, JobId, StandInSettings, Work};

use crate::punctual::{is_slashed, receive_delivery};
use crate::world::*;

const PROOF_BYTES: u32 = 1 << 20;

/// A batch of two leaves, each of so much `work`, whose proofs are long. Ada can take both.
fn long_batch(policy: Policy, work: Work) -> World {
    let mut world = World::without_rollups(&genesis(policy));
    let settings =
        StandInSettings { proof_bytes: PROOF_BYTES, ..StandInSettings::new(work, MERGE) };
    let profile = settings.profile(Depth::new(1).unwrap());
    let terms = Registration { profile, ..registration(kestrel(0).rollup, 1) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world.join(ADA, 2);
    world.wait(Span::seconds(1));
    let mut submission = world.submission(kestrel(0), "transactions");
    submission.finding.manifest.leaves.iter_mut().for_each(|leaf| leaf.work = work);
    world.apply(Command::Submit(submission)).unwrap();
    world
}

/// The first three coordinators have vouched for both leaves, and Ada holds their merge.
fn held_merge() -> (World, Assignment) {
    let mut world = long_batch(Policy::Timeout, LEAF);
    for _ in 0..2 {
        let leaf = world.assignments(ADA).remove(0);
        world.claim(&leaf).unwrap();
        let mut delivery = world.delivery(&leaf, true);
        delivery.signed.request.proof.size = PROOF_BYTES.into();
        delivery.verdicts.retain(|verdict| COORDINATORS[..3].contains(&verdict.coordinator));
        world.apply(Command::Deliver(delivery)).unwrap();
    }
    let merge = world.take(ADA);
    (world, merge)
}

fn holders(world: &World) -> Vec<Address> {
    let holds = |member: &Address| {
        let holds = world.market.membership().holder_test(*member);
        let mut blobs = world.market.copies_of_open_blobs();
        blobs.any(|(_, copies)| matches!(copies, Copies::Majority(it) if holds(it)))
    };
    COORDINATORS.into_iter().filter(holds).collect()
}

pub(crate) fn report_missing(world: &mut World, members: &[Address], job: JobId) {
    for &coordinator in members {
        let (signed_at, rates, abstentions) = (world.market.lease_time(), Vec::new(), Vec::new());
        let checkup =
            Checkup { coordinator, signed_at, rates, abstentions, missing_inputs: vec![job] };
        world.apply(Command::Checkup(checkup)).unwrap();
    }
}

fn wait_for_the_slash(world: &mut World, lease: &Assignment) {
    world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(2));
}

#[test]
fn the_signers_hold_a_long_proof_until_one_member_cannot_get_it() {
    let (mut world, merge) = held_merge();
    assert_eq!(holders(&world), COORDINATORS[..3]);
    let blobs = BTreeSet::from_iter(world.market.open_blobs().map(|(_, blob)| blob));
    assert_eq!(world.market.jobs_to_report(COORDINATORS[0], &blobs), [merge.lease.job].into());

    report_missing(&mut world, &COORDINATORS[..1], merge.lease.job);
    assert_eq!(holders(&world), COORDINATORS);
    assert!(world.market.jobs_to_report(COORDINATORS[0], &blobs).is_empty());
}

#[test]
fn only_a_majority_that_lacks_the_inputs_at_one_time_saves_a_bond() {
    for (count, pause, is_saved) in [(2, 0, false), (3, 0, true), (3, 8, false)] {
        let (mut world, merge) = held_merge();
        for member in &COORDINATORS[..count] {
            report_missing(&mut world, &[*member], merge.lease.job);
            world.wait(Span::seconds(pause));
        }
        wait_for_the_slash(&mut world, &merge);
        assert_eq!(is_slashed(&world, &merge), !is_saved);
        assert_eq!(world.outcome(&merge) == Some(LeaseOutcome::Excused), is_saved);
    }
}

/// Lets `time` pass, in which every member that is due to report the merge's inputs as missing does so.
fn lack_inputs_for(world: &mut World, time: Span) {
    let end = world.market.lease_time() + time;
    let blobs = BTreeSet::from_iter(world.market.open_blobs().map(|(_, blob)| blob));
    while world.market.lease_time() < end {
        for member in COORDINATORS {
            for job in world.market.jobs_to_report(member, &blobs) {
                report_missing(world, &[member], job);
            }
        }
        world.wait(Span::seconds(1));
    }
}

#[test]
fn a_staller_is_slashed_though_its_inputs_were_missing_for_a_moment_before_its_claim() {
    let (mut world, merge) = held_merge();
    world.announce(ADA, 0).unwrap();
    report_missing(&mut world, &COORDINATORS, merge.lease.job);
    world.wait(Span::seconds(15));
    wait_for_the_slash(&mut world, &merge);
    assert_eq!(world.outcome(&merge), Some(LeaseOutcome::Excused));

    world.join(BEN, 1);
    let stalled = world.take(BEN);
    wait_for_the_slash(&mut world, &stalled);
    assert!(is_slashed(&world, &stalled), "the staller keeps its bond");
}

#[test]
fn inputs_that_stay_lost_excuse_a_lease_long_after_the_batch_is_failing() {
    let (mut world, _) = held_merge();
    world.announce(ADA, 0).unwrap();
    lack_inputs_for(&mut world, Span::seconds(120));
    assert!(world.story().contains(&(BatchChange::Failing, 0)));

    world.join(BEN, 1);
    let merge = world.take(BEN);
    lack_inputs_for(&mut world, merge.time_allowed + Span::seconds(60));
    assert_eq!(world.outcome(&merge), Some(LeaseOutcome::Excused));
}

#[test]
fn a_batch_is_failing_only_if_its_inputs_are_still_missing_a_minute_later() {
    let (mut world, merge) = held_merge();
    for seconds in (0..=70).step_by(5) {
        report_missing(&mut world, &COORDINATORS[2..], merge.lease.job);
        assert_eq!(world.story().contains(&(BatchChange::Failing, 0)), seconds >= 60);
        world.wait(Span::seconds(5));
    }
}

#[test]
fn two_short_outages_a_minute_apart_make_no_batch_failing() {
    let (mut world, merge) = held_merge();
    for pause in [0, 5, 60, 5] {
        world.wait(Span::seconds(pause));
        report_missing(&mut world, &COORDINATORS, merge.lease.job);
    }
    wait_for_the_slash(&mut world, &merge);
    assert!(!world.story().contains(&(BatchChange::Failing, 0)));
    assert_eq!(world.outcome(&merge), Some(LeaseOutcome::Excused));
}

#[test]
fn missing_inputs_save_the_bond_of_a_lease_that_outlasts_a_rival_s_win() {
    let (mut world, merge) = held_merge();
    world.join(BEN, 1);
    world.wait(merge.time_allowed + Span::seconds(1));
    let rival = world.take(BEN);
    world.deliver(&rival).unwrap();
    assert_eq!(world.outcome(&merge), None);

    let blobs = BTreeSet::from_iter(world.market.open_blobs().map(|(_, blob)| blob));
    for member in COORDINATORS {
        for job in world.market.jobs_to_report(member, &blobs) {
            report_missing(&mut world, &[member], job);
        }
    }
    wait_for_the_slash(&mut world, &merge);
    assert_eq!(world.outcome(&merge), Some(LeaseOutcome::Excused));
}

#[test]
fn missing_inputs_make_no_abandoned_batch_failing() {
    let (mut world, merge) = held_merge();
    world.abandon(0).unwrap();
    // A proof that awaits its verdict keeps the lease open.
    receive_delivery(&mut world, 3, &merge);
    for _ in 0..15 {
        report_missing(&mut world, &COORDINATORS, merge.lease.job);
        world.wait(Span::seconds(5));
    }
    assert_eq!(world.market.batch(kestrel(0)).unwrap().record.failing, None);
}

#[test]
fn a_report_on_a_job_outside_the_tree_changes_nothing() {
    let (mut world, merge) = held_merge();
    for (level, index) in [(0, 9), (1, 9), (200, u16::MAX)] {
        let job = merge.lease.job.batch.job(coppice_proof::Position { level, index });
        report_missing(&mut world, &COORDINATORS, job);
    }
    assert_eq!(holders(&world), COORDINATORS[..3]);
}

/// For how long Ada's first lease goes unraced while Ben idles.
fn time_unraced(work: Work) -> Span {
    let mut world = long_batch(Policy::Race, work);
    let (offers, began) = (world.assignments(ADA), world.market.lease_time());
    offers.iter().for_each(|offer| _ = world.claim(offer).unwrap());
    world.join(BEN, 2);
    while world.assignments(BEN).iter().all(|it| it.lease.job != offers[0].lease.job) {
        world.assignments(BEN).iter().for_each(|other| _ = world.claim(other));
        world.wait(Span(250));
        assert!(world.market.lease_time() < began + WINDOW, "it was never raced");
    }
    world.market.lease_time() - began
}

#[test]
fn a_job_that_is_mostly_bytes_is_not_raced_while_its_batch_has_time_to_spare() {
    assert!(time_unraced(Work(100)) < Span::seconds(2));
    assert!(time_unraced(Work(1)) >= Rules::default().lease_allowance);
}
