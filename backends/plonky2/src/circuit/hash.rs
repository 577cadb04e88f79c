//! Poseidon, the same inside a circuit and outside it.

use coppice_proof::Digest;
use plonky2::field::types::{Field, Field64};
use plonky2::hash::hash_types::{HashOut, HashOutTarget};
use plonky2::hash::hashing::PlonkyPermutation;
use plonky2::hash::poseidon::{PoseidonHash, PoseidonPermutation};
use plonky2::plonk::config::GenericHashOut;

use super::{Builder, Element};

pub(crate) type Hash = HashOut<Element>;

/// Keeps hashes of different meaning apart. It goes into the permutation's capacity, where the
/// hash of a transaction has zero.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Domain {
    /// A state, and the next transaction.
    State = 1,
    /// A leaf's transactions so far, and the next one.
    Leaf,
    /// The transactions of a merge's two children.
    Merge,
}

pub(crate) fn compress(domain: Domain, left: Hash, right: Hash) -> Hash {
    let capacity = [domain as u8, 0, 0, 0].map(Element::from_canonical_u8);
    let mut sponge = PoseidonPermutation::new([left.elements, right.elements, capacity].concat());
    sponge.permute();
    Hash::from_partial(&sponge.squeeze()[..4])
}

pub(super) fn compress_in(
    builder: &mut Builder,
    domain: Domain,
    left: HashOutTarget,
    right: HashOutTarget,
) -> HashOutTarget {
    let capacity = [domain as u8, 0, 0, 0].map(|n| builder.constant(Element::from_canonical_u8(n)));
    let sponge = PoseidonPermutation::new([left.elements, right.elements, capacity].concat());
    HashOutTarget::from_vec(builder.permute::<PoseidonHash>(sponge).squeeze()[..4].to_vec())
}

pub(crate) fn to_digest(hash: Hash) -> Digest {
    Digest::try_from(&hash.to_bytes()[..]).expect("four elements are 32 bytes")
}

/// Reads four little-endian words. One that is not below the modulus is refused, as reducing it
/// would give two digests the same meaning.
pub(crate) fn from_digest(digest: Digest) -> Option<Hash> {
    let (words, _) = digest.0.as_chunks();
    let is_canonical = words.iter().all(|&word| u64::from_le_bytes(word) < Element::ORDER);
    is_canonical.then(|| Hash::from_bytes(&digest.0))
}

/// Seven bytes to an element, since eight may not fit. It is injective for any one length.
pub(super) fn pack(bytes: &[u8]) -> impl Iterator<Item = Element> {
    bytes.chunks(BYTES_PER_ELEMENT).map(|chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        Element::from_canonical_u64(u64::from_le_bytes(word))
    })
}

pub(super) const BYTES_PER_ELEMENT: usize = 7;
