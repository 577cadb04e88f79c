//! A model of `contracts/src/Bridge.sol`, on a chain that can be reorganised. It counts in the ledger's
//! units, takes signers for signatures, and refuses with the contract's names for its errors.
//!
//! The market's tests, the coordinator's and the cluster's simulation all play against it.

#![allow(missing_docs, reason = "the contract's own source explains each call")]

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::*;
use coppice_proof::{Address, Digest, Keccak};

pub const DEPLOYED_AT: u64 = 1_800_000_000;
pub const DISPUTE_PERIOD: u64 = 2 * Bridge::SHEET_INTERVAL;

type Outcome = Result<(), &'static str>;

fn require(holds: bool, error: &'static str) -> Outcome {
    if holds { Ok(()) } else { Err(error) }
}

/// The contract, as of one block.
#[derive(Clone)]
pub struct Contract {
    pub now: u64,
    pub balance: Amount,
    pub inbox: Vec<Inflow>,
    /// Each sheet as a reader of the logs has it, and when it was posted.
    pub sheets: Vec<(PublishedHoldings, u64)>,
    pub committee: Keccak,
    pub frozen_at: Option<u64>,
    /// The tokens that it has sent.
    pub sent: BTreeMap<Address, Amount>,
    published: BTreeMap<Keccak, SheetPart>,
    paid: BTreeMap<Address, Amount>,
    refunded: BTreeSet<u64>,
}

impl Contract {
    pub fn deposit(&mut self, account: Address, amount: Amount) -> Outcome {
        require(self.frozen_at.is_none(), "IsFrozen")?;
        let count = self.inbox.len() as u64;
        let previous = self.inbox_hash(count);
        self.inbox.push(Inflow { number: count + 1, previous, account, amount, time: self.now });
        self.balance += amount;
        Ok(())
    }

    fn inbox_hash(&self, count: u64) -> Keccak {
        self.inbox[..count as usize].last().map_or(Keccak::ZERO, Inflow::hash)
    }

    pub fn latest(&self) -> &PublishedHoldings {
        &self.sheets.last().expect("it has sheet 0").0
    }

    pub fn posted(&self) -> PostedSheet {
        let sheet = self.latest().sheet();
        let time = if sheet.number == 0 { DEPLOYED_AT } else { sheet.time };
        PostedSheet { number: sheet.number, short_hash: sheet.short_hash(), time }
    }

    pub fn state(&self) -> ContractState {
        ContractState { time: self.now, posted: self.posted(), is_frozen: self.frozen_at.is_some() }
    }

    /// As many as fit a sighting.
    pub fn inflows_after(&self, credited: u64) -> Vec<Inflow> {
        self.inbox.iter().skip(credited as usize).take(Sighting::MAX_INFLOWS).copied().collect()
    }

    /// Publishes the parts, and posts the sheet with the signatures of its whole committee.
    pub fn post(&mut self, pending: PendingSheet) -> Outcome {
        let parts = (0..).map_while(|index| pending.part(index)).collect();
        self.post_signed(pending.sheet, parts, pending.committee, pending.committee)
    }

    pub fn post_signed(
        &mut self,
        sheet: BalanceSheet,
        parts: Vec<SheetPart>,
        committee: &BTreeSet<Address>,
        signers: &BTreeSet<Address>,
    ) -> Outcome {
        let latest = self.posted();
        require(self.frozen_at.is_none(), "IsFrozen")?;
        for part in parts {
            require(self.is_published(part.previous), "NotPublished")?;
            self.published
                .insert(Keccak::of([&part.previous.word(), &*part.packed].concat()), part);
        }
        require(sheet.number == latest.number + 1, "NotNext")?;
        require(sheet.previous.word().starts_with(&latest.short_hash), "NotNext")?;
        require((latest.time..=self.now).contains(&sheet.time), "InvalidTime")?;
        let readable = self.latest().sheet().inflow_count..=self.inbox.len() as u64;
        require(readable.contains(&sheet.inflow_count), "InboxMismatch")?;
        require(sheet.inflow_hash == self.inbox_hash(sheet.inflow_count), "InboxMismatch")?;
        require(self.is_published(sheet.changes), "NotPublished")?;
        require(committee_hash(committee) == self.committee, "WrongCommittee")?;
        require(signers.is_subset(committee) && 2 * signers.len() > committee.len(), "NoMajority")?;

        let holdings = self.latest().after(sheet, &self.parts_of(sheet));
        self.sheets.push((holdings.expect("the logs give every holding"), self.now));
        self.committee = sheet.next_committee;
        Ok(())
    }

    fn is_published(&self, link: Keccak) -> bool {
        link == Keccak::ZERO || self.published.contains_key(&link)
    }

    pub fn parts_of(&self, sheet: BalanceSheet) -> Vec<SheetPart> {
        let last = self.published.get(&sheet.changes);
        let parts = std::iter::successors(last, |part| self.published.get(&part.previous));
        Vec::from_iter(parts.cloned()).into_iter().rev().collect()
    }

    pub fn last_mature(&self) -> usize {
        let end = self.frozen_at.unwrap_or(self.now);
        self.sheets.iter().rposition(|(_, at)| at + DISPUTE_PERIOD <= end).expect("sheet 0 is")
    }

