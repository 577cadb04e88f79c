//! Putting tokens into the bridge.
//!
//! The contract would take a deposit twice, so it is only ever signed under one nonce. Whether it
//! happened is then read from the states around the block that used the nonce, or else from the
//! bridge's logs, checked against its state. If the node has neither, that stays unknown.

use std::sync::OnceLock;

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use alloy_rpc_types_eth::Transaction as Mined;
use alloy_sol_types::SolCall;
use coppice_market::{Amount, BridgeContract, DEAD_ADDRESS, Inflow};
use coppice_proof::Address;

use crate::abi::{self, Bridge, Token};
use crate::bridge::BridgeReader;
use crate::chain::{Block, NonceUse};
use crate::error::Error;
use crate::logs::lacking;
use crate::poster::Poster;
use crate::token::token_balance;
use crate::transaction::{Pin, Transaction};

/// Each takes about 45,000 gas.
const DEPOSITS_AT_ONCE: usize = 200;

/// A deposit that is finalized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deposited {
    /// What the market will credit.
    pub inflow: Inflow,
    /// The block that has it.
    pub block: u64,
}

/// Deposits the sender's tokens for an `account`, and allows the bridge to take just so many first.
///
/// With the `nonce` of an earlier attempt's deposit, it finishes that one, and makes no second.
pub async fn deposit(
    poster: &mut Poster,
    bridge: &BridgeReader,
    account: Address,
    amount: Amount,
    nonce: Option<u64>,
) -> Result<Deposited, Error> {
    // A reorg may have undone the two allowances before it.
    if let Some(nonce) = nonce
        && nonce > poster.next_nonce().await? + 2
    {
        return Err(Error::Refused(format!("the sender has not reached nonce {nonce}")));
    }
    Deposit::make(poster, bridge, &[(account, amount)], nonce).await
}

/// Deposits the sender's tokens for each of these accounts, with many in one transaction.
pub async fn deposit_each(
    poster: &mut Poster,
    bridge: &BridgeReader,
    credits: &[(Address, Amount)],
) -> Result<(), Error> {
    for credits in credits.chunks(DEPOSITS_AT_ONCE) {
        Deposit::make(poster, bridge, credits, None).await?;
    }
    Ok(())
}

/// The deposits of one transaction.
struct Deposit<'a> {
    bridge: &'a BridgeReader,
    sender: Address,
    credits: &'a [(Address, Amount)],
    nonce: Pin,
    /// What any run would send for them.
    call: Transaction,
    /// What this run sends, unless it finishes an earlier one's.
    own: Option<Transaction>,
}

