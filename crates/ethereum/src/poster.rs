//! The one sender of transactions.
//!
//! A caller says which transaction is still wanted *at a block*, and the poster signs it under the
//! sender's nonce *at that block*. So one is in flight at most, a resend replaces it, and a restart,
//! a reorg or a rival needs no record: the next block says what is left. Only `finalized` ends the work.

use std::fmt;
use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Bytes, Signature, TxKind, utils::format_ether};
use alloy_provider::Provider;
use alloy_rpc_types_eth::TransactionRequest;
use alloy_sol_types::SolCall;
use coppice_proof::{Address, Keccak};
use coppice_protocol::Key;
use tokio::time::{Instant, sleep};

use crate::abi;
use crate::chain::{Block, Chain};
use crate::error::Error;

/// A transaction that has waited for so many blocks is replaced by a dearer one.
const BLOCKS_BEFORE_RAISE: u64 = 3;
/// The most gas that a transaction may have (EIP-7825).
const MOST_GAS: u64 = 1 << 24;
/// The pause between two looks doubles from the first to the last while no block comes.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];

type Listener = Box<dyn Fn(&Progress) + Send + Sync>;

/// A call, or the creation of a contract.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    to: TxKind,
    input: Bytes,
    only_under: Option<u64>,
}

/// A transaction that has succeeded, and is finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// Its hash.
    pub hash: Keccak,
    /// The block that has it.
    pub block: u64,
    /// The gas that it took.
    pub gas: u64,
    /// The contract that it created.
    pub contract: Option<Address>,
}

/// What a poster has just done, or waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The node has been given a transaction.
    Sent {
        /// Its hash.
        hash: Keccak,
        /// Its nonce.
        nonce: u64,
        /// The most that it pays for a unit of gas, in wei.
        fee: u128,
        /// Whether it is signed under no other nonce, since it could be carried out twice.
        is_pinned: bool,
    },
    /// The node's pool does not take it, perhaps because it has a dearer one under that nonce.
    Rejected(String),
    /// The chain's base fee, in wei, is above the cap.
    TooDear(u64),
    /// This block shows the work done, and is not finalized yet.
    Mined(u64),
}

/// Sends one key's transactions. Two posters with one key replace each other's.
pub struct Poster {
    chain: Chain,
    key: Key,
    most_fee: u128,
    patience: Duration,
    listeners: Vec<Listener>,
    told: Option<Progress>,
    offer: Option<Offer>,
    /// The hashes of the attempts at a transaction that may be carried out only once.
    sent: Vec<Keccak>,
    /// The block of the last look, and the pause after it.
    pace: (Keccak, Duration),
}

/// The latest transaction that was sent.
#[derive(Clone, Copy)]
struct Offer {
    nonce: u64,
    block: u64,
    fee: u128,
    tip: u128,
}

impl Transaction {
    /// A call of the contract that it goes `to`, or else a creation.
    pub fn new(to: Option<Address>, input: Vec<u8>) -> Self {
        Self { to: to.map(abi::address).into(), input: input.into(), only_under: None }
    }

    /// A `call` of a `contract`.
    pub fn call(contract: Address, call: &impl SolCall) -> Self {
        Self::new(Some(contract), call.abi_encode())
    }

    /// The creation of a contract from its `bytecode`, in hexadecimal, and its constructor's `arguments`.
    pub fn create(bytecode: &str, arguments: &[u8]) -> Self {
        Self::new(None, [&abi::bytecode::decode(bytecode), arguments].concat())
    }

    /// The gas that it takes after this block, unless it would revert.
    pub async fn gas(&self, chain: &Chain, sender: Address, at: Block) -> Result<u64, Error> {
        Ok(chain.node.estimate_gas(self.request(sender)).block(at.id()).await?)
    }

    /// Fails if it would revert after this block.
    pub(crate) async fn try_out(
        &self,
        chain: &Chain,
        sender: Address,
        at: Block,
    ) -> Result<(), Error> {
        Ok(chain.node.call(self.request(sender)).block(at.id()).await.map(drop)?)
    }

    fn request(&self, sender: Address) -> TransactionRequest {
        let request = TransactionRequest { to: Some(self.to), ..TransactionRequest::default() };
        request.from(abi::address(sender)).input(self.input.clone().into())
    }

    /// For one that the contract would carry out twice. Signed under one `nonce` only, it cannot be.
    pub(crate) fn only_under(self, nonce: u64) -> Self {
        Self { only_under: Some(nonce), ..self }
    }
}

