//! What an honest executor refuses to prove or to deliver.

use coppice_proof::*;
use coppice_proof::{LeafInput, Tree};
use coppice_protocol::JobInputs;
use futures::FutureExt;

use super::attempt::*;
use super::*;

const NEVER: Cancelled<'static> = &|| false;

fn solved(task: Task) -> Proof {
    Proof { bytes: StandIn::default().solve(&task, NEVER).unwrap(), task }
}

/// The root of a tree with two leaves, and those leaves' accepted proofs.
fn merge() -> (Task, [Proof; 2]) {
    merge_of(&Transactions::new(["one", "two"]).unwrap())
}

fn merge_of(transactions: &Transactions) -> (Task, [Proof; 2]) {
    let system = StandIn::default();
    let profile = StandInSettings::new(Work(1), Work(1)).profile(Depth::new(1).unwrap());
    let batch = BatchId::new("kestrel".parse().unwrap(), Sequence(0));
    let manifest =
        system.describe(&profile, profile.depth.tree(), State(Digest::ZERO), transactions).unwrap();
    let task = |statement: Statement, children| Task {
        profile: profile.for_job(&manifest, statement.job.position),
        statement,
        children,
        prover: Address::ZERO,
    };
    let leaves = [0, 1].map(|index| solved(task(manifest.leaf_statement(batch, index), None)));
    let ids = leaves.each_ref().map(|leaf| system.check(&leaf.task, &leaf.bytes).unwrap());
    let statement = Statement::merge(&leaves[0].task.statement, &leaves[1].task.statement);
    (task(statement.unwrap(), Some(ids)), leaves)
}

fn attempt_merge(task: &Task, children: [Proof; 2]) -> Result<Bytes, Setback> {
    attempt(&StandIn::default(), task, &JobInputs::Merge(children.into()), None, NEVER)
        .map(|it| it.0)
}

#[test]
fn accepted_children_are_merged() {
    let (task, children) = merge();
    let proof = attempt_merge(&task, children).unwrap();
    assert!(StandIn::default().check(&task, &proof).is_ok());
}

#[test]
fn children_of_uneven_work_are_merged() {
    let transactions = Transactions::new(["one"]).unwrap().with_leaf_work(&[Work(7), Work(3_000)]);
    let (task, children) = merge_of(&transactions.unwrap());
    attempt_merge(&task, children).unwrap();
}

#[test]
fn either_child_is_checked_before_merging() {
    let (task, accepted) = merge();
    for side in [0, 1] {
        let child = accepted[side].clone();
        let invalid = Proof { bytes: vec![0; child.bytes.len()].into(), ..child.clone() };
        let unaccepted = solved(Task { prover: Address([1; 20]), ..child.task });
        for impostor in [invalid, unaccepted, accepted[1 - side].clone()] {
            let mut children = accepted.clone();
            children[side] = impostor;
            assert!(matches!(attempt_merge(&task, children), Err(Setback::BadInputs(_))));
        }
    }
}

#[test]
fn a_leafs_input_is_checked_too() {
    let (merge, [leaf, _]) = merge();
    for task in [leaf.task, merge] {
        let outcome =
            attempt(&StandIn::default(), &task, &JobInputs::Leaf("three".into()), None, NEVER);
        assert!(matches!(outcome, Err(Setback::BadInputs(_))));
    }
}

#[tokio::test]
async fn dropping_a_job_stops_its_thread_which_keeps_the_slot_until_it_has_returned() {
    let executor = HonestExecutor::new(Systems::default());
    executor.set_slots(1);
    let job = merge().0.statement.job;
    let request = Request {
        job,
        work: Work(1),
        time_allowed: Duration::MAX,
        is_execution: false,
        is_sound: false,
    };
    let ticket = || executor.device.ticket(Arc::new(StandIn::default()), request);
    let (stopping, is_stopping) = tokio::sync::oneshot::channel();
    let (let_go, may_let_go) = std::sync::mpsc::channel::<()>();
    let turn = executor.device.turn(&ticket()).await;
    let endless = executor.work(&turn, move |cancelled| {
        while !cancelled() {
            std::thread::yield_now();
        }
        _ = (stopping.send(()), may_let_go.recv());
    });
    assert!(endless.now_or_never().is_none());
    drop(turn);
    is_stopping.await.unwrap();

    assert!(executor.device.turn(&ticket()).now_or_never().is_none());
    drop(let_go);
    executor.device.turn(&ticket()).await;
}

/// The stand-in on a machine whose memory garbles every merge that it makes.
#[derive(Debug)]
struct Faulty(StandIn);

impl ProofSystem for Faulty {
    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        stop: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        Ok(self.0.merge(task, children, stop)?.iter().map(|byte| byte ^ 1).collect())
    }
    fn name(&self) -> SystemName {
        self.0.name()
    }
    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        self.0.validate(profile)
    }
    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        data: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.0.describe(profile, tree, start, data)
    }
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        stop: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.0.prove_leaf(task, input, stop)
    }
    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        self.0.check(task, proof)
    }
    fn identity(&self) -> Digest {
        self.0.identity()
    }
    fn check_final(
        &self,
        profile: &Profile,
        tree: Tree,
        batch: BatchId,
        start: State,
        data: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        self.0.check_final(profile, tree, batch, start, data, proof)
    }
}

#[test]
fn our_own_proof_is_checked_before_it_can_be_delivered() {
    let (task, children) = merge();
    let outcome = attempt(
        &Faulty(StandIn::default()),
        &task,
        &JobInputs::Merge(children.into()),
        None,
        NEVER,
    );
    assert!(matches!(outcome, Err(Setback::BadProof(_))));
}
