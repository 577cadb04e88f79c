//! Removals, which anvil 1.7 never makes, against a node that follows Ethereum's rules for them.
//!
//! That node is revm's own state cache, with tries that `alloy-trie` builds from every leaf.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{Header, Receipt, ReceiptEnvelope, Transaction, TxEnvelope};
use alloy_eips::{Decodable2718, eip7685::EMPTY_REQUESTS_HASH};
use alloy_primitives::{Address, B256, Bytes, Sealed, U256, keccak256};
use alloy_trie::{EMPTY_ROOT_HASH, HashBuilder, Nibbles, TrieAccount, proof::ProofRetainer};
use anyhow::Result;
use coppice_evm::{Block, CHAIN_ID, Entry};
use coppice_evm_batcher::{Archive, MinedBlock, Wallet, gather};
use revm::context::{CfgEnv, TxEnv};
use revm::database::{CacheState, PlainAccount, State};
use revm::primitives::hardfork::SpecId;
use revm::state::AccountInfo;
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext};

use crate::probe::{Probe, createAndDestroyCall};
use crate::zkvm;

type Accounts = BTreeMap<Address, PlainAccount>;

struct Reference {
    cache: CacheState,
    head: Sealed<Header>,
    history: HashMap<B256, (Header, Accounts)>,
    /// Proofs of keys that can only have come from the search for a sibling branch.
    searched: AtomicUsize,
}

/// The root of these leaves, and the proof of one path.
fn trie(leaves: impl Iterator<Item = (B256, Vec<u8>)>, target: B256) -> (B256, Vec<Bytes>) {
    let retainer = ProofRetainer::from_iter([Nibbles::unpack(target)]);
    let mut builder = HashBuilder::default().with_proof_retainer(retainer);
    for (path, value) in BTreeMap::from_iter(leaves) {
        builder.add_leaf(Nibbles::unpack(path), &value);
    }
    (builder.root(), builder.take_proof_nodes().into_inner().into_values().collect())
}

fn storage_trie(account: &PlainAccount, target: B256) -> (B256, Vec<Bytes>) {
    let slots = account.storage.iter().filter(|(_, value)| !value.is_zero());
    trie(
        slots.map(|(slot, value)| (keccak256(B256::from(*slot)), alloy_rlp::encode(value))),
        target,
    )
}

fn state_trie(accounts: &Accounts, target: B256) -> (B256, Vec<Bytes>) {
    let leaves = accounts.iter().map(|(address, account)| {
        let AccountInfo { nonce, balance, code_hash, .. } = account.info;
        let storage_root = storage_trie(account, B256::ZERO).0;
        (
            keccak256(address),
            alloy_rlp::encode(TrieAccount { nonce, balance, storage_root, code_hash }),
        )
    });
    trie(leaves, target)
}

impl Reference {
    /// With these empty accounts, as were left from before EIP-161.
    fn new(empty: &[Address]) -> Self {
        let mut cache = CacheState::new();
        cache.insert_account(
            Wallet::of_anvil().address,
            AccountInfo::from_balance(U256::from(u128::MAX)),
        );
        empty.iter().for_each(|address| cache.insert_account(*address, AccountInfo::default()));
        let (head, history, searched) = (Sealed::new(Header::default()), HashMap::new(), 0.into());
        let mut reference = Self { cache, head, history, searched };
        reference.seal(Header {
            gas_limit: 30_000_000,
            base_fee_per_gas: Some(0),
            withdrawals_root: Some(EMPTY_ROOT_HASH),
            blob_gas_used: Some(0),
            excess_blob_gas: Some(0),
            parent_beacon_block_root: Some(B256::ZERO),
            requests_hash: Some(EMPTY_REQUESTS_HASH),
            ..Header::default()
        });
        reference
    }

    fn seal(&mut self, mut header: Header) {
        let accounts = self.cache.trie_account().into_iter();
        let accounts = Accounts::from_iter(accounts.map(|(address, it)| (address, it.clone())));
        header.state_root = state_trie(&accounts, B256::ZERO).0;
        self.head = Sealed::new(header.clone());
        self.history.insert(self.head.hash(), (header, accounts));
    }

