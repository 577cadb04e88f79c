//! Runs a block on top of its parent, under Osaka's rules, and makes its header.

use alloc::{vec, vec::Vec};

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, Header, Receipt, ReceiptEnvelope, TxEnvelope};
use alloy_eips::{Decodable2718, eip2935, eip7685::EMPTY_REQUESTS_HASH};
use alloy_primitives::{Address, B256, Bloom, Sealed, U256};
use alloy_trie::EMPTY_ROOT_HASH;
use revm::context::{BlockEnv, CfgEnv, ContextTr};
use revm::primitives::hardfork::SpecId;
use revm::state::{AccountInfo, Bytecode};
use revm::{Context, Database, ExecuteEvm, MainBuilder, MainContext, SystemCallEvm};

use crate::{Block, CHAIN_ID, Entry, Error, Hint, Preimages, State, transaction};

/// In gas. It keeps the EVM's memory below 48 MB, so 32-bit and 64-bit machines agree.
const MAX_GAS_LIMIT: u64 = 1 << 32;

/// A chain's latest header, and the state behind it.
#[derive(Debug)]
pub struct Chain<P> {
    head: Sealed<Header>,
    /// The hashes of the head's parent, its grandparent and so on, as far as they were needed.
    ancestors: Vec<B256>,
    state: State<P>,
}

impl<P: Preimages> Chain<P> {
    /// The chain that ends with the block whose hash is `head`.
    pub fn open(head: B256, mut preimages: P) -> Result<Self, Error> {
        let header: Header = alloy_rlp::decode_exact(preimages.get(head, Hint::Header)?)?;
        let (ancestors, state) =
            (vec![header.parent_hash], State::open(header.state_root, preimages));
        Ok(Self { head: Sealed::new_unchecked(header, head), ancestors, state })
    }

    /// The latest header.
    pub fn head(&self) -> &Sealed<Header> {
        &self.head
    }

    /// The chain with `block` on top.
    pub fn apply(mut self, block: &Block) -> Result<Self, Error> {
        let mut header = self.execute(block)?;
        header.state_root = self.state.root(&block.null_entries)?;
        self.ancestors.insert(0, self.head.hash());
        self.head = Sealed::new(header);
        Ok(self)
    }

    /// The entries that `block` reads or writes and leaves null. A node may keep leaves for some
    /// of them, which are then the block's [`Block::null_entries`].
    pub fn null_entries(mut self, block: &Block) -> Result<Vec<Entry>, Error> {
        self.execute(block)?;
        Ok(self.state.null_entries())
    }

    /// Runs the block, and returns its header without the state root.
    fn execute(&mut self, block: &Block) -> Result<Header, Error> {
        let mut header = self.next_header(block)?;
        let transactions = block.transactions.iter().map(|it| TxEnvelope::decode_2718_exact(it));
        let transactions =
            transactions.collect::<Result<Vec<_>, _>>().map_err(alloy_rlp::Error::from)?;

        let mut rules = CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(CHAIN_ID);
        // As in anvil, a transaction may use its whole block, which EIP-7825 would forbid.
        rules.tx_gas_limit_cap = Some(MAX_GAS_LIMIT);
        let context = Context::mainnet().with_cfg(rules).with_block(environment(&header));
        let mut evm = context.with_db(self).build_mainnet();

        let history =
            evm.system_call(eip2935::HISTORY_STORAGE_ADDRESS, header.parent_hash.into())?;
        evm.db_mut().state.commit(history.state)?;

        let (mut receipts, mut bloom) = (Vec::with_capacity(transactions.len()), Bloom::ZERO);
        for transaction in &transactions {
            let environment = transaction::environment(transaction)?;
            if environment.gas_limit > header.gas_limit - header.gas_used {
                return Err(Error::InvalidBlock("a transaction asks for more gas than is left"));
            }
            let outcome = evm.transact(environment)?;
            evm.db_mut().state.commit(outcome.state)?;
            header.gas_used += outcome.result.tx_gas_used();
            let receipt = Receipt {
                status: outcome.result.is_success().into(),
                cumulative_gas_used: header.gas_used,
                logs: outcome.result.into_logs(),
            };
            let receipt = receipt.with_bloom();
            bloom |= receipt.logs_bloom;
            receipts.push(ReceiptEnvelope::from_typed(transaction.tx_type(), receipt));
        }
        header.transactions_root = calculate_transaction_root(&transactions);
        header.receipts_root = calculate_receipt_root(&receipts);
        header.logs_bloom = bloom;
        Ok(header)
    }

    /// The fields that are known before the transactions have run. A rollup has no ommers,
    /// withdrawals, blobs, beacon chain or requests to one.
    fn next_header(&self, block: &Block) -> Result<Header, Error> {
        if block.timestamp < self.head.timestamp {
            return Err(Error::InvalidBlock("its time is before its parent's"));
        }
        if block.gas_limit > MAX_GAS_LIMIT {
            return Err(Error::InvalidBlock("its gas limit is over 2^32"));
        }
        let number = self.head.number.checked_add(1);
        Ok(Header {
            parent_hash: self.head.hash(),
            number: number.ok_or(Error::InvalidBlock("its number is over 64 bits"))?,
            timestamp: block.timestamp,
            beneficiary: block.beneficiary,
            gas_limit: block.gas_limit,
            base_fee_per_gas: Some(block.base_fee),
            mix_hash: block.prevrandao,
            ommers_hash: EMPTY_OMMER_ROOT_HASH,
            withdrawals_root: Some(EMPTY_ROOT_HASH),
            blob_gas_used: Some(0),
            excess_blob_gas: Some(0),
            parent_beacon_block_root: Some(B256::ZERO),
            requests_hash: Some(EMPTY_REQUESTS_HASH),
            ..Header::default()
        })
    }
}

/// The defaults are a difficulty of zero, and the least price of blob gas.
fn environment(header: &Header) -> BlockEnv {
    BlockEnv {
        number: U256::from(header.number),
        timestamp: U256::from(header.timestamp),
        beneficiary: header.beneficiary,
        gas_limit: header.gas_limit,
        basefee: header.base_fee_per_gas.unwrap_or_default(),
        prevrandao: Some(header.mix_hash),
        ..BlockEnv::default()
    }
}

impl<P: Preimages> Database for Chain<P> {
    type Error = Error;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Error> {
        self.state.info(address)
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Error> {
        self.state.code(hash)
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Error> {
        self.state.slot(address, slot)
    }

    /// revm asks only for one of the 256 blocks that end with the head.
    fn block_hash(&mut self, number: u64) -> Result<B256, Error> {
        let Some(index) = (self.head.number - number).checked_sub(1) else {
            return Ok(self.head.hash());
        };
        while self.ancestors.len() as u64 <= index {
            let oldest = self.ancestors[self.ancestors.len() - 1];
            let header = self.state.preimages.get(oldest, Hint::Header)?;
            self.ancestors.push(alloy_rlp::decode_exact::<Header>(header)?.parent_hash);
        }
        Ok(self.ancestors[index as usize])
    }
}
