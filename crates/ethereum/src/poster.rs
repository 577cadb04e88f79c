//! The one sender of transactions.
//!
//! A caller says which transaction is still wanted *at a block*, and the poster signs it under the
//! sender's nonce *at that block*. So one is in flight at most, a resend replaces it, and a restart,
//! a reorg or a rival needs no record: the next block says what is left. Only `finalized` ends the work.
//!
//! While anvil seals a block, it shows that block's state under the hash of the one before. So nothing is
//! sent on a look during which the nonce moved, and no refusal is believed at its first sight.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Signature, utils::format_ether};
use alloy_provider::Provider;
use coppice_proof::{Address, Keccak};
use coppice_protocol::Key;
use tokio::time::{Instant, sleep};

use crate::abi;
use crate::chain::{Block, Chain};
use crate::error::Error;
use crate::node::{PATIENCE, is_underpriced, pause_if_busy, persist};
use crate::offer::{Going, Offer, Price, gas_limit};
use crate::transaction::{Pin, Transaction};

/// A block that is being sealed can spoil two looks.
const LOOKS_BEFORE_GIVING_UP: u32 = 3;
/// The pause between two looks doubles from the first to the last while no block comes.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];

type Listener = Box<dyn Fn(&Progress) + Send + Sync>;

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
        /// Where the contract will be, if it creates one.
        contract: Option<Address>,
    },
    /// The node's pool does not take it, because it has another under that nonce or wants more.
    Rejected(String),
    /// The chain's base fee, in wei, is above the cap.
    TooDear(u64),
    /// This block shows the work done, and is not finalized yet.
    Mined(u64),
}