    pub fn freeze(&mut self) -> Outcome {
        require(self.frozen_at.replace(self.frozen_at.unwrap_or(self.now)).is_none(), "IsFrozen")
    }

    pub fn claim(&mut self, number: usize, owner: Address) -> Outcome {
        require(number <= self.last_mature(), "NotMature")?;
        self.pay_up_to(owner, self.proved(number, owner)?.cashed_out)
    }

    pub fn escape(&mut self, owner: Address) -> Outcome {
        require(self.frozen_at.is_some(), "NotFrozen")?;
        let holding = self.proved(self.last_mature(), owner)?;
        self.pay_up_to(owner, holding.cashed_out + holding.held)
    }

    pub fn refund(&mut self, inflow: Inflow) -> Outcome {
        require(self.frozen_at.is_some(), "NotFrozen")?;
        let read = self.sheets[self.last_mature()].0.sheet().inflow_count;
        require(inflow.number > read && self.refunded.insert(inflow.number), "NothingDue")?;
        self.send(inflow.account, inflow.amount);
        Ok(())
    }

    /// Freezes it, and has everybody ask twice for all that it may get. Gives all that has ever been sent.
    pub fn wind_up(&mut self) -> BTreeMap<Address, Amount> {
        self.frozen_at.get_or_insert(self.now);
        let owners = Vec::from_iter(self.latest().iter().map(|it| it.owner));
        for _ in 0..2 {
            owners.iter().for_each(|&owner| _ = self.escape(owner));
            self.inbox.clone().into_iter().for_each(|inflow| _ = self.refund(inflow));
        }
        assert_eq!(self.balance, Amount::ZERO, "tokens are left that nobody can get");
        self.sent.clone()
    }

    fn proved(&self, number: usize, owner: Address) -> Result<Holding, &'static str> {
        let holdings = &self.sheets[number].0;
        let (holding, proof) = holdings.proof(owner).ok_or("InvalidProof")?;
        let join = |node: Keccak, sibling: Keccak| {
            let mut pair = [node.word(), sibling.word()];
            pair.sort_unstable();
            Keccak::of(pair.concat())
        };
        assert_eq!(proof.into_iter().fold(holding.hash(), join), holdings.sheet().holdings_root);
        Ok(holding)
    }

    fn pay_up_to(&mut self, owner: Address, total: Amount) -> Outcome {
        let paid = self.paid.entry(owner).or_default();
        require(total > *paid, "NothingDue")?;
        let due = total - std::mem::replace(paid, total);
        self.send(owner, due);
        Ok(())
    }

    fn send(&mut self, to: Address, amount: Amount) {
        assert!(amount <= self.balance, "the bridge cannot pay {to}");
        self.balance -= amount;
        *self.sent.entry(to).or_default() += amount;
    }

    /// Whichever sheet turns out to be the last mature one, the balance is exactly what is then owed.
    pub fn assert_solvent(&self) {
        let first = self.last_mature();
        let last = if self.frozen_at.is_some() { first } else { self.sheets.len() - 1 };
        for (holdings, _) in &self.sheets[first..=last] {
            let (read, unread) = self.inbox.split_at(holdings.sheet().inflow_count as usize);
            let total: Amount = holdings.iter().map(|it| it.cashed_out + it.held).sum();
            assert_eq!(total, read.iter().map(|it| it.amount).sum());
            for (&owner, &paid) in &self.paid {
                let (Holding { cashed_out, held, .. }, _) =
                    holdings.proof(owner).expect("it was paid");
                assert!(paid <= cashed_out + self.frozen_at.map_or(Amount::ZERO, |_| held));
            }
            let refunds = unread.iter().filter(|it| !self.refunded.contains(&it.number));
            let owed =
                total - self.paid.values().copied().sum() + refunds.map(|it| it.amount).sum();
            assert_eq!(self.balance, owed);
        }
    }
}

#[derive(Clone)]
pub struct Chain {
    pub blocks: Vec<Contract>,
    /// No reorganisation reaches this block.
    pub finalized: usize,
}

impl Chain {
    pub fn deploy(network: Digest, founders: &BTreeSet<Address>) -> Chain {
        let contract = Contract {
            now: DEPLOYED_AT,
            balance: Amount::ZERO,
            inbox: Vec::new(),
            sheets: vec![(PublishedHoldings::new(network), 0)],
            committee: committee_hash(founders),
            frozen_at: None,
            sent: BTreeMap::new(),
            published: BTreeMap::new(),
            paid: BTreeMap::new(),
            refunded: BTreeSet::new(),
        };
        Chain { blocks: vec![contract], finalized: 0 }
    }

    pub fn head(&self) -> &Contract {
        self.blocks.last().expect("the first block stays")
    }

    /// Adds a block so many `seconds` later, for the caller to fill.
    pub fn mine(&mut self, seconds: u64) -> &mut Contract {
        self.blocks.push_mut(Contract { now: self.head().now + seconds, ..self.head().clone() })
    }

    pub fn finalize(&mut self) {
        self.finalized = self.blocks.len() - 1;
    }

    /// Drops up to so many blocks.
    pub fn reorganise(&mut self, depth: usize) {
        self.blocks.truncate(self.blocks.len().saturating_sub(depth).max(self.finalized + 1));
    }
}
