//! A dishonest prover builds real proofs. Each is put in the envelope that its task requires, so
//! that only the cryptography can reject it, and each test names the reason that it expects.
//! Five kinds of forgery are then delivered to a real network, which must slash their sender.

use bytes::Bytes;
use coppice_guest::{Claim, framing, merge_claim};
use coppice_openvm::OpenVmVerifier;
use coppice_proof::{Address, CheckError, Digest, Proof, ProofId, ProofSystem, Task};
use coppice_zkvm::{ChildProof, Envelope, Verifier, leaf_inputs};
use openvm_sdk::F;
use openvm_stark_backend::codec::{Decode, Encode};
use openvm_stark_backend::p3_field::PrimeCharacteristicRing;
use openvm_verify_stark_host::VmStarkProof;

use crate::dishonest;
use crate::rollup::*;
use crate::slashing::{assert_slashed, assert_span_slashed};

/// An honest job's proof, without its envelope.
fn honest(rollup: &Rollup, level: u8, index: u16) -> ChildProof {
    let bytes = rollup.proof(level, index).bytes;
    let Envelope { claim, proof, .. } = Envelope::decode(&bytes).unwrap();
    ChildProof { key: claim.program_key(), proof: bytes.slice_ref(proof) }
}

/// `rejected` is the answer for which the network slashes the sender.
#[track_caller]
fn assert_rejected(rollup: &Rollup, task: &Task, proof: &[u8], reason: &str) {
    match SYSTEM.check(task, &rollup.envelope(task, proof).encode()) {
        Err(CheckError::Rejected(why)) if why.to_lowercase().contains(reason) => {}
        other => panic!("expected a rejection for `{reason}`, and got {other:?}"),
    }
}

/// Shows that the forger's proof is a real one, of something else.
#[track_caller]
fn assert_proves(key: &[u8; 32], claim: &Claim, proof: &[u8]) {
    OpenVmVerifier::load().verify(key, &claim.output(), proof).unwrap();
}

fn altered(proof: &[u8], alter: impl FnOnce(&mut VmStarkProof)) -> Vec<u8> {
    let mut proof = VmStarkProof::decode_from_bytes(proof).unwrap();
    alter(&mut proof);
    proof.encode_to_vec().unwrap()
}

/// `proof`, with the public values that `task` requires.
fn rewritten(rollup: &Rollup, proof: &[u8], task: &Task) -> Vec<u8> {
    let output = rollup.claim(task).output().map(F::from_u8).into();
    altered(proof, |proof| proof.user_pvs_proof.public_values = output)
}

/// An honest proof is offered for `task`: as it is, and with its public values rewritten.
#[track_caller]
fn assert_not_transferable(rollup: &Rollup, proof: &[u8], task: &Task) {
    assert_rejected(rollup, task, proof, "another claim");
    assert_rejected(rollup, task, &rewritten(rollup, proof, task), "public value proof");
}

#[test]
fn honest_proofs_pass() {
    let rollup = Rollup::counter(4);
    for (level, index) in [(0, 0), (0, 1), (0, 2), (1, 0)] {
        let proof = rollup.proof(level, index);
        let id = ProofId(Digest(rollup.claim(&proof.task).id()));
        assert_eq!(SYSTEM.check(&proof.task, &proof.bytes), Ok(id));
    }
}

/// Its root merges a merge with a leaf, and so proofs of two programs. Another prover made both.
#[test]
fn an_uneven_tree_has_a_final_proof() {
    let rollup = Rollup::counter(3);
    let proof = rollup.prove(Task { prover: Address([0xee; 20]), ..rollup.task(2, 0) }).bytes;
    assert_eq!(rollup.check_final(&proof), Ok(sum(6)));
    // A tree of four leaves has its root at the same position.
    assert!(matches!(Rollup::counter(4).check_final(&proof), Err(CheckError::Rejected(_))));
}

#[test]
fn a_changed_prover_is_rejected() {
    let rollup = Rollup::counter(4);
    for level in [0, 1] {
        let thief = Task { prover: Address([0xee; 20]), ..rollup.task(level, 0) };
        assert_not_transferable(&rollup, &honest(&rollup, level, 0).proof, &thief);
    }
}

#[test]
fn a_wrong_root_is_rejected() {
    let rollup = Rollup::counter(4);
    for level in [0, 1] {
        let mut task = rollup.task(level, 0);
        task.statement.after = sum(99);
        assert_not_transferable(&rollup, &honest(&rollup, level, 0).proof, &task);
    }
    // The operator states the wrong root, and the prover helps.
    let liar = Rollup::new(&COUNTER, &[stated("1", sum(99)); 4]);
    let task = liar.task(0, 0);
    assert_slashed(&liar, &task, &rewritten(&liar, &leaf(0).proof, &task));
}

