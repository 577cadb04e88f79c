//! What a dishonest prover or operator can change gives an error, or another block hash.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip4844, TxEnvelope};
use alloy_eips::{Decodable2718, Encodable2718};
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use coppice_evm::{Block, CHAIN_ID, Entry, Error, run};
use coppice_evm_batcher::{Leaf, Traffic};

use crate::blocks::with_probe;
use crate::probe::{ORDER, Probe, contextCall};
use crate::zkvm;

/// A leaf of one block that reads code, slots and an old header.
fn leaf() -> (Leaf, Probe) {
    let (anvil, mut probe) = with_probe();
    Traffic::mine(&anvil, &[probe.fill(0, 20, 1)]).unwrap();
    Traffic::mine(
        &anvil,
        &[probe.fill(18, 4, 2), probe.call(contextCall { blocksBack: U256::from(3) })],
    )
    .unwrap();
    (anvil.leaf(3..=3), probe)
}

fn run_changed(leaf: &Leaf, change: impl FnOnce(&mut Block)) -> Result<B256, Error> {
    let mut block: Block = alloy_rlp::decode_exact(&leaf.blocks[0]).unwrap();
    change(&mut block);
    zkvm::run(leaf.before, &[alloy_rlp::encode(block)], &leaf.witness)
}

#[test]
fn each_preimage_is_needed_and_cannot_be_altered() {
    let (leaf, _) = leaf();
    let preimages: Vec<Bytes> = alloy_rlp::decode_exact(&leaf.witness).unwrap();
    assert!(preimages.len() > 10);
    let run =
        |preimages: Vec<Bytes>| run(leaf.before.0, &leaf.blocks, &alloy_rlp::encode(preimages));
    for (index, preimage) in preimages.iter().enumerate() {
        let missing = Err(Error::MissingPreimage(keccak256(preimage)));
        let (mut fewer, mut altered) = (preimages.clone(), preimages.clone());
        fewer.remove(index);
        assert_eq!(run(fewer), missing);
        let mut bytes = preimage.to_vec();
        bytes[preimage.len() - 1] ^= 1;
        altered[index] = bytes.into();
        assert_eq!(run(altered), missing);
    }
    let mut more = preimages.clone();
    more.extend([Bytes::new(), preimages[0].clone(), "unused".into()]);
    assert_eq!(run(more), Ok(leaf.header.hash_slow().0));
}

#[test]
fn each_choice_of_the_sequencer_is_in_the_hash() {
    let (leaf, _) = leaf();
    let changes: [fn(&mut Block); 7] = [
        |block| block.timestamp += 1,
        |block| block.gas_limit += 1,
        |block| block.base_fee += 1,
        |block| block.prevrandao.0[0] ^= 1,
        |block| block.beneficiary = coppice_evm_batcher::Wallet::of_anvil().address,
        |block| block.transactions.truncate(1),
        |block| block.transactions.clear(),
    ];
    for change in changes {
        assert_ne!(run_changed(&leaf, change).unwrap(), leaf.header.hash_slow());
    }
    let elsewhere = run([1; 32], &leaf.blocks, &leaf.witness);
    assert_eq!(elsewhere, Err(Error::MissingPreimage([1; 32].into())));
    assert_eq!(run([1; 32], [[0; 0]; 0], &[]), Ok([1; 32]));
}

#[test]
fn invalid_blocks_have_no_hash() {
    let (leaf, probe) = leaf();
    let refusal = |change: &dyn Fn(&mut Block)| run_changed(&leaf, change).unwrap_err().to_string();
    assert!(refusal(&|block| block.timestamp = 0).contains("its time"));
    assert!(refusal(&|block| block.gas_limit = u64::MAX).contains("gas limit"));
    assert!(refusal(&|block| block.gas_limit = 3_010_000).contains("more gas than is left"));
    assert!(refusal(&|block| block.base_fee = u64::MAX).contains("basefee"));
    assert!(refusal(&|block| block.transactions.swap(0, 1)).contains("nonce"));
    assert!(
        refusal(&|block| block.transactions[1] = block.transactions[0].clone()).contains("nonce")
    );
    assert!(refusal(&|block| block.transactions[0].truncate(50)).contains("malformed"));
    for entry in [Entry::account(probe.address), Entry::slot(probe.address, U256::ONE)] {
        let outcome = run_changed(&leaf, |block| block.null_entries.push(entry));
        assert_eq!(outcome, Err(Error::NotNull(entry)));
    }
}

#[test]
fn transactions_with_bad_signatures_make_a_block_invalid() {
    let (leaf, probe) = leaf();
    let block: Block = alloy_rlp::decode_exact(&leaf.blocks[0]).unwrap();
    let first = TxEnvelope::decode_2718_exact(&block.transactions[0]).unwrap();
    let (unsigned, good) = (first.as_eip1559().unwrap().tx(), first.signature());
    let refusal = |signed: Bytes| {
        run_changed(&leaf, |block| block.transactions[0] = signed).unwrap_err().to_string()
    };
    let (r, s, v) = (good.r(), good.s(), good.v());
    for (r, s, v) in [
        (r, ORDER - s, !v),
        (U256::ZERO, s, v),
        (r, U256::ZERO, v),
        (U256::from(5), s, v),
        (ORDER, s, v),
    ] {
        let signed = TxEnvelope::from(unsigned.clone().into_signed(Signature::new(r, s, v)));
        assert!(refusal(signed.encoded_2718().into()).contains("signature is invalid"));
    }
    let elsewhere = TxEip1559 { chain_id: CHAIN_ID + 1, ..unsigned.clone() };
    assert!(refusal(probe.wallet.sign(elsewhere)).contains("chain ID"));
    let with_blobs = TxEip4844 { to: Address::ZERO, ..Default::default() };
    assert!(refusal(probe.wallet.sign(with_blobs)).contains("blobs"));
}
