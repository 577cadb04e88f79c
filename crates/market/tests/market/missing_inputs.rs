//! A report of missing inputs covers every kind of input, however short.

use coppice_market::*;
use coppice_proof::{Address, Position, Settings};

use crate::long_proofs::report_missing;
use crate::punctual::is_slashed;
use crate::world::*;

/// Every member reports what it would if it could get no `blob`, until the `lease` is long over.
fn is_slashed_without(mut world: World, lease: &Assignment, blob: Blob) -> bool {
    for coordinator in COORDINATORS {
        let jobs = world.market.jobs_to_report(coordinator, &[blob].into());
        let (signed_at, rates, abstentions) = (world.market.lease_time(), Vec::new(), Vec::new());
        let missing_inputs = Vec::from_iter(jobs);
        let checkup = Checkup { coordinator, signed_at, rates, abstentions, missing_inputs };
        world.apply(Command::Checkup(checkup)).unwrap();
    }
    world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(2));
    is_slashed(&world, lease)
}

fn program() -> Blob {
    Blob::of(b"program")
}

fn witness() -> Blob {
    Blob::of(b"witness")
}

/// Ada holds a job at this `level` of a batch whose leaves have a program and a witness.
fn held_at(level: u8) -> (World, Assignment) {
    let mut world = World::without_rollups(&genesis(Policy::Timeout));
    let mut terms = registration(kestrel(0).rollup, 1);
    terms.profile.settings = Settings::with_program(program(), &[]).unwrap();
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    let upload = |world: &mut World, target, blob| {
        let (signed, verdicts) = (signed(OPERATOR, Upload { target, blob }), world.verdicts());
        world.apply(Command::Upload(Vetted { signed, finding: (), verdicts })).unwrap();
    };
    upload(&mut world, UploadTarget::Program(kestrel(0).rollup), program());
    let mut submission = world.submission(kestrel(0), "transactions");
    let plan = coppice_proof::Plan::even(2, [Some(witness()); 2]);
    submission.finding.plans = LeafPlans::of(Some(&plan));
    world.apply(Command::Submit(submission)).unwrap();
    upload(&mut world, UploadTarget::Witness(kestrel(0)), witness());
    world.join(ADA, 1);
    loop {
        let lease = world.take(ADA);
        if lease.lease.job.position.level == level {
            return (world, lease);
        }
        world.deliver(&lease).unwrap();
    }
}

#[test]
fn a_leaf_is_excused_for_its_batch_s_data_its_program_and_a_short_witness() {
    for blob in [Blob::of(b"transactions"), program(), witness(), Blob::of(b"no input")] {
        let (world, leaf) = held_at(0);
        assert_eq!(is_slashed_without(world, &leaf, blob), blob == Blob::of(b"no input"));
    }
}

#[test]
fn a_merge_is_excused_for_a_short_child_and_not_for_its_batch_s_data() {
    let (world, merge) = held_at(1);
    let Some(Inputs::Merge(children)) = world.market.inputs(merge.lease.job) else { panic!() };
    assert_eq!(children[0].task.statement.job.position, Position::leaf(0));
    assert!(!is_slashed_without(world, &merge, children[0].blob));
    assert!(is_slashed_without(held_at(1).0, &merge, Blob::of(b"transactions")));
}

/// Ada has a lease of ten times its job. The `reporters` miss her inputs at one moment, so long `before` it expires.
fn with_a_moment_s_outage(reporters: &[Address], before: Span) -> (World, Assignment) {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    assert!(before < lease.time_allowed);
    world.wait(lease.time_allowed - before);
    report_missing(&mut world, reporters, lease.lease.job);
    world.wait(before - Span::seconds(3));
    (world, lease)
}

#[test]
fn missing_inputs_excuse_no_silence_if_they_were_back_in_time_for_the_job() {
    for (before, is_excused) in [(120, false), (60, false), (30, true), (4, true)] {
        let (mut world, lease) = with_a_moment_s_outage(&COORDINATORS, Span::seconds(before));
        world.wait(Span::seconds(20));
        assert_eq!(is_slashed(&world, &lease), !is_excused, "{before} s before the expiry");
    }
}

/// Ada reports that she ran out of time, and Ben proves the job at once.
fn plead_before_a_quick_win(world: &mut World, lease: &Assignment) {
    let cause = FailureCause::OutOfTime;
    let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
    world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
    world.join(BEN, 1);
    world.prove_everything(BEN);
    world.wait(Span::seconds(20));
}

#[test]
fn they_excuse_a_prover_that_says_that_it_ran_out_of_time_whenever_they_came_back() {
    let (mut world, lease) = with_a_moment_s_outage(&COORDINATORS, Span::seconds(120));
    plead_before_a_quick_win(&mut world, &lease);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
}

// Known issue: a limit, since the log has just the same of a slow prover that lost its first seconds to the outage.
#[test]
#[should_panic(expected = "the staller has kept its bond")]
fn a_moment_of_missing_inputs_excuses_no_staller_that_gives_its_job_back() {
    let is_slashed_after = |reporters| {
        let (mut world, lease) = with_a_moment_s_outage(reporters, Span::seconds(120));
        plead_before_a_quick_win(&mut world, &lease);
        is_slashed(&world, &lease)
    };
    assert!(is_slashed_after(&[]));
    assert!(is_slashed_after(&COORDINATORS), "the staller has kept its bond");
}

#[test]
fn it_is_a_miss_all_the_same_if_the_job_was_held_long_after_they_came_back() {
    for (before, is_miss) in [(120, true), (30, false)] {
        let (mut world, lease) = with_a_moment_s_outage(&COORDINATORS, Span::seconds(before));
        let reliability =
            |world: &World| world.market.prover_report(ADA).performance[0].reliability;
        plead_before_a_quick_win(&mut world, &lease);
        assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
        let (mut stalled, lease) = with_a_moment_s_outage(&[], Span::seconds(before));
        plead_before_a_quick_win(&mut stalled, &lease);
        assert_eq!(reliability(&world) == reliability(&stalled), is_miss, "{before} s before");
    }
}