/// A transaction with its nonce, gas and price. Nothing more is asked of the node before it is sent.
#[derive(Debug)]
pub struct Draft {
    wanted: Transaction,
    gas_limit: u64,
    offer: Offer,
    /// How often a busy provider has turned it away.
    failures: u32,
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
    /// What it has handed to the node under the last nonce, by hash. The node may have taken any without a word.
    handed_over: BTreeMap<Keccak, Offer>,
    /// The last nonce under which the node has taken one.
    taken: Option<u64>,
    /// The hashes of the attempts at a transaction that may be carried out only once.
    sent: Vec<Keccak>,
    /// The block of the last look, and the sender's nonce as that look began.
    seen: (Keccak, u64),
    pause: Duration,
    /// When the looks began to fail, and how many of them have met a refusal.
    failing: Option<(Instant, u32)>,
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
            patience: PATIENCE,
            listeners: Vec::new(),
            told: None,
            offer: None,
            handed_over: BTreeMap::new(),
            taken: None,
            sent: Vec::new(),
            seen: (Keccak::ZERO, 0),
            pause: PAUSES[0],
            failing: None,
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
        let mut done_at = None;
        loop {
            let look = self.look(&wanted, &mut done_at).await;
            if let Some(finalized) = self.bear(look, Error::is_transient)?.flatten() {
                return Ok(finalized);
            }
            self.pause().await;
        }
    }

    /// Passes on the result of a `look`, but for a failure that may yet pass.
    pub fn bear<T, E>(
        &mut self,
        look: Result<T, E>,
        is_transient: impl Fn(&E) -> bool,
    ) -> Result<Option<T>, E> {
        let (since, refusals) = self.failing.take().unwrap_or((Instant::now(), 0));
        let error = match look {
            Ok(found) => return Ok(Some(found)),
            Err(error) => error,
        };
        let refusals = refusals + u32::from(!is_transient(&error));
        if refusals == LOOKS_BEFORE_GIVING_UP
            || is_transient(&error) && since.elapsed() > self.patience
        {
            return Err(error);
        }
        self.failing = Some((since, refusals));
        Ok(None)
    }

    /// Repeats an `attempt` at some reads while the node fails, within its patience.
    pub async fn persist<T, F>(&self, attempt: impl FnMut() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        persist(self.patience, attempt).await
    }

    /// Has a `transaction` carried out once, waits until that is finalized, and says under which nonce.
    pub async fn send(&mut self, transaction: Transaction) -> Result<u64, Error> {
        let (chain, sender, pin) = (&self.chain.clone(), self.sender(), &Pin::default());
        let pinned = &transaction.pinned(pin);
        let wanted = |at| async move {
            let next = chain.nonce(sender, at).await?;
            Ok(pin.get().is_none_or(|&nonce| next <= nonce).then(|| pinned.clone()))
        };
        self.sent.clear();
        let finalized = self.finish(wanted).await;
        let Some(&nonce) = pin.get() else {
            return Err(finalized.expect_err("it is wanted until it has been sent"));
        };
        let outcome = async {
            let finalized = finalized?;
            self.persist(|| self.has_succeeded(pinned, nonce, finalized)).await
        };
        match outcome.await {
            Ok(true) => Ok(nonce),
            Ok(false) => Err(Error::NonceUsed(nonce)),
            Err(error) => {
                let doubt = match pinned.to.is_create() {
                    true => format!("create the contract at {}", abi::address_under(sender, nonce)),
                    false => "be carried out".into(),
                };
                Err(Error::InDoubt(format!(
                    "{error}. The transaction under nonce {nonce} may still {doubt}, or have done so. \
                     Look before you repeat it"
                )))
            }
        }
    }

    /// Deploys a contract, and says where.
    pub async fn create(&mut self, code: &str, arguments: &[u8]) -> Result<Address, Error> {
        let nonce = self.send(Transaction::create(code, arguments)).await?;
        Ok(abi::address_under(self.sender(), nonce))
    }

    /// What became of a transaction that was `sent` under a `nonce` which a `finalized` block has used.
    async fn has_succeeded(
        &self,
        sent: &Transaction,
        nonce: u64,
        finalized: Block,
    ) -> Result<bool, Error> {
        let (chain, sender) = (&self.chain, self.sender());
        let contract = abi::address_under(sender, nonce);
        if sent.to.is_create() && !chain.has_code(contract, finalized).await? {
            return Ok(false);
        }
        for &hash in self.sent.iter().rev() {
            // A node that keeps no index of transactions answers with null, or with an error.
            if let Ok(Some(receipt)) = chain.node.get_transaction_receipt(abi::word(hash)).await {
                return Ok(receipt.status());
            }
        }
        let is_ours = sent.is_in(&chain.nonce_use(sender, nonce, finalized).await?.transaction);
        if is_ours && !sent.to.is_create() {
            return Err(Error::Node("it has no receipt".into()));
        }
        Ok(is_ours)
    }

    /// The sender's nonce at the latest block.
    pub async fn next_nonce(&self) -> Result<u64, Error> {
        self.persist(|| async { self.chain.nonce(self.sender(), self.chain.latest().await?).await })
            .await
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

    /// Begins a look, which may end in an [offer](Self::offer).
    pub async fn latest(&mut self) -> Result<Block, Error> {
        let latest = self.chain.latest().await?;
        if latest.hash != self.seen.0 {
            self.pause = (self.pause / 8).max(PAUSES[0]);
        }
        self.seen = (latest.hash, self.chain.nonce(self.sender(), latest).await?);
        Ok(latest)
    }

    /// Whether a transaction that it may have sent was still unmined at the [`latest`](Self::latest) block.
    pub fn has_offer(&self) -> bool {
        self.handed_over.values().any(|it| it.nonce == self.seen.1)
    }

    /// Has the next offer replace at once whatever it has sent under that nonce, at the price that this takes.
    pub fn retract(&mut self) {
        let dearest = self.handed_over.values().copied().reduce(|one, other| {
            let (fee, tip) =
                (one.price.fee.max(other.price.fee), one.price.tip.max(other.price.tip));
            Offer { price: Price { fee, tip }, ..one }
        });
        self.offer = dearest.map(|it| Offer { is_retracted: true, ..it });
    }

    /// Waits for a part of the time that the chain's blocks take to come.
    pub async fn pause(&mut self) {
        sleep(self.pause).await;
        self.pause = (self.pause * 2).min(PAUSES[1]);
    }

    /// Sends the transaction that is `wanted` at the [`latest`](Self::latest) block, unless the last may yet be mined.
    pub async fn offer(&mut self, wanted: &Transaction, latest: Block) -> Result<(), Error> {
        let mut next = self.draft(wanted, latest).await?;
        while let Some(draft) = next {
            next = self.hand_over(draft).await?;
        }
        Ok(())
    }

    /// The first half of an [offer](Self::offer), for a caller whose wish may end while the node is slow.
    pub async fn draft(
        &mut self,
        wanted: &Transaction,
        latest: Block,
    ) -> Result<Option<Draft>, Error> {
        let (sender, (seen, nonce)) = (self.sender(), self.seen);
        assert_eq!(seen, latest.hash, "the look began with this block");
        let last = self.offer.filter(|it| it.nonce == nonce);
        let is_pinned_elsewhere =
            wanted.pin.as_ref().and_then(|it| it.get()).is_some_and(|&only| only != nonce);
        if is_pinned_elsewhere || last.is_some_and(|it| it.is_fresh(latest.number)) {
            return Ok(None);
        }
        let gas = wanted.gas(&self.chain, sender, latest).await;
        let now = self.chain.node.get_transaction_count(abi::address(sender)).latest();
        if [self.chain.nonce(sender, latest).await?, now.await?] != [nonce; 2] {
            return Ok(None);
        }
        let gas_limit = gas_limit(gas?, latest.gas_limit);
        if u128::from(latest.base_fee) > self.most_fee {
            self.tell(Progress::TooDear(latest.base_fee));
            return Ok(None);
        }
        let price = self.price(gas_limit, last, latest).await?;
        let offer = Offer::new(nonce, latest.number, price);
        Ok(Some(Draft { wanted: wanted.clone(), gas_limit, offer, failures: 0 }))
    }

    /// Signs a `draft` and sends it once. If the provider is busy, it waits and gives the draft back.
    pub async fn hand_over(&mut self, mut draft: Draft) -> Result<Option<Draft>, Error> {
        let Draft { ref wanted, gas_limit, offer, .. } = draft;
        let (sender, Offer { nonce, price, .. }) = (self.sender(), offer);
        let signed = self.sign(TxEip1559 {
            chain_id: self.chain.id(),
            nonce: wanted.pin.as_ref().map_or(nonce, |it| *it.get_or_init(|| nonce)),
            gas_limit,
            max_fee_per_gas: price.fee,
            max_priority_fee_per_gas: price.tip,
            to: wanted.to,
            input: wanted.input.clone(),
            ..TxEip1559::default()
        });
        let (hash, is_pinned) = (abi::our_hash(*signed.tx_hash()), wanted.pin.is_some());
        // Noted first, since a node that gives no answer may have taken it.
        self.handed_over.retain(|_, it| it.nonce == nonce);
        self.handed_over.insert(hash, offer);
        if is_pinned && !self.sent.contains(&hash) {
            self.sent.push(hash);
        }
        let contract = wanted.to.is_create().then(|| abi::address_under(sender, nonce));
        self.tell(Progress::Sent { hash, nonce, fee: price.fee, is_pinned, contract });
        let Err(error) = self.chain.node.once.send_raw_transaction(&signed.encoded_2718()).await
        else {
            (self.offer, self.taken) = (Some(offer), Some(nonce));
            return Ok(None);
        };
        draft.failures += 1;
        if let Some(pause) = pause_if_busy(&error, draft.failures) {
            sleep(pause).await;
            return Ok(Some(draft));
        }
        match Error::from(error) {
            Error::Node(reason) => self.note_refusal(offer, reason).await.map(|()| None),
            error => Err(error),
        }
    }

    /// Notes the `offer` if a pool has weighed it, and fails unless a pool has something under its nonce.
    async fn note_refusal(&mut self, mut offer: Offer, reason: String) -> Result<(), Error> {
        let (node, last) = (&self.chain.node, self.offer.filter(|it| it.nonce == offer.nonce));
        let pending = node.get_transaction_count(abi::address(self.sender())).pending().await?;
        let (is_pooled, is_underpriced) = (pending > offer.nonce, is_underpriced(&reason));
        // Unless it would have replaced the last, the rival may be that. And a pool that has taken one of
        // its own has either that, or a dearer one, which is mined no later.
        offer.is_outbid = is_pooled
            && is_underpriced
            && self.taken != Some(offer.nonce)
            && last.is_none_or(|it| offer.price.replaces(it.price));
        offer.is_unpooled = !is_pooled;
        if is_pooled || is_underpriced {
            self.offer = Some(offer);
            self.tell(Progress::Rejected(reason.clone()));
        }
        is_pooled.then_some(()).ok_or(Error::Node(format!("it refuses the transaction: {reason}")))
    }

    /// What to offer after the `last`, within the cap and the sender's means.
    async fn price(&self, gas: u64, last: Option<Offer>, at: Block) -> Result<Price, Error> {
        let (sender, base_fee) = (self.sender(), u128::from(at.base_fee));
        let going = Going { base_fee, tip: self.chain.node.get_max_priority_fee_per_gas().await? };
        let balance = self.chain.ether(sender, at).await?;
        let affordable = balance / u128::from(gas.max(1));
        if affordable <= base_fee {
            let needed = format_ether(going.price().fee.saturating_mul(gas.into()));
            return Err(Error::NoEther { sender, balance: format_ether(balance), needed });
        }
        Ok(Price::after(last, going, self.most_fee.min(affordable)))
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
            Self::Sent { hash, nonce, fee, contract, .. } => write!(
                formatter,
                "sending transaction {hash} under nonce {nonce}, at up to {:.2} gwei{}",
                gwei(*fee),
                contract.map(|it| format!(", to create {it}")).unwrap_or_default()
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
