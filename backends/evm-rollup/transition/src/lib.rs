//! An EVM rollup's state transition, the same inside a zkVM and outside.
//!
//! **The rollup's 32-byte state is the hash of its latest block.** That hash commits to the state
//! root, the block's number and time, and every ancestor. [`run`] is given only what a sequencer
//! chooses (a [`Block`]), and computes each header itself, with its state, transaction and receipt
//! roots. So if the result equals a node's block hash, each of those roots equals the node's.
//!
//! Everything else comes from the witness, which is a set of keccak-256 [`Preimages`]: headers,
//! trie nodes and code. Each is looked up by a hash that is already trusted, so a false one is the
//! same as a missing one, and both are an [`Error::MissingPreimage`].

#![no_std]

extern crate alloc;

mod block;
mod chain;
mod error;
mod preimages;
mod signature;
mod state;
mod transaction;
mod trie;

pub use block::{Block, Entry};
pub use chain::Chain;
pub use error::Error;
pub use preimages::{Hint, Preimages, Witness};
pub use signature::{Recover, install_recover};
pub use state::State;

/// The chain id that the guests are built for, which is anvil's default.
pub const CHAIN_ID: u64 = 31_337;

/// Runs encoded [`Block`]s on top of the block whose hash is `before`, and returns the hash of the
/// last. With no blocks that is `before`.
pub fn run(
    before: [u8; 32],
    blocks: impl IntoIterator<Item = impl AsRef<[u8]>>,
    witness: &[u8],
) -> Result<[u8; 32], Error> {
    let mut blocks = blocks.into_iter().peekable();
    if blocks.peek().is_none() {
        return Ok(before);
    }
    let mut chain = Chain::open(before.into(), Witness::decode(witness)?)?;
    for block in blocks {
        chain = chain.apply(&alloy_rlp::decode_exact(block)?)?;
    }
    Ok(chain.head().hash().0)
}
