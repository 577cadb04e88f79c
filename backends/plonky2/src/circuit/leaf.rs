//! The rollup's state transition, and the circuit that proves it.
//!
//! The rollup is an append-only log. For each transaction, in order:
//!
//! ```text
//! hash         = Poseidon(its length, its bytes, zeroes up to a whole block)
//! state        = Poseidon(state, hash)
//! transactions = Poseidon(transactions, hash)      from zero, in each leaf
//! ```
//!
//! A circuit has a fixed size, so it takes in [`BLOCKS`] blocks whatever the transactions are. A
//! flag marks each one's last block, and blocks after the last flag have no effect.

use std::{array, iter};

use anyhow::{Result, ensure};
use plonky2::field::types::Field;
use plonky2::hash::hash_types::HashOutTarget;
use plonky2::hash::hashing::PlonkyPermutation;
use plonky2::hash::poseidon::{PoseidonHash, PoseidonPermutation, SPONGE_RATE};
use plonky2::iop::target::{BoolTarget, Target};
use plonky2::iop::witness::{PartialWitness, WitnessWrite};
use plonky2::plonk::config::Hasher;

use super::hash::{BYTES_PER_ELEMENT, compress_in, pack};
use super::{Builder, Circuit, Claim, Domain, Element, Hash, compress};

/// As many as fit in 2¹² rows.
pub(crate) const BLOCKS: usize = 960;
pub(crate) const BLOCK_BYTES: usize = SPONGE_RATE * BYTES_PER_ELEMENT;

/// How many blocks a transaction takes.
pub(crate) fn blocks(transaction: &[u8]) -> usize {
    (size_of::<u32>() + transaction.len()).div_ceil(BLOCK_BYTES)
}

/// The length comes first, so that trailing zeroes are not mistaken for padding.
fn encode(transaction: &[u8]) -> Vec<Element> {
    let length = u32::try_from(transaction.len()).expect("a batch is smaller than 4 GiB");
    let mut bytes = [&length.to_be_bytes(), transaction].concat();
    bytes.resize(blocks(transaction) * BLOCK_BYTES, 0);
    pack(&bytes).collect()
}

/// The commitment to `transactions`, and the state after them.
pub(crate) fn execute(before: Hash, transactions: &[&[u8]]) -> (Hash, Hash) {
    transactions.iter().fold((Hash::ZERO, before), |(commitment, state), transaction| {
        let hash = PoseidonHash::hash_no_pad(&encode(transaction));
        (compress(Domain::Leaf, commitment, hash), compress(Domain::State, state, hash))
    })
}

#[derive(Debug)]
pub(crate) struct LeafCircuit {
    pub circuit: Circuit,
    claim: Claim<Target>,
    blocks: Vec<Block>,
}

/// Its elements need no range check. The commitment covers them, and whoever checks a proof works
/// that out from the transactions' bytes.
#[derive(Debug)]
struct Block {
    elements: [Target; SPONGE_RATE],
    is_last: BoolTarget,
}

impl LeafCircuit {
    pub(crate) fn build() -> Self {
        let mut builder = super::builder();
        let claim = Claim::public_inputs(&mut builder);
        let blocks = Vec::from_iter((0..BLOCKS).map(|_| Block {
            elements: builder.add_virtual_target_arr(),
            is_last: builder.add_virtual_bool_target_safe(),
        }));

        let zero = builder.zero();
        let mut capacity = [zero; 4];
        let mut commitment = HashOutTarget::from([zero; 4]);
        let mut state = HashOutTarget::from(claim.before);
        for &Block { elements, is_last } in &blocks {
            let sponge = PoseidonPermutation::new(elements.into_iter().chain(capacity));
            let sponge = builder.permute::<PoseidonHash>(sponge);
            let hash = HashOutTarget::from(array::from_fn(|n| sponge.as_ref()[n]));
            commitment = append_if(&mut builder, is_last, Domain::Leaf, commitment, hash);
            state = append_if(&mut builder, is_last, Domain::State, state, hash);
            let goes_on = builder.not(is_last).target;
            capacity = array::from_fn(|n| builder.mul(goes_on, sponge.as_ref()[SPONGE_RATE + n]));
        }
        builder.connect_hashes(commitment, claim.transactions.into());
        builder.connect_hashes(state, claim.after.into());
        claim.children.as_flattened().iter().for_each(|&wire| builder.assert_zero(wire));
        Self { circuit: Circuit::new(builder), claim, blocks }
    }

    /// Leaves it to the circuit to refuse a false `claim`.
    pub(crate) fn prove(&self, claim: Claim, transactions: &[&[u8]]) -> Result<Vec<u8>> {
        let needed: usize = transactions.iter().copied().map(blocks).sum();
        ensure!(needed <= BLOCKS, "the transactions do not fit in a leaf");
        let elements = transactions.iter().copied().flat_map(encode);
        let mut elements = elements.chain(iter::repeat(Element::ZERO));
        let mut flags = transactions.iter().flat_map(|transaction| {
            iter::repeat_n(false, blocks(transaction) - 1).chain(iter::once(true))
        });

        let mut witness = PartialWitness::new();
        witness.set_target_arr(&self.claim.to_vec(), &claim.to_vec())?;
        for block in &self.blocks {
            for (&wire, element) in block.elements.iter().zip(&mut elements) {
                witness.set_target(wire, element)?;
            }
            witness.set_bool_target(block.is_last, flags.next().unwrap_or(false))?;
        }
        self.circuit.prove(witness)
    }
}

fn append_if(
    builder: &mut Builder,
    condition: BoolTarget,
    domain: Domain,
    chain: HashOutTarget,
    hash: HashOutTarget,
) -> HashOutTarget {
    let longer = compress_in(builder, domain, chain, hash);
    array::from_fn(|n| builder.select(condition, longer.elements[n], chain.elements[n])).into()
}
