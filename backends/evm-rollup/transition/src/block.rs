//! A block as its sequencer publishes it. Its RLP encoding is one of a Coppice batch's transactions.

use alloc::vec::Vec;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use alloy_rlp::{RlpDecodable, RlpEncodable};

/// All that a sequencer chooses. The rest of the header follows from this and from the parent.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Block {
    /// Seconds since 1970, and not before the parent's.
    pub timestamp: u64,
    /// Who is paid the priority fees.
    pub beneficiary: Address,
    /// The most gas that the transactions may use.
    pub gas_limit: u64,
    /// Wei burnt for each unit of gas.
    pub base_fee: u64,
    /// What `PREVRANDAO` returns.
    pub prevrandao: B256,
    /// Signed transactions, each in the encoding of EIP-2718.
    pub transactions: Vec<Bytes>,
    /// Empty accounts and zero slots that have a leaf in the tries after this block.
    ///
    /// Ethereum has no such leaves, so under its rules this is empty. anvil 1.7 keeps one for most
    /// of what the EVM has read or cleared, by rules that depend on its cache and not on the
    /// state alone. They change the state root, and nothing that a transaction can observe.
    pub null_entries: Vec<Entry>,
}

/// The key of a leaf: an account, or one of its storage slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct Entry {
    /// The account.
    pub address: Address,
    /// The slot, or nothing for the account itself.
    pub slot: Option<B256>,
}

impl Entry {
    /// An account's leaf in the state trie.
    pub fn account(address: Address) -> Self {
        Self { address, slot: None }
    }

    /// A slot's leaf in an account's storage trie.
    pub fn slot(address: Address, slot: U256) -> Self {
        Self { address, slot: Some(slot.into()) }
    }

    /// Its path in its trie.
    pub fn hash(&self) -> B256 {
        self.slot.map_or_else(|| keccak256(self.address), keccak256)
    }
}