impl Poster {
    /// The usual cap on the price of a unit of gas, in wei.
    pub const MOST_FEE: u128 = 200_000_000_000;

    /// With the usual cap, and a minute's patience for a node that fails.
    pub fn new(chain: Chain, key: Key) -> Self {
        Self {
            chain,
            key,
            most_fee: Self::MOST_FEE,
            patience: Duration::from_mins(1),
            listeners: Vec::new(),
            told: None,
            offer: None,
            sent: Vec::new(),
            pace: (Keccak::ZERO, PAUSES[0]),
        }
    }

    /// Pays at most so many wei for a unit of gas, and waits while the chain wants more.
    pub fn with_most_fee(self, most_fee: u128) -> Self {
        Self { most_fee, ..self }
    }

    /// Gives up once the node has failed for so long without a break.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Also tells this `listener` of each step, once.
    pub fn telling(mut self, listener: impl Fn(&Progress) + Send + Sync + 'static) -> Self {
        self.listeners.push(Box::new(listener));
        self
    }

    /// How long a node may fail.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The node that it sends to.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Who pays for the gas.
    pub fn sender(&self) -> Address {
        self.key.address()
    }

    /// Sends what is `wanted` at the latest block until nothing is, and returns a finalized block at
    /// which nothing is. That block is no older than the first at which the work was seen done.
    pub async fn finish<F>(&mut self, wanted: impl Fn(Block) -> F) -> Result<Block, Error>
    where
        F: Future<Output = Result<Option<Transaction>, Error>>,
    {
        let (mut done_at, mut answered) = (None, Instant::now());
        loop {
            match self.look(&wanted, &mut done_at).await {
                Ok(Some(finalized)) => return Ok(finalized),
                Ok(None) => answered = Instant::now(),
                Err(error) if error.is_transient() && answered.elapsed() < self.patience => {}
                Err(error) => return Err(error),
            }
            self.pause().await;
        }
    }

    /// Has a `transaction` carried out once, as the sender's next, and waits until that is finalized.
    pub async fn send(&mut self, transaction: Transaction) -> Result<Receipt, Error> {
        let (chain, sender, nonce) = (&self.chain.clone(), self.sender(), self.next_nonce().await?);
        let pinned = &transaction.only_under(nonce);
        let wanted = |at| async move {
            Ok((chain.nonce(sender, at).await? <= nonce).then(|| pinned.clone()))
        };
        self.sent.clear();
        self.finish(wanted).await?;
        for &hash in self.sent.iter().rev() {
            let receipt = chain.node.get_transaction_receipt(abi::word(hash)).await?;
            let Some(receipt) = receipt.filter(|it| it.status()) else { continue };
            let (block, gas) = (receipt.block_number.unwrap_or_default(), receipt.gas_used);
            let contract = receipt.contract_address.map(abi::our_address);
            return Ok(Receipt { hash, block, gas, contract });
        }
        Err(Error::NonceUsed(nonce))
    }

    /// Deploys a contract, and says where.
    pub async fn create(&mut self, code: &str, arguments: &[u8]) -> Result<Address, Error> {
        let receipt = self.send(Transaction::create(code, arguments)).await?;
        receipt.contract.ok_or_else(|| Error::Node("its receipt names no contract".into()))
    }

    /// The sender's nonce at the latest block.
    pub async fn next_nonce(&self) -> Result<u64, Error> {
        self.chain.nonce(self.sender(), self.chain.latest().await?).await
    }

    async fn look<F>(
        &mut self,
        wanted: &impl Fn(Block) -> F,
        done_at: &mut Option<u64>,
    ) -> Result<Option<Block>, Error>
    where
        F: Future<Output = Result<Option<Transaction>, Error>>,
    {
        let latest = self.latest().await?;
        if let Some(transaction) = wanted(latest).await? {
            *done_at = None;
            return self.offer(&transaction, latest).await.map(|()| None);
        }
        let (done_at, finalized) =
            (*done_at.get_or_insert(latest.number), self.chain.finalized().await?);
        if finalized.number >= done_at && wanted(finalized).await?.is_none() {
            return Ok(Some(finalized));
        }
        self.tell(Progress::Mined(done_at));
        Ok(None)
    }

