//! Taking tokens out of the bridge, with nothing but an Ethereum node.
//!
//! The contract pays only the account that a holding or a deposit names, and only once. So anybody may
//! send these for anybody, any number of times.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use coppice_market::{Amount, Inflow, PublishedHoldings};
use coppice_proof::Address;
use serde::Serialize;
use tokio::sync::Mutex;

use crate::abi::{self, Bridge};
use crate::bridge::BridgeReader;
use crate::chain::Block;
use crate::error::Error;
use crate::poster::Poster;
use crate::transaction::Transaction;

/// With proofs among a million holdings, so many take 75 KB and 5 million gas.
const PAYMENTS_AT_ONCE: usize = 64;
/// How many debts one request looks up.
const LOOKUPS_AT_ONCE: usize = 256;

/// Which tokens are to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payout {
    /// What has been cashed out.
    Claim,
    /// After a freeze: that, what was held, and the deposits that were not credited.
    Escape,
}

/// What the bridge owed when the payout began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Payment {
    /// Who is paid.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// The number of the deposit, if it is a refund.
    pub refund_of: Option<u64>,
    /// Why it could not be paid, as when the token bars the account. It stays owed.
    pub refusal: Option<String>,
}

/// A payout that is finalized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PaidOut {
    /// The number of the sheet that it went by.
    pub sheet: u64,
    /// All that was owed.
    pub payments: Vec<Payment>,
}

/// One call that pays.
#[derive(Clone, Copy)]
enum Debt {
    /// Until so much has been paid to the owner in all.
    Holding(Address, u128),
    Refund(Inflow),
}

/// The debts under one sheet.
struct Debts<'a> {
    bridge: &'a BridgeReader,
    holdings: &'a PublishedHoldings,
    payout: Payout,
    all: Vec<Debt>,
}

/// Has the bridge pay what it owes to one `owner`, or else to everybody.
pub async fn pay_out(
    poster: &mut Poster,
    bridge: &BridgeReader,
    payout: Payout,
    owner: Option<Address>,
) -> Result<PaidOut, Error> {
    let network = poster.persist(|| async { bridge.network(bridge.chain().latest().await?).await });
    let holdings = Mutex::new(PublishedHoldings::new(network.await?));
    let refunds = loop {
        // Patience begins anew after each sheet that was read, since an old bridge has thousands.
        let before = holdings.lock().await.sheet();
        match poster.persist(|| read_books(bridge, payout, &holdings)).await {
            Err(error) if error.is_transient() && holdings.lock().await.sheet() != before => {}
            refunds => break refunds?,
        }
    };
    let holdings = &holdings.into_inner();
    let mut debts = Debts::of_holdings(bridge, holdings, payout, owner);
    let refunds = refunds.into_iter().filter(|it| owner.is_none_or(|who| who == it.account));
    debts.all.extend(refunds.map(Debt::Refund));
    let owed = poster.persist(|| debts.owed()).await?;
    debts.all = owed.iter().map(|&(index, _)| debts.all[index]).collect();

    let (refusals, chunk, sender) = (Mutex::default(), AtomicUsize::new(0), poster.sender());
    let mut left = BTreeMap::new();
    if !owed.is_empty() {
        let finalized = poster.finish(|at| debts.wanted(sender, &chunk, &refusals, at)).await?;
        left.extend(poster.persist(|| debts.all_unpaid(finalized)).await?);
    }
    let mut refusals = refusals.into_inner();
    refusals.retain(|index, _| left.contains_key(index));
    let payments = debts.all.iter().zip(owed).enumerate().map(|(index, (debt, (_, amount)))| {
        let amount = amount.max(left.get(&index).copied().unwrap_or_default());
        let (to, refund_of) = match *debt {
            Debt::Holding(owner, _) => (owner, None),
            Debt::Refund(inflow) => (inflow.account, Some(inflow.number)),
        };
        Payment { to, amount, refund_of, refusal: refusals.remove(&index) }
    });
    let payments = payments.filter(|it| it.amount > Amount::ZERO);
    Ok(PaidOut { sheet: holdings.sheet().number, payments: payments.collect() })
}

