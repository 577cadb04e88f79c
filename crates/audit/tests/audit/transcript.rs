//! Everything that a quiet network would tell an auditor, written down so that it can be altered.

use std::collections::BTreeMap;

use coppice_audit::Source;
use coppice_client::Error;
use coppice_market::{
    AccountView, AgreedAmendment, Amount, BatchRecord, Entry, LeaseId, Membership, Pot, Reason,
    Supply,
};
use coppice_proof::{Address, BatchId};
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
    pub(crate) slashes: BTreeMap<LeaseId, SlashReport>,
}

impl Transcript {
    pub(crate) async fn of(source: &impl Source) -> Transcript {
        let entries = source.ledger(0).await.unwrap();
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
        let (genesis, supply) = (source.genesis().await.unwrap(), source.supply().await.unwrap());
        let membership = source.membership().await.unwrap();
        let amendments = source.amendments().await.unwrap();
        Transcript { genesis, membership, amendments, supply, entries, accounts, batches, slashes }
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

    async fn ledger(&self, from: u64) -> Result<Vec<Entry>, Error> {
        Ok(self.entries.iter().filter(|entry| entry.serial >= from).take(4).copied().collect())
    }

    async fn account(&self, address: Address) -> Result<AccountView, Error> {
        Ok(self.accounts.get(&address).copied().unwrap_or_default())
    }

    async fn batch(&self, batch: BatchId) -> Result<BatchRecord, Error> {
        Ok(self.batches.get(&batch).copied().ok_or(ApiError::not_found("batch"))?)
    }

    async fn slash(&self, lease: LeaseId) -> Result<SlashReport, Error> {
        Ok(self.slashes.get(&lease).cloned().ok_or(ApiError::not_found("slash"))?)
    }
}
