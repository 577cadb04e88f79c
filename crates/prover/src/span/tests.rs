//! In which order, and how often, a span's jobs are proved.

use std::cell::RefCell;

use coppice_market::{FailureCause, Span, SpanTerms};
use coppice_proof::{Digest, JobSpan, Position, ProofId, Task, Tree, Work};
use tokio::time::sleep;

use super::*;
use crate::risk_policy::RiskPolicy;
use crate::{Caution, DeclineReason};

const SECOND: Duration = Duration::from_secs(1);

fn inputs_of(position: Position) -> JobInputs {
    JobInputs::Leaf(position.to_string().into())
}

/// A lease of 100 s on `span`, each of whose jobs has a second's work.
pub(crate) fn offer_of(span: JobSpan, tree: Tree, slots: u32) -> Assignment {
    let mut offer = *crate::book::tests::offer(0);
    let job = |position: Position| {
        let inputs = (position.level == span.row_level()).then(|| inputs_of(position));
        let children =
            (inputs.is_some() && !position.is_leaf()).then_some([ProofId(Digest::ZERO); 2]);
        let mut task = Task { children, ..offer.task.clone() };
        task.statement.job.position = position;
        let (input_bytes, input_digest) = inputs.map(|it| (it.size(), it.digest())).unzip();
        SpanJob { task, work: Work(1_000), input_bytes, input_digest }
    };
    let terms = SpanTerms { slots, jobs: span.jobs(tree).map(job).collect() };
    offer.lease.job.position = span.top;
    offer.task = terms.jobs.last().unwrap().task.clone();
    offer.work = Work(
        1_000 * (terms.row().count() as u64).div_ceil(slots.into())
            + 1_000 * u64::from(span.height),
    );
    offer.input_bytes = terms.row().map(|it| it.input_bytes).sum();
    offer.input_digest = Some(SpanTerms::input_digest(terms.row().flat_map(|it| it.input_digest)));
    Assignment { span: Some(terms), time_allowed: Span::seconds(100), ..offer }
}

pub(crate) fn subtree(leaves: u16, slots: u32) -> Assignment {
    let tree = Tree::new(leaves).unwrap();
    offer_of(JobSpan::subtree(tree.root()), tree, slots)
}

fn hold(offer: Assignment, capacity: usize) -> HeldSpan {
    let client = coppice_client::Client::builder(["oak.invalid:7400"]).build().unwrap();
    HeldSpan::new(Terms::new(offer, client), capacity, |job, _| Some(inputs_of(job.position)))
}

/// What came of a run: its proof, the jobs in the order of their starts, and its time.
struct Outcome {
    proof: Result<SpanProof, GaveUp>,
    begun: String,
    took: Duration,
}

/// `time` is given each job's position and its earlier tries. A job for which it gives nothing fails after a
/// second. A proof is the text of its tree.
async fn prove(span: &HeldSpan, time: impl Fn(&str, usize) -> Option<Duration>) -> Outcome {
    let (began, begun, running) = (Instant::now(), RefCell::new(Vec::new()), Arc::new(()));
    let prove = async |job: Arc<Job>| {
        let (name, _running) = (job.id().position.to_string(), Arc::clone(&running));
        assert!(Arc::strong_count(&running) <= 1 + span.slots(), "{name} has no slot");
        let time = time(&name, begun.borrow().iter().filter(|it| **it == name).count());
        begun.borrow_mut().push(name.clone());
        sleep(time.unwrap_or(SECOND)).await;
        time.ok_or(GaveUp::failed(FailureCause::Other, &name))?;
        let proof = match job.inputs().await? {
            JobInputs::Merge(children) => {
                assert_eq!(job.task().children, Some(children.each_ref().map(|it| id(&it.bytes))));
                let [left, right] = children.map(|it| String::from_utf8(it.bytes.into()).unwrap());
                format!("({left} {right})")
            }
            _ => name,
        };
        job.name_proof(id(proof.as_bytes()));
        Ok(proof.into())
    };
    let proof = span.prove_with(prove).await;
    assert_eq!(Arc::strong_count(&running), 1, "a job runs on");
    Outcome { proof, begun: begun.into_inner().join(" "), took: began.elapsed() }
}

fn id(proof: &[u8]) -> ProofId {
    ProofId(Digest::of(proof))
}