#[test]
fn a_subtree_is_rejected_as_the_final_proof_of_a_smaller_tree() {
    let (large, small) = (Rollup::counter(4), Rollup::counter(2));
    let subtree = large.task(1, 0);
    let root = Task { children: subtree.children, ..small.task(1, 0) };
    assert_eq!(root.statement, subtree.statement);
    let answer = small.check_final(&small.envelope(&root, &honest(&large, 1, 0).proof).encode());
    assert!(matches!(answer, Err(CheckError::Rejected(why)) if why.contains("another claim")));
}

#[test]
fn a_leaf_of_another_program_is_rejected() {
    let rollup = Rollup::new(&COUNTER, &[stated("1", sum(99))]);
    let task = rollup.task(0, 0);
    let forged = dishonest::publish(&rollup.claim(&task));
    assert_proves(&forged.key, &rollup.claim(&task), &forged.proof);
    assert_rejected(&rollup, &task, &forged.proof, "exe commit");
    assert_slashed(&rollup, &task, &forged.proof);
}

/// The rollup's own program publishes a merge's claim, with the real keys in it.
#[test]
fn a_rollups_program_cannot_pass_for_the_merge_program() {
    let rollup = Rollup::new(&HOSTILE, &[stated("behave", START); 4]);
    let claims = [0, 1].map(|index| rollup.claim(&rollup.task(1, index)));
    let forged = dishonest::publish(&claims[0]);
    assert_proves(&HOSTILE.key, &claims[0], &forged.proof);
    assert_rejected(&rollup, &rollup.task(1, 0), &forged.proof, "exe commit");
    assert!(!dishonest::merge_executes(&claims, &[forged.clone(), forged]));
}

/// The merge program cannot know its own key. So it does merge two forged merges, if their claims
/// name the forger's program as the merge program. That key is then in its own claim.
#[test]
fn a_merge_under_another_merge_key_is_rejected() {
    let rollup = Rollup::counter(4);
    let claims = [0, 1].map(|index| {
        let mut forged = rollup.claim(&rollup.task(1, index));
        forged.keys.merge = HOSTILE.key;
        forged
    });
    let children = Some(claims.map(|child| ProofId(Digest(child.id()))));
    let root = Task { children, ..rollup.task(2, 0) };
    let forged = claims.each_ref().map(dishonest::publish);
    let proof = dishonest::merge(&claims, root.prover.0, &forged);

    let made = merge_claim(&claims[0], &claims[1], root.prover.0).unwrap();
    assert_eq!(Claim { keys: rollup.claim(&root).keys, ..made }, rollup.claim(&root));
    assert_proves(&rollup.claim(&root).keys.merge, &made, &proof);
    assert_rejected(&rollup, &root, &proof, "another claim");
    for claim in [rollup.claim(&root), made] {
        let answer =
            rollup.check_final(&Envelope { claim, ..rollup.envelope(&root, &proof) }.encode());
        assert!(matches!(answer, Err(CheckError::Rejected(_))));
    }
    assert_slashed(&rollup, &rollup.task(2, 0), &proof);
}

#[test]
fn the_merge_program_refuses_all_but_its_two_children() {
    let rollup = Rollup::counter(4);
    let executes = |claims: [u16; 2], proofs: [u16; 2]| {
        let claims = claims.map(|index| rollup.claim(&rollup.task(0, index)));
        dishonest::merge_executes(&claims, &proofs.map(|index| honest(&rollup, 0, index)))
    };
    assert!(executes([0, 1], [0, 1]));
    // Leaves 1 and 2 are neighbours whose states chain, but they have different parents.
    for pair in [[1, 0], [0, 0], [0, 2], [1, 2]] {
        assert!(!executes(pair, pair), "it merged leaves {pair:?}");
        assert!(!executes([0, 1], pair), "it took the proofs of leaves {pair:?}");
    }
}

/// The merge program runs to its end, because the host tells it that leaves 0 and 1 are verified.
fn merge_over(verified: &[ChildProof]) -> Bytes {
    let rollup = Rollup::counter(4);
    let claims = [0, 1].map(|index| rollup.claim(&rollup.task(0, index)));
    dishonest::merge_with_a_lie(&claims, rollup.task(1, 0).prover.0, verified)
}

#[track_caller]
fn lie_about(verified: &[ChildProof], reason: &str) {
    let rollup = Rollup::counter(4);
    let (task, proof) = (rollup.task(1, 0), merge_over(verified));
    assert_publishes(&rollup, &proof, &task);
    assert_rejected(&rollup, &task, &proof, reason);
}

fn leaf(index: u16) -> ChildProof {
    honest(&Rollup::counter(4), 0, index)
}

#[track_caller]
fn assert_publishes(rollup: &Rollup, proof: &[u8], task: &Task) {
    let published = VmStarkProof::decode_from_bytes(proof).unwrap().user_pvs_proof.public_values;
    assert_eq!(published, rollup.claim(task).output().map(F::from_u8));
}

#[test]
fn a_merge_that_verified_nothing_is_rejected() {
    lie_about(&[], "deferral");
}

