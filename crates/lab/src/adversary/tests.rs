//! Each adversary misbehaves in the way, and as often, as its scenario says.

use coppice_proof::*;

use super::{Plan, *};
use crate::cast::Cast;
use crate::scenario::tests::minimal;

const WORK: Duration = Duration::from_secs(10);

fn plans(keys: &str, minute: u64, level: u8) -> Vec<Plan> {
    let mut scenario = minimal(keys);
    scenario.work.spread = 0.2;
    let mut character = Character::new(&Cast::draw(&scenario).provers[0], &scenario.work);
    let now = Duration::from_mins(minute);
    let [due_in, expires_in] = [20, 100].map(Duration::from_secs);
    let job = Opportunity { now, level, work: WORK, expires_in, due_in, is_poisoned: false };
    (0..10_000).map(|_| character.plan(job)).collect()
}

fn percent(plans: &[Plan], matches: impl Fn(&Plan) -> bool) -> usize {
    (plans.iter().filter(|plan| matches(plan)).count() + 50) / 100
}

#[test]
fn proving_times_have_the_declared_mean_and_spread() {
    let plans = plans("speed = [2, 2]", 0, 0);
    let times = || plans.iter().map(|plan| plan.proving.as_secs_f64());
    let mean = times().sum::<f64>() / 1e4;
    let deviation = (times().map(|time| (time - mean).powi(2)).sum::<f64>() / 1e4).sqrt();
    assert!((mean - 5.0).abs() < 0.05 && (deviation - 1.0).abs() < 0.05);
}

#[test]
fn one_draw_shares_the_leases_among_the_four_misbehaviours() {
    let plans = plans("stall = 0.1\ndrag = 0.2\nsandbag = 0.3\nforge = 0.4", 0, 1);
    let stalls = percent(&plans, |plan| plan.silent_after.is_some_and(|at| at < plan.proving));
    let withheld = percent(&plans, |plan| plan.delivers_after.is_none());
    let held_back = percent(&plans, |plan| plan.delivers_after == Some(Duration::from_secs(95)));
    let forged = percent(&plans, |plan| matches!(plan.conduct, Conduct::Forge(_)));
    for (seen, expected) in [(stalls, 10), (withheld, 30), (held_back, 30), (forged, 40)] {
        assert!(seen.abs_diff(expected) <= 1, "{seen}% instead of {expected}%");
    }
}

#[test]
fn a_false_reporter_gives_back_just_before_due_and_shares_the_draw() {
    let plans = plans("drag = 0.5\ngive_back = 0.5", 0, 1);
    let reported = percent(&plans, |plan| plan.gives_back_after == Some(Duration::from_secs(19)));
    assert!(reported.abs_diff(50) <= 1 && plans.iter().all(|plan| plan.delivers_after.is_none()));
}

#[test]
fn a_sleeper_is_honest_before_its_time_and_outside_its_levels() {
    let keys = "drag = 1\nfrom = '5m'\nmin_level = 4\nmax_level = 7";
    let honest = |minute, level| {
        percent(&plans(keys, minute, level), |plan| plan.conduct == Conduct::Honest)
    };
    assert_eq!([honest(4, 5), honest(5, 3), honest(5, 8), honest(5, 4)], [100, 100, 100, 0]);
}

#[test]
fn every_forgery_fails_the_check_that_an_honest_proof_passes() {
    let system = StandIn::default();
    let ids = [b"left", b"rite"].map(|name| ProofId(Digest::of(name)));
    for (level, children) in [(0, None), (8, Some(ids))] {
        let batch = BatchId::new("tern".parse().unwrap(), Sequence(3));
        let (job, state) = (batch.job(Position { level, index: 0 }), State(Digest::ZERO));
        let task = Task {
            profile: StandInSettings::new(Work(1), Work(1)).profile(Depth::DEFAULT),
            statement: Statement { job, transactions: Digest::ZERO, before: state, after: state },
            children,
            prover: Address([7; 20]),
        };
        assert!(system.check(&task, &system.solve(&task, &|| false).unwrap()).is_ok());
        for forgery in Forgery::at_level(level) {
            let forged = forgery.commit(&system, &task, &[], &|| false).unwrap();
            assert!(system.check(&task, &forged).is_err(), "{forgery:?} passed");
        }
    }
}

/// The top's task and proof, as a `forger` makes them of the jobs under `job`.
fn forge_under(
    job: Position,
    span: JobSpan,
    (profile, manifest): (&Profile, &Manifest),
    forger: Option<Forgery>,
) -> (Proof, ProofId) {
    let (system, batch) = (StandIn::default().recursive(), "tern/3".parse().unwrap());
    let below = |child| forge_under(child, span, (profile, manifest), forger);
    let children = manifest.tree().children(job).map(|pair| pair.map(below));
    let statement = children.as_ref().map_or_else(
        || manifest.leaf_statement(batch, job.index),
        |[left, right]| Statement::merge(&left.0.task.statement, &right.0.task.statement).unwrap(),
    );
    let ids = children.as_ref().map(|pair| pair.each_ref().map(|it| it.1));
    let task =
        Task { profile: profile.clone(), statement, children: ids, prover: Address([7; 20]) };
    let children = Vec::from_iter(children.into_iter().flatten().map(|it| it.0));
    // This kind changes nothing in a job, so it stands for honest work.
    let deed = forger.filter(|_| span.contains(job)).and_then(|it| it.at(job, span));
    let deed = deed.unwrap_or(Forgery::FalseChildren);
    let bytes = deed.commit(&system, &task, &children, &|| false).unwrap();
    let id = deed.id(&system, &task, &bytes);
    (Proof { task, bytes }, id)
}

#[test]
fn every_forged_span_fails_the_check_that_an_honest_one_passes() {
    let (system, tree) = (StandIn::default().recursive(), Tree::new(15).unwrap());
    let profile = StandInSettings::new(Work(1), Work(1)).recursive_profile(tree.depth());
    let data = Transactions::new(["pay"; 15]).unwrap();
    let manifest = system.describe(&profile, tree, State(Digest::ZERO), &data).unwrap();
    for (level, index, height) in [(1, 2, 1), (3, 1, 3), (4, 0, 2)] {
        let span = JobSpan { top: Position { level, index }, height };
        let passes = |forger: Option<Forgery>| {
            let (Proof { mut task, bytes }, _) =
                forge_under(span.top, span, (&profile, &manifest), forger);
            task.children = task.children.map(|ids| forger.map_or(ids, |it| it.state(ids)));
            system.check(&task, &bytes).is_ok()
        };
        assert!(passes(None));
        for &forgery in Forgery::at_level(level).iter().chain(&Forgery::IN_SPANS) {
            assert!(!passes(Some(forgery)), "{forgery:?} passed in {span}");
        }
    }
}