/// Takes the `holdings` forward to the last mature sheet, and gives the deposits that an escape refunds.
/// A repeat goes on from where it failed.
async fn read_books(
    bridge: &BridgeReader,
    payout: Payout,
    holdings: &Mutex<PublishedHoldings>,
) -> Result<Vec<Inflow>, Error> {
    let (at, mut holdings) = (bridge.chain().latest().await?, holdings.lock().await);
    let state = bridge.live_state(at).await?;
    if payout == Payout::Escape && !state.is_frozen {
        return Err(Error::Refused(
            "the bridge is not frozen, so cash out and claim instead".into(),
        ));
    }
    bridge.advance(&mut holdings, bridge.last_mature(at).await?, at).await?;
    match payout {
        Payout::Claim => Ok(Vec::new()),
        Payout::Escape => {
            bridge.inflows(holdings.sheet().inflow_count + 1..=state.inflow_count, at).await
        }
    }
}

impl BridgeReader {
    /// What an `owner` can claim by these mature `holdings`, with the transaction that does it.
    pub async fn claim(
        &self,
        holdings: &PublishedHoldings,
        owner: Address,
        at: Block,
    ) -> Result<Option<(Amount, Transaction)>, Error> {
        let debts = Debts::of_holdings(self, holdings, Payout::Claim, Some(owner));
        let unpaid = debts.unpaid(0, at).await?.pop();
        Ok(unpaid.map(|(index, amount)| (amount, debts.transaction(&[index]))))
    }
}

impl<'a> Debts<'a> {
    fn of_holdings(
        bridge: &'a BridgeReader,
        holdings: &'a PublishedHoldings,
        payout: Payout,
        owner: Option<Address>,
    ) -> Self {
        let chosen = holdings.iter().filter(|it| owner.is_none_or(|who| who == it.owner));
        let all = chosen.map(|it| {
            let held = if payout == Payout::Escape { it.held } else { Amount::ZERO };
            Debt::Holding(it.owner, u128::from(it.cashed_out.0) + u128::from(held.0))
        });
        Self { bridge, holdings, payout, all: all.collect() }
    }

    /// The next payments. The search starts at the `last_chunk` that had any, and goes all the way round.
    async fn wanted(
        &self,
        sender: Address,
        last_chunk: &AtomicUsize,
        refusals: &Mutex<BTreeMap<usize, String>>,
        at: Block,
    ) -> Result<Option<Transaction>, Error> {
        let (first, mut refusals) = (last_chunk.load(Ordering::Relaxed), refusals.lock().await);
        for chunk in (first..self.all.len().div_ceil(LOOKUPS_AT_ONCE)).chain(0..first) {
            let mut unpaid = Vec::from_iter(self.unpaid(chunk, at).await?.iter().map(|it| it.0));
            unpaid.retain(|index| !refusals.contains_key(index));
            for group in unpaid.chunks(PAYMENTS_AT_ONCE) {
                let mut group = group.to_vec();
                // One payment that the token refuses must not hold up the others.
                if self.refusal(&group, sender, at).await?.is_some() {
                    for &index in &group {
                        refusals.extend(
                            self.refusal(&[index], sender, at).await?.map(|why| (index, why)),
                        );
                    }
                    group.retain(|index| !refusals.contains_key(index));
                }
                if !group.is_empty() {
                    last_chunk.store(chunk, Ordering::Relaxed);
                    return Ok(Some(self.transaction(&group)));
                }
            }
        }
        Ok(None)
    }