#[test]
fn a_merge_that_verified_swapped_children_is_rejected() {
    let (rollup, swapped) = (Rollup::counter(4), [leaf(1), leaf(0)]);
    lie_about(&swapped, "deferral");
    assert_slashed(&rollup, &rollup.task(1, 0), &merge_over(&swapped));
}

#[test]
fn a_merge_that_verified_children_that_are_not_adjacent_is_rejected() {
    lie_about(&[leaf(0), leaf(2)], "deferral");
}

#[test]
fn a_span_that_skips_or_swaps_an_inner_job_is_slashed() {
    let rollup = Rollup::counter(2);
    let (top, [left, right]) = (rollup.task(1, 0), [0, 1].map(|index| honest(&rollup, 0, index)));
    let claims = [0, 1].map(|index| rollup.claim(&rollup.task(0, index)));
    for verified in [[left.clone(), left.clone()], [right, left]] {
        let forged = dishonest::merge_with_a_lie(&claims, top.prover.0, &verified);
        assert_publishes(&rollup, &forged, &top);
        assert_rejected(&rollup, &top, &forged, "deferral");
        assert_span_slashed(&rollup, &top, &forged);
    }
}

/// Leaf 0 without its `omitted` last instructions. The output is published before the last one.
fn shortened_leaf(omitted: u64) -> ChildProof {
    let rollup = Rollup::counter(4);
    let claim = rollup.claim(&rollup.task(0, 0));
    let inputs = leaf_inputs(&claim, framing::encode(["1"]).into(), Default::default());
    ChildProof { proof: dishonest::shortcut(COUNTER.program.bytes(), inputs, omitted), ..leaf(0) }
}

#[test]
fn an_unfinished_execution_is_rejected() {
    let rollup = Rollup::counter(4);
    let (task, proof) = (rollup.task(0, 0), shortened_leaf(1).proof);
    assert_publishes(&rollup, &proof, &task);
    assert_rejected(&rollup, &task, &proof, "did not terminate");
    assert_slashed(&rollup, &task, &proof);
}

/// The child has the right program and output, but the recursion over it cannot be satisfied.
#[test]
fn no_merge_can_be_proved_over_an_unfinished_execution() {
    let answer = merge_over(&[shortened_leaf(1), leaf(1)]);
    let answer = String::from_utf8_lossy(&answer[..answer.len().min(200)]);
    assert!(answer.starts_with(dishonest::NO_PROOF) && answer.contains("non-zero root sum"));
}

/// The control for the tests above: the same steps, with the last instruction. It also shows
/// that a prover who skips the last recursion, and is paid, does not block the merge.
#[test]
fn a_finished_execution_passes_and_merges_without_its_last_recursion() {
    let (rollup, child) = (Rollup::counter(4), shortened_leaf(0));
    let passes =
        |task: Task, proof: &[u8]| SYSTEM.check(&task, &rollup.envelope(&task, proof).encode());
    passes(rollup.task(0, 0), &child.proof).unwrap();
    passes(rollup.task(1, 0), &merge_over(&[child, leaf(1)])).unwrap();
}

/// Most lengths and flags are near the start and the end.
#[test]
fn no_damaged_proof_passes_or_crashes_the_checker() {
    let Proof { task, bytes } = Rollup::counter(4).proof(1, 0);
    let (start, end) = (Claim::BYTES, bytes.len());
    let places = (start..start + 1_000).chain((start..end).step_by(251)).chain(end - 200..end);
    for at in places {
        let (mut flipped, mut huge) = (bytes.to_vec(), bytes.to_vec());
        flipped[at] ^= 1 << (at % 8);
        huge[at..].iter_mut().take(3).for_each(|byte| *byte = 0xff);
        for damaged in [flipped, huge].iter().filter(|&damaged| *damaged != bytes) {
            let answer = SYSTEM.check(&task, damaged);
            assert!(matches!(answer, Err(CheckError::Rejected(_))), "at byte {at}: {answer:?}");
        }
    }
}

/// OpenVM's own decoder and verifier refuse only the first of these.
#[test]
fn a_valid_proof_has_one_encoding() {
    let rollup = Rollup::counter(4);
    let (task, proof) = (rollup.task(1, 0), honest(&rollup, 1, 0).proof);
    assert_rejected(&rollup, &task, &[&proof[..], &[0]].concat(), "trailing bytes");

    // The flag that says that the deferrals' paths follow is the last byte of a proof without them.
    let flag = altered(&proof, |proof| proof.deferral_merkle_proofs = None).len() - 1;
    let mut flagged = proof.to_vec();
    flagged[flag] = 2;
    assert_rejected(&rollup, &task, &flagged, "not canonical");

    let altered = altered(&proof, |proof| {
        let paths = proof.deferral_merkle_proofs.as_mut().unwrap();
        (paths.initial_merkle_proof[0][0], paths.final_merkle_proof[0][0]) = (F::ONE, F::ONE);
    });
    assert_rejected(&rollup, &task, &altered, "skipped sibling");
}
