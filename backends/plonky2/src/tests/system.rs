//! The system as Coppice calls it. `coppice backend test` tries the forgeries that suit any backend.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU32, Ordering};

use coppice_proof::{
    Address, CheckError, Digest, Proof, ProofSystem, ProveError, State, Task, Transactions,
};
use plonky2::field::types::Field64;

use super::{START, SYSTEM, TREE, batch, manifest, profile, transactions};
use crate::Plonky2;
use crate::circuit::Element;
use crate::envelope::MOST_BYTES;
use crate::keys::{LEVELS, key};

fn root() -> &'static Proof {
    &TREE[6]
}

#[track_caller]
fn assert_rejected<T: std::fmt::Debug>(outcome: Result<T, CheckError>) {
    assert!(matches!(outcome, Err(CheckError::Rejected(_))), "{outcome:?}");
}

#[test]
fn the_final_proof_covers_exactly_its_batch() {
    let proof = SYSTEM.assemble(profile(2).depth.tree(), &[root().bytes.clone()]).unwrap();
    let check = |depth, batch, start, transactions: &Transactions| {
        SYSTEM.check_final(
            &profile(depth),
            profile(depth).depth.tree(),
            batch,
            start,
            transactions,
            &proof,
        )
    };
    let (batch, all) = (batch(), transactions());
    assert_eq!(check(2, batch, START, &all), Ok(manifest().end()));

    assert_rejected(check(3, batch, START, &all));
    assert_rejected(check(2, "kestrel/8".parse().unwrap(), START, &all));
    assert_rejected(check(2, batch, State(Digest([1; 32])), &all));
    assert_rejected(check(2, batch, START, &Transactions::new(all.iter().skip(1)).unwrap()));
    for subtree in &TREE[..6] {
        assert_rejected(SYSTEM.check_final(
            &profile(2),
            profile(2).depth.tree(),
            batch,
            START,
            &all,
            &subtree.bytes,
        ));
    }
}

#[test]
fn a_lone_leaf_is_a_final_proof() {
    let transactions = Transactions::new(["pay 5"]).unwrap();
    let manifest =
        SYSTEM.describe(&profile(0), profile(0).depth.tree(), START, &transactions).unwrap();
    let task = Task { profile: profile(0), ..super::task(manifest.leaf_statement(batch(), 0)) };
    let proof = SYSTEM.prove_leaf(&task, &transactions.bytes().clone().into(), &|| false).unwrap();
    let end = SYSTEM.check_final(
        &profile(0),
        profile(0).depth.tree(),
        batch(),
        START,
        &transactions,
        &proof,
    );
    assert_eq!(end, Ok(manifest.end()));
}

#[test]
fn every_merge_has_a_proof_of_one_size() {
    assert!((2..LEVELS as u8).all(|level| key(level).common == key(1).common));
    assert_eq!(TREE[4].bytes.len(), root().bytes.len());
    assert!(TREE.iter().all(|proof| proof.bytes.len() <= MOST_BYTES));
}

#[test]
fn a_relabelled_proof_is_rejected() {
    for Proof { task, bytes } in [&TREE[0], root()] {
        let thief = Address([0xee; 20]);
        let stolen = [&thief.0, &bytes[20..]].concat();
        assert_rejected(SYSTEM.check(&Task { prover: thief, ..task.clone() }, &stolen));
    }
}

#[test]
fn damaged_bytes_are_rejected() {
    let Proof { task, bytes } = root();
    for place in (0..100).chain((100..bytes.len()).step_by(331)).chain([bytes.len() - 1]) {
        let mut damaged = bytes.to_vec();
        damaged[place] ^= 1 << (place % 8);
        assert_rejected(SYSTEM.check(task, &damaged));
        assert_rejected(SYSTEM.check(task, &bytes[..place]));
        damaged[place..].fill(0xff);
        assert_rejected(SYSTEM.check(task, &damaged));
    }
    assert_rejected(SYSTEM.check(task, &[&bytes[..], &[0]].concat()));
}

#[test]
fn a_proof_has_one_encoding() {
    // Only a word under 2³² has a second spelling. A proof ends in its proof of work, which is such
    // a word if one thread counted up to it.
    let (task, input) =
        (&TREE[0].task, &transactions().bytes().slice(manifest().input_range(0)).into());
    let bytes = Plonky2::new(NonZeroUsize::MIN).prove_leaf(task, input, &|| false).unwrap();
    let (rest, word) = bytes.split_last_chunk().unwrap();
    let alias = u64::from_le_bytes(*word).checked_add(Element::ORDER).unwrap();
    assert_rejected(SYSTEM.check(task, &[rest, &alias.to_le_bytes()].concat()));
}

#[test]
fn batches_that_differ_only_in_zeroes_or_boundaries_have_different_commitments() {
    let batches: [&[&[u8]]; 8] = [
        &[b""],
        &[b"", b""],
        &[b"\0"],
        &[b"\0\0\0\0"],
        &[b"ab"],
        &[b"a", b"b"],
        &[b"ab\0"],
        &[b"ab", b""],
    ];
    let leaves = batches.map(|batch| {
        SYSTEM
            .describe(
                &profile(0),
                profile(0).depth.tree(),
                START,
                &Transactions::new(batch).unwrap(),
            )
            .unwrap()
            .leaves[0]
    });
    assert_eq!(BTreeSet::from(leaves.map(|leaf| leaf.transactions)).len(), batches.len());
    assert_eq!(BTreeSet::from(leaves.map(|leaf| leaf.after)).len(), batches.len());
}

#[test]
fn what_cannot_be_proved_is_not_admitted() {
    let describe = |depth, start, lengths: &[usize]| {
        let transactions = Transactions::new(lengths.iter().map(|&length| vec![1; length]));
        SYSTEM.describe(&profile(depth), profile(depth).depth.tree(), start, &transactions.unwrap())
    };
    assert!(describe(0, START, &[960 * 56 - 4]).is_ok());
    assert_rejected(describe(0, START, &[960 * 56 - 3]));
    assert_rejected(describe(0, START, &[0; 961]));
    assert!(describe(1, START, &[0; 961]).is_ok());
    assert_rejected(describe(0, State(Digest([0xff; 32])), &[1]));
}

#[test]
fn a_rollup_cannot_start_from_bytes_that_are_no_state() {
    assert!(SYSTEM.validate_start(&profile(0), START).is_ok());
    assert_rejected(SYSTEM.validate_start(&profile(0), State(Digest([0xff; 32]))));
}

#[test]
fn the_state_does_not_depend_on_the_tree() {
    let deep =
        SYSTEM.describe(&profile(8), profile(8).depth.tree(), START, &transactions()).unwrap();
    assert_eq!(deep.end(), manifest().end());
}

#[test]
fn a_cancelled_proof_stops_and_the_next_one_works() {
    let (task, children) = (&TREE[4].task, [TREE[0].clone(), TREE[1].clone()]);
    let asked = AtomicU32::new(0);
    let cancelled = || asked.fetch_add(1, Ordering::Relaxed) > 0;
    assert_eq!(SYSTEM.merge(task, &children, &cancelled), Err(ProveError::Cancelled));

    let again = SYSTEM.merge(task, &children, &|| false).unwrap();
    assert_eq!(SYSTEM.check(task, &again), SYSTEM.check(task, &TREE[4].bytes));
}
