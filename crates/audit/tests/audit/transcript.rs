//! Everything that a quiet network would tell an auditor, written down so that it can be altered.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use coppice_audit::Source;
use coppice_client::Error;
use coppice_market::{
    AccountView, AgreedAmendment, Amount, BatchRecord, Entry, LeaseId, Membership, Pot, Reason,
    Slash, Supply,
};
use coppice_proof::{Address, BatchId, Profile};
use coppice_protocol::{ApiError, GenesisFile, SlashReport};

#[derive(Clone)]
pub(crate) struct Transcript {
    pub(crate) genesis: GenesisFile,
    pub(crate) membership: Membership,
    pub(crate) amendments: Vec<AgreedAmendment>,
    pub(crate) supply: Supply,
    pub(crate) entries: Vec<Entry>,
    pub(crate) accounts: BTreeMap<Address, AccountView>,
    pub(crate) batches: BTreeMap<BatchId, BatchRecord>,
    /// Of each final batch.
    pub(crate) proofs: BTreeMap<BatchId, (Profile, Bytes)>,
    pub(crate) slashes: BTreeMap<LeaseId, SlashReport>,
}

impl Transcript {
    pub(crate) async fn of(source: &impl Source) -> Transcript {
        let entries = source.ledger(0..1_000).await.unwrap().unwrap();
        let (mut accounts, mut batches, mut slashes) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for entry in &entries {
            if let Some(account) = entry.to.account() {
                accounts.insert(account, source.account(account).await.unwrap());
            }
            if let Pot::Escrow(batch) = entry.to {
                batches.insert(batch, source.batch(batch).await.unwrap());
            }
            if let Reason::Slash(lease) = entry.reason {
                slashes.insert(lease, source.slash(lease).await.unwrap());
            }
        }
        let mut proofs = BTreeMap::new();
        for (&batch, _) in batches.iter().filter(|(_, it)| it.finality.is_some()) {
            let profile = source.profile(batch).await.unwrap();
            proofs.insert(batch, (profile, source.final_proof(batch).await.unwrap()));
        }
        let (genesis, supply) = (source.genesis().await.unwrap(), source.supply().await.unwrap());
        let membership = source.membership().await.unwrap();
        let amendments = source.amendments().await.unwrap();
        Transcript {
            genesis,
            membership,
            amendments,
            supply,
            entries,
            accounts,
            batches,
            proofs,
            slashes,
        }
    }

    /// What the network would have told when its ledger had this `length`.
    pub(crate) fn until(&self, length: usize) -> Transcript {
        let entries = self.entries[..length].to_vec();
        let sum = |is_counted: &dyn Fn(&Entry) -> bool| -> Amount {
            entries.iter().filter(|it| is_counted(it)).map(|it| it.amount).sum()
        };
        let total = |is_counted: &dyn Fn(Pot) -> bool| {
            sum(&|it| is_counted(it.to)) - sum(&|it| is_counted(it.from))
        };
        let mut accounts = self.accounts.clone();
        for (&account, view) in &mut accounts {
            [view.balance, view.stake, view.unbonding] = [Pot::Balance, Pot::Stake, Pot::Unbonding]
                .map(|kind| total(&|pot| pot == kind(account)));
        }
        let supply = Supply {
            next_serial: length as u64,
            minted: sum(&|it| it.from == Pot::Mint),
            held: total(&|pot| pot.account().is_some()),
            escrowed: total(&|pot| matches!(pot, Pot::Escrow(_))),
            burnt: total(&|pot| pot == Pot::Burnt),
            cashed_out: total(&|pot| matches!(pot, Pot::CashedOut(_))),
        };
        Transcript { entries, accounts, supply, ..self.clone() }
    }

    pub(crate) fn entry(&mut self, is_wanted: fn(&Entry) -> bool) -> &mut Entry {
        self.entries.iter_mut().find(|entry| is_wanted(entry)).unwrap()
    }

    /// Makes two entries of one, which leaves every balance and total as it was.
    pub(crate) fn split(&mut self, is_wanted: fn(&Entry) -> bool) {
        let first = self.entry(is_wanted);
        first.amount -= Amount(1);
        let second = Entry { amount: Amount(1), ..*first };
        self.entries.insert(second.serial as usize, second);
        (0..).zip(&mut self.entries).for_each(|(serial, entry)| entry.serial = serial);
        self.supply.next_serial += 1;
    }

    pub(crate) fn expiry(&mut self) -> &mut SlashReport {
        self.slashes.values_mut().find(|report| report.proof.is_none()).unwrap()
    }

    pub(crate) fn forgery(&mut self) -> &mut SlashReport {
        self.slashes.values_mut().find(|report| report.proof.is_some()).unwrap()
    }
}

impl Source for Transcript {
    async fn genesis(&self) -> Result<GenesisFile, Error> {
        Ok(self.genesis.clone())
    }

    async fn membership(&self) -> Result<Membership, Error> {
        Ok(self.membership.clone())
    }

    async fn amendments(&self) -> Result<Vec<AgreedAmendment>, Error> {
        Ok(self.amendments.clone())
    }

    async fn supply(&self) -> Result<Supply, Error> {
        Ok(self.supply)
    }

    async fn ledger(&self, serials: Range<u64>) -> Result<Option<Vec<Entry>>, Error> {
        Ok(Some(self.entries.iter().filter(|it| serials.contains(&it.serial)).copied().collect()))
    }

    async fn hot_keys(&self, address: Address) -> Result<Vec<Address>, Error> {
        Ok(self.account(address).await?.hot_keys())
    }

    async fn slashes_before(&self, _: u64) -> Result<Vec<Slash>, Error> {
        Ok(self.slashes.values().map(|report| report.slash.clone()).collect())
    }

    async fn account(&self, address: Address) -> Result<AccountView, Error> {
        Ok(self.accounts.get(&address).copied().unwrap_or_default())
    }

    async fn batch(&self, batch: BatchId) -> Result<BatchRecord, Error> {
        Ok(self.batches.get(&batch).copied().ok_or(ApiError::not_found("batch"))?)
    }

    async fn profile(&self, batch: BatchId) -> Result<Profile, Error> {
        Ok(self.proofs[&batch].0.clone())
    }

    async fn final_proof(&self, batch: BatchId) -> Result<Bytes, Error> {
        Ok(self.proofs[&batch].1.clone())
    }

    async fn slash(&self, lease: LeaseId) -> Result<SlashReport, Error> {
        Ok(self.slashes.get(&lease).cloned().ok_or(ApiError::not_found("slash"))?)
    }
}