#[tokio::test(start_paused = true)]
async fn the_top_merges_every_job_and_states_its_children() {
    let Outcome { proof, took, .. } = prove(&hold(subtree(5, 4), 4), |_, _| Some(SECOND)).await;
    let SpanProof { bytes, children } = proof.unwrap();
    assert_eq!(bytes, "(((0.0 0.1) (0.2 0.3)) 0.4)");
    assert_eq!(children, Some([id(b"((0.0 0.1) (0.2 0.3))"), id(b"0.4")]));
    assert_eq!(took, 4 * SECOND, "the leaf that has moved up goes last, beside the merges");
}

#[tokio::test(start_paused = true)]
async fn the_longest_way_goes_first_and_a_merge_waits_only_for_its_own_children() {
    let mut offer = subtree(4, 2);
    offer.span.as_mut().unwrap().jobs[3].work = Work(5_000);
    let time = |job: &str, _| Some(if job == "0.3" { 5 * SECOND } else { SECOND });
    let Outcome { begun, took, .. } = prove(&hold(offer, 2), time).await;
    assert_eq!((&*begun, took), ("0.3 0.0 0.1 0.2 1.0 1.1 2.0", 7 * SECOND));
}

#[tokio::test(start_paused = true)]
async fn a_device_with_fewer_slots_than_the_span_still_proves_it() {
    let Outcome { proof, took, .. } = prove(&hold(subtree(8, 8), 1), |_, _| Some(SECOND)).await;
    assert_eq!((proof.is_ok(), took), (true, 15 * SECOND));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_job_gets_a_twin_and_no_other_job_is_repeated() {
    for stuck in ["0.2", "1.1", "2.0"] {
        let time = |job: &str, tries| {
            Some(if (job, tries) == (stuck, 0) { Duration::from_hours(1) } else { SECOND })
        };
        let Outcome { proof, begun, took } = prove(&hold(subtree(4, 4), 4), time).await;
        assert_eq!(proof.unwrap().bytes, "((0.0 0.1) (0.2 0.3))");
        assert_eq!((begun.split(' ').count(), begun.matches(stuck).count()), (8, 2));
        assert!(took < Duration::from_millis(5_500), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stuck_job_gets_its_twin_soon_though_its_work_is_declared_for_far_slower_machines() {
    let mut offer = subtree(4, 4);
    offer.work.0 *= 10_000;
    offer.span.as_mut().unwrap().jobs.iter_mut().for_each(|job| job.work.0 *= 10_000);
    let time = |job: &str, tries| {
        Some(if (job, tries) == ("0.2", 0) { Duration::from_hours(1) } else { SECOND })
    };
    let Outcome { proof, took, .. } = prove(&hold(offer, 4), time).await;
    assert!(proof.is_ok() && took < 8 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn stuck_jobs_that_fill_every_slot_are_stopped_within_the_lease() {
    for slots in [1, 2] {
        let time = |job: &str, tries| {
            Some(if job.starts_with('0') && tries == 0 { Duration::from_hours(1) } else { SECOND })
        };
        let Outcome { proof, took, .. } = prove(&hold(subtree(2, slots), 2), time).await;
        assert!(proof.is_ok() && took < 80 * SECOND, "{took:?} on {slots}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_only_slow_still_ends() {
    for slots in [1, 4] {
        let time = |job: &str, _| Some(if job == "0.1" { 60 * SECOND } else { SECOND });
        assert!(prove(&hold(subtree(4, slots), 4), time).await.proof.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_names_its_job_and_a_later_try_keeps_the_finished_proofs() {
    let span = hold(subtree(4, 1), 1);
    let failed = prove(&span, |job, _| (job != "1.1").then_some(SECOND)).await;
    assert!(failed.proof.is_err());
    assert_eq!(span.failed_job().unwrap().id().position.to_string(), "1.1");
    let mut again = hold(subtree(4, 1), 1);
    again.resume(span.take_progress());
    let Outcome { proof, begun, .. } = prove(&again, |_, _| Some(SECOND)).await;
    assert_eq!((&*begun, proof.unwrap().bytes), ("1.1 2.0", "((0.0 0.1) (0.2 0.3))".into()));
}

#[test]
fn every_span_that_fits_a_tree_has_that_tree_s_shape() {
    for tree in (2..=40).filter_map(Tree::new) {
        let spans = |top: Position| (1..=top.level).map(move |height| JobSpan { top, height });
        for span in tree.positions().flat_map(spans).filter(|it| it.fits(tree)) {
            let (nodes, jobs) =
                (shape::nodes(&offer_of(span, tree, 1)), Vec::from_iter(span.jobs(tree)));
            for (node, &job) in nodes.unwrap().iter().zip(&jobs) {
                let children = tree.children(job).filter(|_| job.level > span.row_level());
                assert_eq!(node.children.map(|it| it.map(|at| jobs[at])), children, "{span}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_made_up_span_is_given_up_without_a_panic() {
    fn jobs(offer: &mut Assignment) -> &mut Vec<SpanJob> {
        &mut offer.span.as_mut().unwrap().jobs
    }
    let lies: [fn(&mut Assignment); 13] = [
        |it| jobs(it).clear(),
        |it| _ = jobs(it).remove(1),
        |it| _ = jobs(it).drain(..6),
        |it| jobs(it).swap(0, 1),
        |it| jobs(it)[3].task.statement.job.position = Position { level: 255, index: u16::MAX },
        |it| jobs(it)[0].task.prover.0[0] ^= 1,
        |it| jobs(it)[4].task.children = Some([ProofId(Digest::ZERO); 2]),
        |it| jobs(it)[0].input_bytes = Some(u64::MAX),
        |it| jobs(it)[0].input_digest = None,
        |it| it.span.as_mut().unwrap().slots = 0,
        |it| it.span.as_mut().unwrap().slots = 5,
        |it| it.lease.job.position.level = 255,
        |it| it.task.statement.transactions = Digest::of(b"other"),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut offer = subtree(4, 2);
        lie(&mut offer);
        assert_eq!(shape::check(&offer), Err(Malformed), "lie {number}");
        let Outcome { proof, begun, .. } = prove(&hold(offer, 2), |_, _| Some(SECOND)).await;
        assert!(proof.is_err() && begun.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_span_stops_every_job() {
    let (span, running) = (hold(subtree(8, 4), 4), Arc::new(()));
    let mut proving = Box::pin(span.prove_with(|_| {
        let running = Arc::clone(&running);
        async move { (pending().await, running).0 }
    }));
    assert!(tokio::time::timeout(SECOND, &mut proving).await.is_err());
    assert_eq!(Arc::strong_count(&running), 5);
    drop(proving);
    assert_eq!(Arc::strong_count(&running), 1);
}

#[test]
fn a_span_is_judged_by_its_time_on_the_slots_that_the_device_has() {
    let offer = Assignment { time_allowed: Span::seconds(10), ..subtree(8, 8) };
    let weigh_on = |slots| {
        let paces = [(offer.task.profile.system, 1.5)].into();
        RiskPolicy::new(Caution { paces, max_at_risk: None }).weigh_on(
            slots,
            &offer,
            Instant::now(),
        )
    };
    assert_eq!(weigh_on(8), Ok(()), "its 15 jobs take 4 s side by side");
    assert!(matches!(weigh_on(2), Err(DeclineReason::TooSlow { .. })));
}

#[tokio::test(start_paused = true)]
async fn lack_of_memory_rules_out_the_failed_job_s_size_and_not_its_span_s() {
    let with_large_leaf = |leaves, leaf: usize| {
        let mut offer = subtree(leaves, 2);
        offer.span.as_mut().unwrap().jobs[leaf].work = Work(1_500);
        offer
    };
    let mut policy = RiskPolicy::new(Caution::default());
    for leaf in [0, 1] {
        let span = hold(with_large_leaf(2, leaf), 2);
        assert!(
            prove(&span, |job, _| (job != format!("0.{leaf}")).then_some(SECOND))
                .await
                .proof
                .is_err()
        );
        policy.has_failed(&span, Some(FailureCause::OutOfMemory));
    }
    let mut weigh = |offer| policy.weigh_on(2, &offer, Instant::now());
    assert_eq!(weigh(subtree(16, 2)), Ok(()));
    assert_eq!(weigh(with_large_leaf(4, 3)), Err(DeclineReason::TooLittleMemory));
}