    /// The latest block, which also sets the next [pause](Self::pause).
    pub async fn latest(&mut self) -> Result<Block, Error> {
        let latest = self.chain.latest().await?;
        if latest.hash != self.pace.0 {
            self.pace = (latest.hash, (self.pace.1 / 8).max(PAUSES[0]));
        }
        Ok(latest)
    }

    /// Waits for about as long as the chain's blocks take to come.
    pub async fn pause(&mut self) {
        sleep(self.pace.1).await;
        self.pace.1 = (self.pace.1 * 2).min(PAUSES[1]);
    }

    /// Sends the `transaction` that is wanted at the `latest` block, unless the last may yet be mined.
    pub async fn offer(&mut self, wanted: &Transaction, latest: Block) -> Result<(), Error> {
        let (sender, base_fee) = (self.sender(), u128::from(latest.base_fee));
        let nonce = self.chain.nonce(sender, latest).await?;
        let last = self.offer.filter(|it| it.nonce == nonce);
        let is_early =
            last.is_some_and(|it| latest.number.abs_diff(it.block) < BLOCKS_BEFORE_RAISE);
        if is_early || wanted.only_under.is_some_and(|only| only != nonce) {
            return Ok(());
        }
        let gas = wanted.gas(&self.chain, sender, latest).await?;
        if base_fee > self.most_fee {
            self.tell(Progress::TooDear(latest.base_fee));
            return Ok(());
        }
        let gas_limit = (gas + gas / 4).min(MOST_GAS);
        let going_tip = self.chain.node.get_max_priority_fee_per_gas().await?;
        let (going_fee, balance) =
            (going_tip.saturating_add(2 * base_fee), self.chain.ether(sender, latest).await?);
        let affordable = balance / u128::from(gas_limit.max(1));
        if affordable <= base_fee {
            let needed = format_ether(going_fee.saturating_mul(gas_limit.into()));
            return Err(Error::NoEther { sender, balance: format_ether(balance), needed });
        }
        let raised = |old: u128| old + old / 4 + 1;
        let fee =
            going_fee.max(last.map_or(0, |it| raised(it.fee))).min(self.most_fee).min(affordable);
        let tip = going_tip.max(last.map_or(0, |it| raised(it.tip))).min(fee);
        let signed = self.sign(TxEip1559 {
            chain_id: self.chain.id(),
            nonce,
            gas_limit,
            max_fee_per_gas: fee,
            max_priority_fee_per_gas: tip,
            to: wanted.to,
            input: wanted.input.clone(),
            ..TxEip1559::default()
        });
        // Noted first, since a node that gives no answer may have taken it.
        let hash = abi::our_hash(*signed.tx_hash());
        self.sent.extend(wanted.only_under.map(|_| hash));
        self.tell(Progress::Sent { hash, nonce, fee, is_pinned: wanted.only_under.is_some() });
        match self
            .chain
            .node
            .send_raw_transaction(&signed.encoded_2718())
            .await
            .map_err(Error::from)
        {
            Ok(_) => {}
            Err(Error::Node(reason)) => self.tell(Progress::Rejected(reason)),
            Err(error) => return Err(error),
        }
        self.offer = Some(Offer { nonce, block: latest.number, fee, tip });
        Ok(())
    }

    fn sign(&self, unsigned: TxEip1559) -> TxEnvelope {
        let signature = self.key.sign_digest(unsigned.signature_hash().0);
        let signature = Signature::from_raw_array(&signature.0).expect("its v is 27 or 28");
        unsigned.into_signed(signature).into()
    }

    fn tell(&mut self, progress: Progress) {
        let kind = std::mem::discriminant;
        let is_news = match &progress {
            Progress::TooDear(_) => self.told.as_ref().map(kind) != Some(kind(&progress)),
            _ => self.told.as_ref() != Some(&progress),
        };
        if is_news {
            self.listeners.iter().for_each(|listener| listener(&progress));
            self.told = Some(progress);
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let gwei = |wei: u128| wei as f64 / 1e9;
        match self {
            Self::Sent { hash, nonce, fee, .. } => write!(
                formatter,
                "sending transaction {hash} under nonce {nonce}, at up to {:.2} gwei",
                gwei(*fee)
            ),
            Self::Rejected(reason) => write!(formatter, "the node does not take it yet: {reason}"),
            Self::TooDear(fee) => write!(
                formatter,
                "waiting: gas costs {:.2} gwei, which is above the cap",
                gwei((*fee).into())
            ),
            Self::Mined(block) => write!(formatter, "waiting until block {block} is finalized"),
        }
    }
}
