//! What the circuits refuse, with none of the system's own checks in front of them.

use std::array;
use std::sync::LazyLock;

use coppice_proof::{BatchId, Digest, Position, Proof, State, Statement};
use plonky2::field::types::Field;
use plonky2::gates::noop::NoopGate;
use plonky2::hash::poseidon::PoseidonHash;
use plonky2::iop::witness::{PartialWitness, WitnessWrite};
use plonky2::plonk::config::Hasher;

use super::{START, SYSTEM, TREE, batch, leaf, transactions};
use crate::circuit::{Claim, Config, Domain, Element, Snark, builder, compress};
use crate::keys::{PINNED, derive_keys, key};

/// Empty leaves change no state, so two of them chain in any order. That leaves each case below
/// with exactly one thing wrong.
static EMPTY: LazyLock<[Snark; 2]> = LazyLock::new(|| [0, 1].map(|n| empty(batch(), n, START)));

fn empty(batch: BatchId, index: u16, state: State) -> Snark {
    let job = batch.job(Position::leaf(index));
    snark(&leaf(Statement { job, transactions: Digest::ZERO, before: state, after: state }, &[]))
}

fn snark(proof: &Proof) -> Snark {
    crate::envelope::open(&proof.task, &proof.bytes).unwrap()
}

/// The claim that suits two children best.
fn joined(children: &[Snark; 2]) -> Claim {
    let [left, right] = children.each_ref().map(|child| Claim::from_slice(&child.public_inputs));
    let id = |child: &Snark| PoseidonHash::hash_no_pad(&child.public_inputs).elements;
    let both = compress(Domain::Merge, left.transactions.into(), right.transactions.into());
    let children = children.each_ref().map(id);
    Claim {
        index: Element::ZERO,
        transactions: both.elements,
        after: right.after,
        children,
        ..left
    }
}

/// `claim` with each element changed in turn, but for the prover's, who may be anyone.
fn alterations(claim: Claim) -> impl Iterator<Item = Claim> {
    (0..claim.to_vec().len() - claim.prover.len()).map(move |place| {
        let mut elements = claim.to_vec();
        elements[place] += Element::ONE;
        Claim::from_slice(&elements)
    })
}

/// Plonky2 says so when two wires that a constraint ties together would have to differ.
#[track_caller]
fn assert_unsatisfiable(outcome: anyhow::Result<Vec<u8>>) {
    let error = outcome.map(drop).expect_err("the circuit was satisfied").to_string();
    assert!(error.contains("was set twice with different values"), "{error}");
}

#[track_caller]
fn assert_unmergeable(level: u8, left: &Snark, right: &Snark) {
    let children = [left.clone(), right.clone()];
    assert_unsatisfiable(SYSTEM.merge_circuit(level).prove(joined(&children), &children));
}

#[test]
fn the_pinned_keys_are_those_of_the_circuits() {
    assert!(
        derive_keys() == PINNED,
        "run `coppice-plonky2 --derive-keys > keys.bin`, and build again"
    );
}

#[test]
fn siblings_merge() {
    SYSTEM.merge_circuit(1).prove(joined(&EMPTY), &EMPTY).unwrap();
}

#[test]
fn children_of_another_batch_or_rollup_do_not_merge() {
    assert_unmergeable(1, &EMPTY[0], &empty("kestrel/8".parse().unwrap(), 1, START));
    let children = [empty("tern/7".parse().unwrap(), 0, START), EMPTY[1].clone()];
    let claim = Claim { batch: joined(&EMPTY).batch, ..joined(&children) };
    assert_unsatisfiable(SYSTEM.merge_circuit(1).prove(claim, &children));
}

#[test]
fn swapped_repeated_and_distant_children_do_not_merge() {
    let [first, second] = &*EMPTY;
    assert_unmergeable(1, second, first);
    assert_unmergeable(1, first, first);
    assert_unmergeable(1, second, second);
    assert_unmergeable(1, first, &empty(batch(), 3, START));
}

#[test]
fn children_whose_states_do_not_chain_do_not_merge() {
    assert_unmergeable(1, &EMPTY[0], &empty(batch(), 1, State(Digest([1; 32]))));
}

#[test]
fn a_tampered_child_does_not_merge() {
    let mut relabelled = EMPTY[1].clone();
    *relabelled.public_inputs.last_mut().unwrap() += Element::ONE;
    assert_unmergeable(1, &EMPTY[0], &relabelled);

    let mut damaged = EMPTY[0].clone();
    damaged.proof.openings.wires[0] += <_ as Field>::ONE;
    assert_unmergeable(1, &damaged, &EMPTY[1]);
}

#[test]
fn a_proof_from_a_foreign_circuit_does_not_merge() {
    // It has a leaf's gates and size, and proves whatever it is asked to.
    let mut builder = builder();
    let wires = Claim::public_inputs(&mut builder);
    builder.mul(wires.index, wires.index);
    while builder.num_gates() <= key(0).common.degree() / 2 {
        builder.add_gate(NoopGate, Vec::new());
    }
    let foreign = builder.build::<Config>();
    assert!(foreign.common == key(0).common);

    let [left, right] = array::from_fn(|side| {
        let mut witness = PartialWitness::new();
        witness.set_target_arr(&wires.to_vec(), &EMPTY[side].public_inputs).unwrap();
        foreign.prove(witness).unwrap()
    });
    foreign.verify(left.clone()).unwrap();
    assert_unmergeable(1, &left, &EMPTY[1]);
    assert_unmergeable(1, &EMPTY[0], &right);
}

#[test]
fn proofs_of_one_level_do_not_pass_for_those_of_another() {
    assert_unmergeable(3, &snark(&TREE[4]), &snark(&TREE[5]));
}

#[test]
fn a_merge_claims_nothing_but_what_its_children_add_up_to() {
    let children = [snark(&TREE[0]), snark(&TREE[1])];
    for claim in alterations(Claim::of(&TREE[4].task).unwrap()) {
        assert_unsatisfiable(SYSTEM.merge_circuit(1).prove(claim, &children));
    }
}

#[test]
fn a_leaf_claims_nothing_but_what_its_transactions_do() {
    let (claim, batch) = (Claim::of(&TREE[0].task).unwrap(), transactions());
    let [first, second] = Vec::from_iter(batch.iter().take(2)).try_into().unwrap();
    let leaf = SYSTEM.leaf_circuit();
    // A leaf may be anywhere in any batch: it is the merges that hold it to its place.
    for other in alterations(claim).filter(|it| (it.batch, it.index) == (claim.batch, claim.index))
    {
        assert_unsatisfiable(leaf.prove(other, &[first, second]));
    }
    let others: [&[&[u8]]; 4] =
        [&[first], &[second, first], &[first, second, first], &[first, &[0xff, 0]]];
    for transactions in others {
        assert_unsatisfiable(leaf.prove(claim, transactions));
    }
}
