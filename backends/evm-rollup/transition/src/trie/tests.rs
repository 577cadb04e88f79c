//! The partly known trie against `alloy-trie`'s builder, which sees every leaf.

use alloc::collections::BTreeMap;

use alloy_primitives::{Address, Bytes, U256};
use alloy_trie::{HashBuilder, proof::ProofRetainer};
use proptest::collection::{btree_map, vec};
use proptest::{option, prelude::*};

use super::*;
use crate::Witness;

type Leaves = BTreeMap<u16, Vec<u8>>;

fn entry(slot: u16) -> Entry {
    Entry::slot(Address::ZERO, U256::from(slot))
}

/// The root, and every node.
fn build(leaves: &Leaves) -> (B256, Vec<Bytes>) {
    let paths = leaves.iter().map(|(slot, value)| (Nibbles::unpack(entry(*slot).hash()), value));
    let paths = BTreeMap::from_iter(paths);
    let retainer = ProofRetainer::from_iter(paths.keys().copied());
    let mut builder = HashBuilder::default().with_proof_retainer(retainer);
    paths.into_iter().for_each(|(path, value)| builder.add_leaf(path, value));
    let root = builder.root();
    (root, builder.take_proof_nodes().into_nodes_sorted().into_iter().map(|it| it.1).collect())
}

fn witness(nodes: impl IntoIterator<Item = Bytes>) -> Witness {
    let mut witness = Witness::default();
    witness.extend(nodes);
    witness
}

fn changed(leaves: &mut Leaves, changes: &BTreeMap<u16, Option<Vec<u8>>>) {
    for (slot, value) in changes {
        match value {
            Some(value) => leaves.insert(*slot, value.clone()),
            None => leaves.remove(slot),
        };
    }
}

fn update(
    trie: &mut Trie,
    changes: &BTreeMap<u16, Option<Vec<u8>>>,
    witness: &mut Witness,
) -> Result<B256, Error> {
    trie.update(changes.iter().map(|(slot, it)| (entry(*slot), it.clone())).collect(), witness)?;
    Ok(trie.root())
}

fn leaves() -> impl Strategy<Value = Leaves> {
    btree_map(0..48u16, vec(any::<u8>(), 1..40), 0..32)
}

fn changes() -> impl Strategy<Value = BTreeMap<u16, Option<Vec<u8>>>> {
    btree_map(0..48u16, option::weighted(0.3, vec(any::<u8>(), 1..40)), 0..40)
}

proptest! {
    #[test]
    fn roots_and_values_match_a_whole_trie(mut leaves in leaves(), rounds in vec(changes(), 1..4)) {
        let (root, nodes) = build(&leaves);
        let (mut trie, mut witness) = (Trie::with_root(root), witness(nodes));
        for changes in rounds {
            changed(&mut leaves, &changes);
            prop_assert_eq!(update(&mut trie, &changes, &mut witness), Ok(build(&leaves).0));
        }
        for slot in 0..48 {
            prop_assert_eq!(trie.get(entry(slot), &mut witness)?, leaves.get(&slot).map(|it| &it[..]));
        }
    }

    #[test]
    fn a_missing_node_gives_an_error_or_the_right_root(mut leaves in leaves(), changes in changes()) {
        let (root, nodes) = build(&leaves);
        changed(&mut leaves, &changes);
        let right = build(&leaves).0;
        for missing in &nodes {
            let mut witness = witness(nodes.iter().filter(|node| *node != missing).cloned());
            let outcome = update(&mut Trie::with_root(root), &changes, &mut witness);
            prop_assert!(outcome == Ok(right) || outcome == Err(Error::MissingPreimage(keccak256(missing))));
        }
    }
}

/// A leaf under 32 bytes is held inside its parent. That takes two keys with 8 nibbles in common.
#[test]
fn leaves_that_are_inside_their_parent_can_be_read_and_removed() {
    let mut seen = BTreeMap::new();
    let hashed = (0u32..).map(|slot| Entry::slot(Address::ZERO, U256::from(slot)));
    let mut pairs = hashed.filter_map(|it| Some((seen.insert(it.hash()[..4].to_vec(), it)?, it)));
    let (first, second) = pairs.next().unwrap();
    let build = |entries: &[Entry]| {
        let paths = BTreeMap::from_iter(entries.iter().map(|it| (Nibbles::unpack(it.hash()), [1])));
        let retainer = ProofRetainer::from_iter(paths.keys().copied());
        let mut builder = HashBuilder::default().with_proof_retainer(retainer);
        paths.into_iter().for_each(|(path, value)| builder.add_leaf(path, &value));
        (builder.root(), builder.take_proof_nodes().into_inner().into_values())
    };
    let (root, nodes) = build(&[first, second]);
    let (short, long): (Vec<_>, Vec<_>) = nodes.partition(|node| node.len() < 32);
    assert_eq!(short.len(), 2);

    let (mut trie, mut witness) = (Trie::with_root(root), witness(long));
    assert_eq!(trie.get(first, &mut witness), Ok(Some(&[1][..])));
    trie.update([(first, None)].into(), &mut witness).unwrap();
    assert_eq!(trie.root(), build(&[second]).0);
    trie.update([(first, Some([1].into()))].into(), &mut witness).unwrap();
    assert_eq!(trie.root(), root);
}
