//! The rules of the leaf and the merge program, run natively.

use coppice_guest::{Claim, Mismatch, State, framing, keccak256, leaf_claim, merge_claim};

fn chain(before: State, transactions: &[&[u8]], _: &[u8]) -> State {
    transactions.iter().fold(before, |state, next| keccak256(&[&state, *next].concat()))
}

fn four_leaves() -> [Claim; 4] {
    let mut before = [0; 32];
    [0, 1, 2, 3].map(|index| {
        let task = Claim { index, before, ..Claim::default() };
        let leaf = leaf_claim(task, &framing::encode([index.to_be_bytes()]), &[], chain);
        before = leaf.after;
        leaf
    })
}

#[test]
fn every_byte_of_the_encoding_is_in_a_field_and_in_the_id() {
    let claim = four_leaves()[1];
    assert_eq!(claim.encode().len(), Claim::BYTES);
    for at in 0..Claim::BYTES {
        let mut bytes = claim.encode();
        bytes[at] ^= 1;
        let other = Claim::decode(&bytes).unwrap();
        assert_eq!(other.encode(), bytes);
        assert_ne!(other.id(), claim.id());
    }
    assert_eq!(Claim::decode(&[0; Claim::BYTES - 1]), None);
    assert_eq!(Claim::decode(&[0; Claim::BYTES + 1]), None);
}

#[test]
fn a_leaf_takes_no_result_from_its_prover() {
    let honest = four_leaves()[0];
    let lie =
        Claim { level: 1, children: [[1; 32]; 2], transactions: [2; 32], after: [3; 32], ..honest };
    assert_eq!(leaf_claim(lie, &framing::encode([[0, 0]]), &[], chain), honest);
}

#[test]
fn a_leaf_without_transactions_keeps_its_state() {
    let task = Claim { before: [7; 32], ..Claim::default() };
    let never = |_: State, _: &[&[u8]], _: &[u8]| unreachable!();
    assert_eq!(leaf_claim(task, &[], &[], never).after, task.before);
}

#[test]
fn a_list_that_is_cut_short_is_refused() {
    let list = framing::encode(["one", "", "three"]);
    assert_eq!(framing::decode(&list).unwrap(), [&b"one"[..], b"", b"three"]);
    assert_eq!(framing::decode(&list[..list.len() - 1]), None);
    assert_eq!(framing::decode(&[0xff; 7]), None);
}

#[test]
fn only_the_two_children_of_one_merge_are_merged() {
    let merge = |left: Claim, right: Claim| merge_claim(&left, &right, [9; 20]);
    let [a, b, c, d] = four_leaves();
    let (left, right) = (merge(a, b).unwrap(), merge(c, d).unwrap());
    let root = merge(left, right).unwrap();
    assert_eq!((root.level, root.index, root.before, root.after), (2, 0, a.before, d.after));
    assert_eq!((root.children, root.prover), ([left.id(), right.id()], [9; 20]));

    let top = |claim| Claim { level: u8::MAX, ..claim };
    for (left, right) in [(b, a), (a, a), (b, b), (b, c), (a, d), (a, right), (top(a), top(b))] {
        assert_eq!(merge(left, right), Err(Mismatch::Position));
    }
    assert_eq!(merge(a, Claim { before: c.before, ..b }), Err(Mismatch::State));
    assert_eq!(merge(a, Claim { batch: [1; 32], ..b }), Err(Mismatch::Batch));
    let mut foreign = b;
    foreign.keys.merge = [1; 32];
    assert_eq!(merge(a, foreign), Err(Mismatch::Keys));
}

/// The children of each merge in a tree of `leaves`, in which an odd job moves up unchanged.
fn siblings(leaves: u16) -> Vec<[(u8, u16); 2]> {
    let (mut row, mut pairs) = (Vec::from_iter((0..leaves).map(|index| (0, index))), Vec::new());
    for level in 1..=leaves.next_power_of_two().ilog2() as u8 {
        pairs.extend_from_slice(row.as_chunks().0);
        let parents = row.chunks(2).zip(0..);
        row = parents
            .map(|(jobs, index)| if let [odd] = jobs { *odd } else { (level, index) })
            .collect();
    }
    pairs
}

#[test]
fn two_positions_are_merged_exactly_if_some_tree_has_them_as_siblings() {
    let pairs = Vec::from_iter((1..=32).flat_map(siblings));
    let positions = (0..=4).flat_map(|level| (0..32 >> level).map(move |index| (level, index)));
    let claim = |(level, index)| Claim { level, index, ..Claim::default() };
    for left in positions.clone() {
        for right in positions.clone() {
            let merged = merge_claim(&claim(left), &claim(right), [0; 20]);
            let expected = pairs.contains(&[left, right]).then_some((left.0 + 1, left.1 / 2));
            assert_eq!(merged.ok().map(|it| (it.level, it.index)), expected, "{left:?} {right:?}");
        }
    }
    // The first leaf after these is beyond every index, and must not wrap around to leaf 0.
    for left in [(16, 0), (200, 0)] {
        assert_eq!(merge_claim(&claim(left), &claim((0, 0)), [0; 20]), Err(Mismatch::Position));
    }
}