impl Deposit<'_> {
    /// Returns the first of them.
    async fn make(
        poster: &mut Poster,
        bridge: &BridgeReader,
        credits: &[(Address, Amount)],
        nonce: Option<u64>,
    ) -> Result<Deposited, Error> {
        let BridgeContract { address, token, .. } = bridge.contract();
        for &(account, amount) in credits {
            if [Address::ZERO, DEAD_ADDRESS, address, token].contains(&account) {
                return Err(Error::Refused(format!("nobody could spend a deposit for {account}")));
            }
            if amount == Amount::ZERO {
                return Err(Error::Refused("a deposit needs an amount above zero".into()));
            }
        }
        let encode = |&(account, Amount(amount))| {
            Bridge::depositCall { account: abi::address(account), amount }.abi_encode()
        };
        let call = bridge.transaction(credits.iter().map(encode).collect());
        let own = nonce.is_none().then(|| call.marked());
        let nonce = Pin::new(nonce.map_or_else(OnceLock::new, OnceLock::from));
        let deposit = Deposit { bridge, sender: poster.sender(), credits, nonce, call, own };
        let finalized = poster.finish(|at| deposit.wanted(at)).await?;
        let nonce = *deposit.nonce.get().expect("nothing is wanted only once it has a nonce");
        let find = || async {
            match deposit.in_states(nonce, finalized).await {
                Err(error) if error.is_transient() => deposit.in_logs(nonce).await,
                found => found,
            }
        };
        let (made, mined) = poster.persist(find).await?.ok_or(Error::NonceUsed(nonce))?;
        if deposit.own.is_some_and(|it| !it.is_in(&mined)) {
            return Err(Error::Twin { nonce, deposit: made.inflow.number });
        }
        Ok(made)
    }

    async fn wanted(&self, at: Block) -> Result<Option<Transaction>, Error> {
        let Self { bridge, sender, credits, .. } = *self;
        let amount = credits.iter().fold(Amount::ZERO, |sum, it| sum.saturating_add(it.1));
        let (chain, BridgeContract { address, token, unit, .. }) =
            (bridge.chain(), bridge.contract());
        let next = chain.nonce(sender, at).await?;
        if self.nonce.get().is_some_and(|&nonce| next > nonce) {
            return Ok(None);
        }
        let (tokens, spender) = (u128::from(amount.0) * u128::from(unit), abi::address(address));
        let balance = token_balance(chain, token, sender, at).await?;
        if balance < tokens {
            return Err(Error::Refused(format!(
                "{sender} has enough of the token at {token} for a deposit of {}, and not of {amount}",
                balance / u128::from(unit)
            )));
        }
        let allowance = Token::allowanceCall { owner: abi::address(sender), spender };
        let allowed = chain.read(token, allowance, at).await?;
        if allowed < U256::from(tokens) {
            self.check_room(amount, at).await?;
            // Some tokens change an allowance only from or to zero.
            let amount = if allowed.is_zero() { U256::from(tokens) } else { U256::ZERO };
            return Ok(Some(Transaction::call(token, &Token::approveCall { spender, amount })));
        }
        if let Some(nonce) = self.nonce.get().filter(|&&nonce| nonce > next) {
            return Err(Error::Refused(format!("the sender has not reached nonce {nonce}")));
        }
        Ok(Some(self.own.as_ref().unwrap_or(&self.call).clone().pinned(&self.nonce)))
    }

    /// The contract would refuse too, but only after an allowance has cost gas.
    async fn check_room(&self, amount: Amount, at: Block) -> Result<(), Error> {
        if self.bridge.live_state(at).await?.is_frozen {
            return Err(Error::Refused("the bridge is frozen, and only pays out".into()));
        }
        let room = self.bridge.terms(at).await?.cap.saturating_sub(self.bridge.held(at).await?);
        if amount > room {
            let advice = format!(
                "the bridge has room for {room} under its cap, which its guardian can raise"
            );
            return Err(Error::Refused(advice));
        }
        Ok(())
    }

    /// The first of them with its transaction, unless the one under the `nonce` was another, or failed.
    async fn in_states(
        &self,
        nonce: u64,
        finalized: Block,
    ) -> Result<Option<(Deposited, Mined)>, Error> {
        let (bridge, sender, (account, amount)) = (self.bridge, self.sender, self.credits[0]);
        let NonceUse { before, transaction, after } =
            bridge.chain().nonce_use(sender, nonce, finalized).await?;
        let count = |at| bridge.read(Bridge::inboxCountCall, at);
        let (first, last) = (count(before).await? + 1, count(after).await?);
        let BridgeContract { token, unit, .. } = bridge.contract();
        let tokens = |at| token_balance(bridge.chain(), token, sender, at);
        let spent = tokens(before).await?.saturating_sub(tokens(after).await?);
        let (mut previous, mut equals) = (bridge.inbox_hash(first - 1, after).await?, Vec::new());
        for number in first..=last {
            let inflow = Inflow { number, previous, account, amount, time: after.time };
            previous = bridge.inbox_hash(number, after).await?;
            equals.extend((inflow.hash() == previous).then_some(inflow));
        }
        match equals[..] {
            [] => Ok(None),
            [inflow]
                if self.call.is_in(&transaction)
                    && spent >= u128::from(amount.0) * u128::from(unit) =>
            {
                Ok(Some((Deposited { inflow, block: after.number }, transaction)))
            }
            _ => Err(Error::Node("only logs can tell who has made which deposit".into())),
        }
    }

    /// The same by the logs. It finds none only after it has seen every deposit.
    async fn in_logs(&self, nonce: u64) -> Result<Option<(Deposited, Mined)>, Error> {
        let (bridge, sender, chain) = (self.bridge, self.sender, self.bridge.chain());
        let finalized = chain.finalized().await?;
        if chain.nonce(sender, finalized).await? <= nonce {
            return Err(Error::Node("its finalized block has gone back".into()));
        }
        let count = bridge.read(Bridge::inboxCountCall, finalized).await?;
        let mut inbox = bridge.inbox(1..=count, finalized).await?;
        for _ in 0..count {
            let (inflow, log) = inbox.earlier().await?;
            if (inflow.account, inflow.amount) == self.credits[0] {
                let block = log.block_number.unwrap_or_default();
                let mut sent = chain.transactions(block).await?.into_iter();
                let sent = sent.find(|it| Some(*it.inner.tx_hash()) == log.transaction_hash);
                let sent =
                    sent.ok_or_else(|| lacking(format!("the block of deposit {}", inflow.number)))?;
                if (sent.inner.signer(), sent.nonce()) == (abi::address(sender), nonce) {
                    return Ok(Some((Deposited { inflow, block }, sent)));
                }
            }
        }
        Ok(None)
    }
}