    /// The transactions are all from anvil's first account, and make no logs.
    fn mine(&mut self, transactions: Vec<Bytes>) -> MinedBlock {
        let rules = CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(CHAIN_ID);
        let mut state = State::builder().with_cached_prestate(self.cache.clone()).build();
        let mut evm = Context::mainnet().with_cfg(rules).with_db(&mut state).build_mainnet();
        let decoded = Vec::from_iter(
            transactions.iter().map(|it| TxEnvelope::decode_2718_exact(it).unwrap()),
        );
        let (mut receipts, mut gas_used) = (Vec::new(), 0);
        for it in &decoded {
            let environment = TxEnv::builder()
                .caller(Wallet::of_anvil().address)
                .chain_id(it.chain_id())
                .nonce(it.nonce())
                .kind(it.kind())
                .value(it.value())
                .data(it.input().clone())
                .gas_limit(it.gas_limit())
                .gas_price(it.effective_gas_price(Some(0)));
            let result = evm.transact_commit(environment.build().unwrap()).unwrap();
            assert!(result.is_success());
            gas_used += result.tx_gas_used();
            let receipt =
                Receipt { status: true.into(), cumulative_gas_used: gas_used, logs: vec![] };
            receipts.push(ReceiptEnvelope::Eip1559(receipt.with_bloom()));
        }
        drop(evm);
        self.cache = state.cache;
        self.seal(Header {
            parent_hash: self.head.hash(),
            number: self.head.number + 1,
            transactions_root: calculate_transaction_root(&decoded),
            receipts_root: calculate_receipt_root(&receipts),
            gas_used,
            ..self.head.inner().clone()
        });
        let block = Block { gas_limit: self.head.gas_limit, transactions, ..Block::default() };
        MinedBlock { header: self.head.clone(), block }
    }

    fn assert_replays(&self, blocks: &[MinedBlock]) {
        for block in blocks.chunks(1) {
            let leaf = gather(self, block).unwrap();
            let after = coppice_evm::run(leaf.before.0, &leaf.blocks, &leaf.witness);
            assert_eq!(after, Ok(block[0].header.hash().0));
            let published: Block = alloy_rlp::decode_exact(&leaf.blocks[0]).unwrap();
            assert_eq!(published.null_entries, []);
        }
        // Without the first block the leaf starts from a full trie, and its witness has the siblings.
        let leaf = gather(self, &blocks[1..]).unwrap();
        assert_eq!(zkvm::run(leaf.before, &leaf.blocks, &leaf.witness), Ok(self.head.hash()));
    }
}

impl Archive for Reference {
    fn encoded_header(&self, block: B256) -> Result<Bytes> {
        Ok(alloy_rlp::encode(&self.history[&block].0).into())
    }

    fn code(&self, block: B256, address: Address) -> Result<Bytes> {
        Ok(self.history[&block].1[&address].info.code.clone().unwrap().original_bytes())
    }

    fn proof(&self, block: B256, entry: Entry) -> Result<Vec<Bytes>> {
        let key = entry.slot.unwrap_or(entry.address.into_word());
        let is_counter = !key.is_zero() && key[..24] == [0; 24];
        self.searched.fetch_add(is_counter.into(), Ordering::Relaxed);
        let accounts = &self.history[&block].1;
        let mut nodes = state_trie(accounts, keccak256(entry.address)).1;
        if let (Some(account), Some(slot)) = (accounts.get(&entry.address), entry.slot) {
            nodes.extend(storage_trie(account, keccak256(slot)).1);
        }
        Ok(nodes)
    }
}

#[test]
fn cleared_slots_are_removed_until_the_storage_is_empty() {
    let (mut node, (mut probe, deployment)) = (Reference::new(&[]), Probe::new());
    let mut blocks = vec![node.mine(vec![deployment, probe.fill(0, 96, 1), probe.fill(96, 96, 1)])];
    // Some blocks add a slot too, which can land where a removal leaves a gap.
    for first in (0..192).step_by(4) {
        blocks.push(
            node.mine(vec![probe.fill(first, 4, 0), probe.fill(200 + first, first % 8 / 4, 1)]),
        );
    }
    blocks.push(node.mine(vec![probe.fill(200, 192, 0)]));
    node.assert_replays(&blocks);
    assert_eq!(
        storage_trie(&node.history[&node.head.hash()].1[&probe.address], B256::ZERO).0,
        EMPTY_ROOT_HASH
    );
    assert!(node.searched.into_inner() > 0, "no removal had a branch for a sibling");
}

#[test]
fn empty_accounts_are_removed_when_touched() {
    let empty = Vec::from_iter((0..96u8).map(|number| Address::from_word(keccak256([number]))));
    let (mut node, (mut probe, deployment)) = (Reference::new(&empty), Probe::new());
    let heir = Address::repeat_byte(1);
    let mut blocks = vec![node.mine(vec![deployment, probe.call(createAndDestroyCall { heir })])];
    for touched in empty.chunks(4) {
        blocks.push(node.mine(touched.iter().map(|address| probe.send(*address, 0, [])).collect()));
    }
    node.assert_replays(&blocks);
    // The sender, the probe and the beneficiary.
    assert_eq!(node.history[&node.head.hash()].1.len(), 3);
    assert!(node.searched.into_inner() > 0, "no removal had a branch for a sibling");
}
