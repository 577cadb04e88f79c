//! Finds the node that replaces a branch after a removal, with nothing but `eth_getProof`.
//!
//! That node is on the path to no key that the block touched, and a proof can be asked only for a
//! key whose preimage is known. A leaf or an extension shows in the proof of the removed key
//! *after* the block, with a longer key. A branch shows there only by its hash.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_trie::Nibbles;
use alloy_trie::nodes::{ExtensionNode, LeafNode, TrieNode};
use anyhow::{Result, ensure};
use coppice_evm::Entry;
use rayon::prelude::*;

/// The longest path that is searched for. It takes 16^8 hashes on average, some minutes on 8 cores.
/// A branch that deep has three keys with 7 nibbles in common, and two of them with 8.
const MAX_SEARCHED_NIBBLES: usize = 8;

/// Each leaf and extension of `proof` with each suffix of its key.
pub(crate) fn before_moving_up(proof: &[Bytes]) -> Vec<Bytes> {
    let suffixes = |key: Nibbles| (1..=key.len()).map(move |start| key.slice(start..));
    let mut nodes = Vec::new();
    for node in proof.iter().filter_map(|node| alloy_rlp::decode_exact(node).ok()) {
        match node {
            TrieNode::Leaf(LeafNode { key, value }) => nodes.extend(
                suffixes(key).map(|key| alloy_rlp::encode(LeafNode::new(key, value.clone()))),
            ),
            TrieNode::Extension(ExtensionNode { key, child }) => nodes.extend(
                suffixes(key).map(|key| alloy_rlp::encode(ExtensionNode::new(key, child.clone()))),
            ),
            TrieNode::Branch(_) | TrieNode::EmptyRoot => {}
        }
    }
    nodes.into_iter().map(Bytes::from).collect()
}

/// An entry of the same trie as `neighbour` whose path starts with `path`, by brute force. It need
/// not exist: the proof of its absence passes through the node at `path` too.
pub(crate) fn entry_under(neighbour: Entry, path: Nibbles) -> Result<Entry> {
    ensure!(path.len() <= MAX_SEARCHED_NIBBLES, "the branch at {path:?} is too deep to search for");
    let entries = (0..u64::MAX).into_par_iter().map(|number| match neighbour.slot {
        Some(_) => Entry::slot(neighbour.address, U256::from(number)),
        None => Entry::account(Address::from_word(B256::from(U256::from(number)))),
    });
    let found = entries.find_any(|entry| Nibbles::unpack(entry.hash()).starts_with(&path));
    Ok(found.expect("2^64 hashes have every prefix of 32 bits"))
}
