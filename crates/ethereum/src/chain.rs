//! A connection to one Ethereum node.
//!
//! Every read of state names its block by hash. So several reads show one state, or fail, whatever
//! reorgs come between them.

use std::ops::RangeInclusive;

use alloy_consensus::Transaction as _;
use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{B256, Bytes};
use alloy_provider::Provider;
use alloy_rpc_types_eth::{Transaction as Mined, TransactionRequest};
use alloy_sol_types::{SolCall, SolEvent};
use coppice_proof::{Address, Keccak};

use crate::abi;
use crate::error::Error;
use crate::logs::{Events, Width};
use crate::node::Node;
use crate::url::NodeUrl;

/// An Ethereum node. Clones share its connections.
#[derive(Clone, Debug)]
pub struct Chain {
    pub(crate) node: Node,
    width: Width,
    id: u64,
}

/// A block's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its height.
    pub number: u64,
    /// Its hash.
    pub hash: Keccak,
    /// In seconds since 1970.
    pub time: u64,
    /// In wei for a unit of gas.
    pub base_fee: u64,
    /// The most gas that its transactions may take together.
    pub gas_limit: u64,
}

/// The transaction that has used a nonce, between the last state without it and the first with it.
pub(crate) struct NonceUse {
    pub(crate) before: Block,
    pub(crate) transaction: Mined,
    pub(crate) after: Block,
}

impl Chain {
    /// The id of anvil's chain, whose keys are public.
    pub const LOCAL_ID: u64 = 31_337;

    /// Asks the node nothing, so [`Chain::check_id`] must come before any answer is believed.
    pub fn new(url: &NodeUrl, id: u64) -> Result<Self, Error> {
        Ok(Self { node: Node::new(url)?, width: Width::default(), id })
    }

    /// Reaches the node, which must be on the `expected` chain if there is one.
    pub async fn connect(url: &NodeUrl, expected: Option<u64>) -> Result<Self, Error> {
        let chain = Self::new(url, expected.unwrap_or_default())?;
        match expected {
            Some(_) => chain.check_id().await.map(|()| chain),
            None => Ok(Self { id: chain.node.get_chain_id().await?, ..chain }),
        }
    }

    /// The chain's id.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Fails unless the node is on this chain.
    pub async fn check_id(&self) -> Result<(), Error> {
        let (expected, found) = (self.id, self.node.get_chain_id().await?);
        if found == expected { Ok(()) } else { Err(Error::WrongChain { expected, found }) }
    }

    /// The newest block, which a reorg may undo.
    pub async fn latest(&self) -> Result<Block, Error> {
        self.block(BlockNumberOrTag::Latest).await
    }

    /// The newest block that nothing can undo.
    pub async fn finalized(&self) -> Result<Block, Error> {
        self.block(BlockNumberOrTag::Finalized).await
    }

    /// Whether a contract is at this `address`.
    pub async fn has_code(&self, address: Address, at: Block) -> Result<bool, Error> {
        Ok(!self.code(address, at).await?.is_empty())
    }

    pub(crate) async fn code(&self, address: Address, at: Block) -> Result<Bytes, Error> {
        Ok(self.node.get_code_at(abi::address(address)).block_id(at.id()).await?)
    }

    /// How many transactions of this `sender` have been mined.
    pub async fn nonce(&self, sender: Address, at: Block) -> Result<u64, Error> {
        Ok(self.node.get_transaction_count(abi::address(sender)).block_id(at.id()).await?)
    }

    /// An account's ether, in wei.
    pub async fn ether(&self, owner: Address, at: Block) -> Result<u128, Error> {
        Ok(self.node.get_balance(abi::address(owner)).block_id(at.id()).await?.saturating_to())
    }

    /// What a `contract` answers to a `call` that changes nothing.
    pub async fn read<C: SolCall>(
        &self,
        contract: Address,
        call: C,
        at: Block,
    ) -> Result<C::Return, Error> {
        let request = TransactionRequest::default().to(abi::address(contract));
        let answer = self.node.call(request.input(call.abi_encode().into())).block(at.id()).await;
        let lacks = || {
            Error::WrongContract(format!(
                "the contract at {contract} has no {}; check the address",
                C::SIGNATURE
            ))
        };
        match answer.map_err(Error::from) {
            Ok(answer) if answer.is_empty() => Err(Error::NoContract(contract)),
            Ok(answer) => C::abi_decode_returns_validate(&answer).map_err(|_| lacks()),
            Err(Error::Reverted(_)) => Err(lacks()),
            Err(error) => Err(error),
        }
    }

    /// A `contract`'s events in these `blocks` whose first indexed field is among the `topics`, if any are named.
    pub fn events<E: SolEvent>(
        &self,
        contract: Address,
        topics: Vec<B256>,
        blocks: RangeInclusive<u64>,
    ) -> Events<'_, E> {
        Events::new((&self.node, &self.width), contract, topics, blocks)
    }

    /// Finds what has used a `sender`'s `nonce`, as a `finalized` block shows something to have. It needs no
    /// log, receipt or index of transactions, but the states around that block.
    pub(crate) async fn nonce_use(
        &self,
        sender: Address,
        nonce: u64,
        finalized: Block,
    ) -> Result<NonceUse, Error> {
        let lacks = || Error::Node(format!("it lacks the state in which nonce {nonce} was used"));
        let (mut low, mut before, mut after) = (0, None, finalized);
        while low < after.number {
            let middle = low.midpoint(after.number);
            let read = async {
                let block = self.block(middle.into()).await?;
                Ok((block, self.nonce(sender, block).await?))
            };
            match read.await {
                Ok((block, next)) if next > nonce => after = block,
                Ok((block, _)) => (low, before) = (middle + 1, Some(block)),
                // A node drops its oldest states first.
                Err(Error::Node(_)) => (low, before) = (middle + 1, None),
                Err(error) => return Err(error),
            }
        }
        let before = before.ok_or_else(lacks)?;
        let mut sent = self.transactions(after.number).await?.into_iter();
        let sent = sent.find(|it| (it.inner.signer(), it.nonce()) == (abi::address(sender), nonce));
        Ok(NonceUse { before, transaction: sent.ok_or_else(lacks)?, after })
    }

    /// Those of the block with this `number`.
    pub(crate) async fn transactions(&self, number: u64) -> Result<Vec<Mined>, Error> {
        let block = self.node.get_block_by_number(number.into()).full().await?;
        let block = block.ok_or_else(|| Error::Node(format!("it lacks block {number}")))?;
        Ok(block.into_transactions_vec())
    }

    async fn block(&self, tag: BlockNumberOrTag) -> Result<Block, Error> {
        let block = self.node.get_block_by_number(tag).await?;
        let header = block.ok_or_else(|| Error::Node(format!("it has no {tag} block")))?.header;
        Ok(Block {
            number: header.number,
            hash: abi::our_hash(header.hash),
            time: header.timestamp,
            base_fee: header.base_fee_per_gas.unwrap_or_default(),
            gas_limit: header.gas_limit,
        })
    }
}

impl Block {
    pub(crate) fn id(self) -> BlockId {
        BlockId::hash(abi::word(self.hash))
    }
}
