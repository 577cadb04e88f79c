//! Proofs are dear, so the tests share one system and one proved tree.

mod circuits;
mod decoder;
mod system;

use std::sync::LazyLock;
use std::thread::available_parallelism;

use coppice_proof::{
    Address, BatchId, Depth, Digest, Manifest, Position, Profile, Proof, ProofSystem, Settings,
    State, Statement, Task, Transactions,
};

use crate::Plonky2;

const START: State = State(Digest::ZERO);

static SYSTEM: LazyLock<Plonky2> = LazyLock::new(|| Plonky2::new(available_parallelism().unwrap()));

/// Four leaves, each proved by another prover, and the three merges above them.
static TREE: LazyLock<Vec<Proof>> = LazyLock::new(|| {
    let (manifest, transactions) = (manifest(), transactions());
    let mut proofs = Vec::from_iter((0..4).map(|index| {
        let input = &transactions.bytes()[manifest.input_range(index)];
        leaf(manifest.leaf_statement(batch(), index), input)
    }));
    for merge in 0..3 {
        let children = [2 * merge, 2 * merge + 1].map(|slot| proofs[slot].clone());
        let [left, right] = children.each_ref().map(|child| &child.task.statement);
        let ids = children.each_ref().map(|child| SYSTEM.check(&child.task, &child.bytes).unwrap());
        let statement = manifest.merge_statement(left, right).unwrap();
        let task = Task { children: Some(ids), ..task(statement) };
        proofs.push(Proof { bytes: SYSTEM.merge(&task, &children, &|| false).unwrap(), task });
    }
    proofs
});

fn batch() -> BatchId {
    "kestrel/7".parse().unwrap()
}

fn profile(depth: u8) -> Profile {
    let depth = Depth::new(depth).unwrap();
    Profile { system: SYSTEM.name(), depth, settings: Settings::default() }
}

/// Awkward ones: empty, around the end of a block, too big for a field, and a leaf's whole room.
fn transactions() -> Transactions {
    let lengths = [0, 1, 51, 52, 53, 200, 959 * 56 - 4, 7];
    Transactions::new(lengths.map(|length| vec![0xff; length])).unwrap()
}

fn manifest() -> Manifest {
    SYSTEM.describe(&profile(2), profile(2).depth.tree(), START, &transactions()).unwrap()
}

fn task(statement: Statement) -> Task {
    let Position { level, index } = statement.job.position;
    let prover = Address([16 * level + index as u8 + 1; 20]);
    Task { profile: profile(2), statement, children: None, prover }
}

fn leaf(statement: Statement, input: &[u8]) -> Proof {
    let task = task(statement);
    let input = bytes::Bytes::copy_from_slice(input).into();
    Proof { bytes: SYSTEM.prove_leaf(&task, &input, &|| false).unwrap(), task }
}
