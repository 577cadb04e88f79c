//! Forgeries of one job's proof. Each must fail as a delivery, and inside a final proof too.

use bytes::Bytes;
use coppice_proof::*;
use proptest::prelude::*;

use crate::tree::*;

const LEAF: Position = Position::leaf(2);
const MERGE: Position = Position { level: 2, index: 1 };

/// Tries `forged` as the proof of the job at `position`.
#[track_caller]
fn assert_caught(tree: &ProvedTree, position: Position, forged: Bytes) {
    assert_rejected(StandIn::default().check(&tree.proof(position).task, &forged));
    assert_rejected(tree.check_final(&tree.final_proof(&[(position, forged)])));
}

/// Spends full effort on a task that differs from the real one by `change`.
#[track_caller]
fn assert_change_is_caught(position: Position, change: impl Fn(&mut Task)) {
    let tree = ProvedTree::small();
    let mut task = tree.proof(position).task;
    change(&mut task);
    assert_caught(&tree, position, solve(&task));
}

fn change_children(change: impl Fn([ProofId; 2]) -> [ProofId; 2]) -> impl Fn(&mut Task) {
    move |task| task.children = task.children.map(&change)
}

proptest! {
    #[test]
    fn garbage(bytes in prop::collection::vec(any::<u8>(), 0..700), fill in any::<u8>()) {
        let Proof { task, bytes: honest } = ProvedTree::small().proof(LEAF);
        assert_rejected(StandIn::default().check(&task, &bytes));
        let mut under_the_right_name = [task.prover.as_bytes().as_slice(), &bytes].concat();
        under_the_right_name.resize(honest.len(), fill);
        assert_rejected(StandIn::default().check(&task, &under_the_right_name));
    }
}

#[test]
fn truncated_or_extended() {
    let Proof { task, bytes } = ProvedTree::small().proof(LEAF);
    for length in 0..bytes.len() {
        assert_rejected(StandIn::default().check(&task, &bytes[..length]));
    }
    assert_rejected(StandIn::default().check(&task, &[&bytes[..], &[0]].concat()));
}

#[test]
fn less_work_than_the_rollup_registered() {
    let cheap = StandInSettings { leaf_work: Work(1), ..settings() };
    assert_change_is_caught(LEAF, |task| task.profile = cheap.profile(task.profile.depth));
}

#[test]
fn less_work_than_the_network_asks_for() {
    let Proof { task, bytes } = ProvedTree::small().proof(LEAF);
    let config = StandInConfig { hashes_per_second: 1_000_000, ..StandInConfig::default() };
    assert_rejected(StandIn::new(config).check(&task, &bytes));
}

#[test]
fn stolen() {
    let Proof { task, bytes } = ProvedTree::small().proof(LEAF);
    assert_rejected(StandIn::default().check(&Task { prover: Address([66; 20]), ..task }, &bytes));
}

#[test]
fn stolen_and_relabelled() {
    let (tree, thief) = (ProvedTree::small(), Address([66; 20]));
    let Proof { task, bytes } = tree.proof(at(3, 0));
    let relabelled = Bytes::from([thief.as_bytes(), &bytes[20..]].concat());
    assert_rejected(StandIn::default().check(&Task { prover: thief, ..task }, &relabelled));
    assert_caught(&tree, at(3, 0), relabelled);
}

#[test]
fn another_jobs_proof() {
    assert_change_is_caught(LEAF, |task| task.statement.job.position = LEAF.sibling());
    assert_change_is_caught(MERGE, |task| task.statement.job.position.level = 1);
}

#[test]
fn another_batchs_proof() {
    assert_change_is_caught(LEAF, |task| task.statement.job.batch = batch("kestrel", 8));
    assert_change_is_caught(LEAF, |task| task.statement.job.batch = batch("tern", 7));
}

#[test]
fn other_transactions() {
    assert_change_is_caught(LEAF, |task| task.statement.transactions = Digest::of(b"theft"));
}

#[test]
fn a_false_start_or_end_state() {
    for position in [LEAF, MERGE] {
        assert_change_is_caught(position, |task| task.statement.before = State(Digest::of(b"")));
        assert_change_is_caught(position, |task| task.statement.after = State(Digest::of(b"")));
    }
}

#[test]
fn swapped_children() {
    assert_change_is_caught(MERGE, change_children(|[left, right]| [right, left]));
}

#[test]
fn a_duplicated_child() {
    assert_change_is_caught(MERGE, change_children(|[left, _]| [left, left]));
}

#[test]
fn children_with_a_gap_between_them() {
    let distant = ProvedTree::small().id(at(1, 0));
    assert_change_is_caught(MERGE, change_children(|[_, right]| [distant, right]));
}

#[test]
fn a_merge_computed_before_its_children() {
    assert_change_is_caught(MERGE, |task| task.children = None);
}

#[test]
fn a_merge_over_a_valid_child_that_lost_its_race() {
    let loser = Task { prover: Address([66; 20]), ..ProvedTree::small().proof(at(1, 2)).task };
    let id = StandIn::default().check(&loser, &solve(&loser)).unwrap();
    assert_change_is_caught(MERGE, change_children(|[_, right]| [id, right]));
}

#[test]
fn full_effort_merges_over_a_leaf_with_a_false_end_state() {
    let tree = ProvedTree::small();
    let mut task = tree.proof(Position::leaf(7)).task;
    task.statement.after = State(Digest::of(b"the liar is rich"));
    let mut forged = Vec::new();
    loop {
        let (position, bytes) = (task.statement.job.position, solve(&task));
        let id = StandIn::default().check(&task, &bytes).expect("it passes against the lie");
        assert_rejected(StandIn::default().check(&tree.proof(position).task, &bytes));
        forged.push((position, bytes));
        if position == tree.profile.depth.tree().root() {
            break;
        }
        let left = tree.proof(position.sibling()).task.statement;
        task = Task {
            statement: Statement::merge(&left, &task.statement).unwrap(),
            children: Some([tree.id(position.sibling()), id]),
            ..tree.proof(tree.manifest.tree().parent(position).unwrap()).task
        };
    }
    assert_rejected(tree.check_final(&tree.final_proof(&forged)));
}

#[test]
fn a_subtree_passed_off_as_the_root() {
    let tree = ProvedTree::small();
    assert_caught(&tree, at(3, 0), tree.proof(at(2, 0)).bytes);
}

#[test]
fn an_honest_prover_refuses_inputs_that_do_not_fit() {
    let (tree, system) = (ProvedTree::small(), StandIn::default());
    let refused = |outcome| matches!(outcome, Err(ProveError::Failed(CheckError::Rejected(_))));
    assert!(refused(system.prove_leaf(
        &tree.proof(LEAF).task,
        &bytes::Bytes::from("something else").into(),
        NEVER
    )));
    for children in [[3, 2], [2, 2], [1, 2], [0, 1]] {
        let children = children.map(|index| tree.proof(at(1, index)));
        assert!(refused(system.merge(&tree.proof(MERGE).task, &children, NEVER)));
    }
}
