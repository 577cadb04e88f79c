//! Putting tokens into the bridge.
//!
//! The contract would take a deposit twice, so it is only ever signed under one nonce. Whether it
//! happened is then read from the bridge's logs.

use std::sync::OnceLock;

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use alloy_provider::Provider;
use alloy_sol_types::SolCall;
use coppice_market::{Amount, BridgeContract, DEAD_ADDRESS, Inflow};
use coppice_proof::Address;

use crate::abi::{self, Bridge, Token};
use crate::bridge::BridgeReader;
use crate::chain::Block;
use crate::error::Error;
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
        let nonce = Pin::new(nonce.map_or_else(OnceLock::new, OnceLock::from));
        let deposit = Deposit { bridge, sender: poster.sender(), credits, nonce };
        let finalized = poster.finish(|at| deposit.wanted(at)).await?;
        deposit.find(finalized).await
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
        let call = |&(account, Amount(amount))| {
            Bridge::depositCall { account: abi::address(account), amount }.abi_encode()
        };
        let deposit = bridge.transaction(credits.iter().map(call).collect());
        Ok(Some(deposit.pinned(&self.nonce)))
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

    /// What the transaction under its nonce has deposited.
    async fn find(&self, finalized: Block) -> Result<Deposited, Error> {
        let (chain, address) = (self.bridge.chain(), self.bridge.contract().address);
        let nonce = *self.nonce.get().expect("nothing is wanted only once it has a nonce");
        let (account, amount) = self.credits[0];
        let (account, blocks) =
            ([abi::address(account).into_word()], self.bridge.blocks(finalized).await?);
        let logs = chain.logs::<Bridge::Queued>(address, [&[], &account], blocks).await?;
        for (event, log) in logs.into_iter().rev().filter(|(it, _)| it.amount == amount.0) {
            let (block, index) =
                (log.block_number.unwrap_or_default(), log.transaction_index.unwrap_or_default());
            let sent =
                chain.node.get_transaction_by_block_number_and_index(block.into(), index as usize);
            let sent = sent.await?.ok_or_else(|| Error::Node(format!("it lacks block {block}")))?;
            if (sent.inner.signer(), sent.nonce()) == (abi::address(self.sender), nonce) {
                return Ok(Deposited { inflow: event.into(), block });
            }
        }
        Err(Error::NonceUsed(nonce))
    }
}