    async fn refusal(
        &self,
        group: &[usize],
        sender: Address,
        at: Block,
    ) -> Result<Option<String>, Error> {
        match self.transaction(group).try_out(self.bridge.chain(), sender, at).await {
            // These debts were unpaid at this very block. The token has refused nothing, so look again.
            Err(Error::Reverted(reason)) if reason.contains("NothingDue") => {
                Err(Error::Node("it has shown two states of one block".into()))
            }
            // Both held when the payout began, so a reorg has undone them, and most likely not for long.
            Err(Error::Reverted(it)) if it.contains("NotMature") || it.contains("NotFrozen") => {
                Err(Error::Node(format!("it has gone back to before this could be paid: {it}")))
            }
            Err(Error::Reverted(reason)) => Ok(Some(reason)),
            tried => tried.map(|()| None),
        }
    }

    /// The debts that no finalized block is known to have paid, since a reorg can undo any other payment.
    async fn owed(&self) -> Result<Vec<(usize, Amount)>, Error> {
        let chain = self.bridge.chain();
        if let Ok(owed) = async { self.all_unpaid(chain.finalized().await?).await }.await {
            return Ok(owed);
        }
        // The finalized block is from before the bridge, or the node has dropped its state.
        let unpaid = BTreeMap::from_iter(self.all_unpaid(chain.latest().await?).await?);
        let debts =
            self.all.iter().enumerate().filter(|(_, it)| !matches!(it, Debt::Holding(_, 0)));
        Ok(debts
            .map(|(index, _)| (index, unpaid.get(&index).copied().unwrap_or_default()))
            .collect())
    }

    async fn all_unpaid(&self, at: Block) -> Result<Vec<(usize, Amount)>, Error> {
        let mut unpaid = Vec::new();
        for chunk in 0..self.all.len().div_ceil(LOOKUPS_AT_ONCE) {
            unpaid.extend(self.unpaid(chunk, at).await?);
        }
        Ok(unpaid)
    }

    /// The index of each debt in a `chunk` that has not been paid, and what is left of it.
    async fn unpaid(&self, chunk: usize, at: Block) -> Result<Vec<(usize, Amount)>, Error> {
        let debts = self.all.iter().enumerate().skip(chunk * LOOKUPS_AT_ONCE).take(LOOKUPS_AT_ONCE);
        let calls = debts.clone().map(|(_, debt)| match *debt {
            Debt::Holding(owner, _) => {
                Bridge::paidCall { owner: abi::address(owner) }.abi_encode().into()
            }
            Debt::Refund(it) => Bridge::isRefundedCall { number: it.number }.abi_encode().into(),
        });
        let answers =
            self.bridge.read(Bridge::multicallCall { calls: calls.collect() }, at).await?;
        let words =
            answers.iter().map(|it| U256::try_from_be_slice(it).map(|it| it.saturating_to()));
        let words = words.collect::<Option<Vec<u128>>>().filter(|it| it.len() == debts.len());
        let words = words.ok_or_else(|| Error::Node("its answer is not the bridge's".into()))?;
        let left = debts.zip(words).map(|((index, debt), word)| match *debt {
            Debt::Holding(_, total) => {
                (index, Amount(total.saturating_sub(word).try_into().unwrap_or(u64::MAX)))
            }
            Debt::Refund(inflow) => (index, if word == 0 { inflow.amount } else { Amount::ZERO }),
        });
        Ok(left.filter(|&(_, left)| left > Amount::ZERO).collect())
    }

    fn transaction(&self, indices: &[usize]) -> Transaction {
        self.bridge.transaction(indices.iter().map(|&index| self.call(self.all[index])).collect())
    }

    fn call(&self, debt: Debt) -> Vec<u8> {
        let last = self.holdings.sheet().into();
        let owner = match debt {
            Debt::Refund(it) => {
                return Bridge::refundCall { last, message: it.into() }.abi_encode();
            }
            Debt::Holding(owner, _) => owner,
        };
        let (holding, path) =
            self.holdings.proof(owner).expect("the debt came from these holdings");
        let (account, proof) = (holding.into(), path.into_iter().map(abi::word).collect());
        match self.payout {
            Payout::Claim => Bridge::claimCall { checkpoint: last, account, proof }.abi_encode(),
            Payout::Escape => Bridge::escapeCall { last, account, proof }.abi_encode(),
        }
    }
}
