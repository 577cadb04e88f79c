//! Where the transition gets what it knows only by hash.
//!
//! The model is the preimage oracle of Optimism's fault proofs. A guest answers from its witness. A
//! batcher uses the [`Hint`] to ask its node, and the answers that were used *are* the witness.

use alloc::vec::Vec;

use alloy_primitives::{Address, B256, Bytes, keccak256, map::B256Map};
use alloy_trie::Nibbles;

use crate::{Entry, Error};

/// What a wanted preimage is. It helps to find the preimage, and is never trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    /// A block's header.
    Header,
    /// This account's code.
    Code(Address),
    /// A node on the path to this entry.
    Node(Entry),
    /// The only other child of a branch that lost a leaf. It takes the place of the branch, and
    /// is on the path to no entry that the block touched.
    Sibling {
        /// The leaf that was removed.
        removed: Entry,
        /// From the trie's root to the sibling.
        path: Nibbles,
    },
}

/// A source of keccak-256 preimages.
pub trait Preimages {
    /// Bytes that the source has itself hashed to `hash`.
    fn get(&mut self, hash: B256, hint: Hint) -> Result<Bytes, Error>;
}

impl<P: Preimages> Preimages for &mut P {
    fn get(&mut self, hash: B256, hint: Hint) -> Result<Bytes, Error> {
        (**self).get(hash, hint)
    }
}

/// A set of preimages. It is encoded as an RLP list of byte strings, with no hashes.
#[derive(Clone, Debug, Default)]
pub struct Witness(B256Map<Bytes>);

impl Witness {
    /// Reads and hashes each preimage.
    pub fn decode(encoded: &[u8]) -> Result<Self, Error> {
        let mut witness = Self::default();
        witness.extend(alloy_rlp::decode_exact::<Vec<Bytes>>(encoded)?);
        Ok(witness)
    }

    /// The preimages in ascending order, so that equal sets give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut preimages = Vec::from_iter(self.0.values());
        preimages.sort_unstable();
        alloy_rlp::encode(preimages)
    }

    /// The preimage of `hash`, if it is here.
    pub fn find(&self, hash: B256) -> Option<&Bytes> {
        self.0.get(&hash)
    }
}

impl Extend<Bytes> for Witness {
    fn extend<I: IntoIterator<Item = Bytes>>(&mut self, preimages: I) {
        self.0.extend(preimages.into_iter().map(|preimage| (keccak256(&preimage), preimage)));
    }
}

impl Preimages for Witness {
    fn get(&mut self, hash: B256, _: Hint) -> Result<Bytes, Error> {
        self.find(hash).cloned().ok_or(Error::MissingPreimage(hash))
    }
}
