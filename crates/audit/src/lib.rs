//! Checks a network's money and slashes from outside, through the public API.
//!
//! [`audit`] replays the ledger from genesis into its own `books`, which know what each kind of
//! entry may do. It holds them against the totals and the balances that the network reports, and
//! then every slash against its `evidence`. Each is judged by the rules of its time: see `rule_history`.
//!
//! The ledger does not hold the signed orders behind its entries, so a false one can be consistent.
//! Each page is therefore also held against that of a majority of the coordinators.
//!
//! The network need not stand still. Totals say at which entry they were taken. A balance does not,
//! but reads are linearizable, so it must equal the books at some entry between two readings of
//! the totals.

mod books;
mod evidence;
mod rule_history;
mod source;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use coppice_client::Error;
use coppice_market::{AccountView, LeaseId, Membership, Supply};
use coppice_proof::{Address, JobId, Systems};
use coppice_protocol::{ErrorCode, GenesisFile};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::books::{Books, Burn};
pub use crate::evidence::{Grounds, check_slash};
pub use crate::rule_history::RuleHistory;
pub use crate::source::Source;

const READS_AT_ONCE: usize = 64;
const SLASHES_AT_ONCE: usize = 8;
/// One false entry can make every later one wrong, so the rest would say nothing new.
const MAX_OBJECTIONS: usize = 100;

/// What an audit found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// The totals, as rebuilt from the entries.
    pub supply: Supply,
    /// How many accounts were compared.
    pub accounts: usize,
    /// How many jobs were paid for.
    pub rewards: usize,
    /// How many slashes were checked.
    pub slashes: usize,
    /// How many amendments of the rules are in force. The consents to each were checked.
    pub amendments: usize,
    /// Slashes for expiry whose claim was signed by neither the prover nor a present hot key of its.
    /// The network does not publish past hot keys, so only the prover can say if it was one.
    pub unconfirmed: Vec<String>,
    /// Slashes for forgery that rest on a majority's signatures alone, because the proof's backend
    /// was not at hand.
    pub unchecked: Vec<String>,
    /// What is wrong. The audit has passed if there is nothing.
    pub objections: Vec<String>,
}

/// Audits everything up to about the present. An error means that it could not be finished.
pub async fn audit(source: &impl Source) -> Result<Audit, Error> {
    audit_with(source, &source.genesis().await?.systems()).await
}

/// Audits as [`audit`] does, and checks bad proofs again with the backends among `systems`.
pub async fn audit_with(source: &impl Source, systems: &Systems) -> Result<Audit, Error> {
    let genesis = source.genesis().await?;
    let books = Books::new(&genesis.market());
    let history = RuleHistory::new(&genesis, Vec::new());
    let mut auditor = Auditor { source, genesis, history, books, found: Audit::default() };
    if auditor.read_the_past().await? && auditor.compare_accounts().await? {
        auditor.check_partial_refunds().await?;
        auditor.check_trees().await?;
        // Asked for last, so that it covers the time of every slash and amendment.
        let membership = source.membership().await?;
        auditor.history.flaws(&membership).into_iter().for_each(|flaw| auditor.object(flaw));
        auditor.check_slashes(systems, &membership).await?;
    }
    let Auditor { books, history, found, .. } = auditor;
    let amendments = history.amendments_in_force();
    Ok(Audit { supply: books.supply(), rewards: books.rewards(), amendments, ..found })
}

struct Auditor<'a, S> {
    source: &'a S,
    genesis: GenesisFile,
    /// It covers every entry in the books.
    history: RuleHistory,
    books: Books,
    found: Audit,
}

/// Reported balances that the books have not matched yet.
type Unmatched = BTreeMap<Address, AccountView>;

impl<S: Source> Auditor<'_, S> {
    fn object(&mut self, objection: String) {
        if self.found.objections.len() < MAX_OBJECTIONS {
            self.found.objections.push(objection);
        }
    }

    /// Catches up for the first time, with no entry left out at the end.
    async fn read_the_past(&mut self) -> Result<bool, Error> {
        let agreed = self.source.agreed_length().await?;
        let is_whole = self.catch_up(&mut BTreeMap::new()).await?;
        let length = self.books.next_serial();
        if is_whole && length < agreed {
            self.object(format!("the ledger has {length} entries, and a majority's has {agreed}"));
        }
        Ok(is_whole)
    }

    /// Replays up to the present totals and compares them. Says whether the ledger went that far.
    async fn catch_up(&mut self, unmatched: &mut Unmatched) -> Result<bool, Error> {
        let reported = self.source.supply().await?;
        if self.books.next_serial() < reported.next_serial {
            self.history = RuleHistory::new(&self.genesis, self.source.amendments().await?);
        }
        while self.books.next_serial() < reported.next_serial {
            let from = self.books.next_serial();
            let entries = self.source.ledger(from).await?;
            if entries.is_empty() || !entries.iter().zip(from..).all(|(it, due)| it.serial == due) {
                self.object(format!("the ledger has a gap or a repeat from entry {from} on"));
                return Ok(false);
            }
            if !self.source.is_agreed(&entries).await? {
                self.object(format!("the page from entry {from} on is not that of a majority"));
                return Ok(false);
            }
            for entry in entries.iter().take_while(|entry| entry.serial < reported.next_serial) {
                if let Err(flaw) = self.books.post(entry, &self.history) {
                    self.object(format!("entry {} ({}) {flaw}", entry.serial, entry.reason));
                }
                for account in [entry.from, entry.to].iter().filter_map(|pot| pot.account()) {
                    if unmatched.get(&account).is_some_and(|it| self.books.shows(account, it)) {
                        unmatched.remove(&account);
                    }
                }
            }
        }
        let rebuilt = self.books.supply();
        if rebuilt != reported {
            self.object(format!("the totals are {reported:?}, and the ledger gives {rebuilt:?}"));
        }
        Ok(true)
    }

    async fn compare_accounts(&mut self) -> Result<bool, Error> {
        for accounts in self.books.accounts().chunks(READS_AT_ONCE) {
            let views = try_join_all(accounts.iter().map(|&it| self.source.account(it))).await?;
            let mut unmatched: Unmatched = accounts.iter().copied().zip(views).collect();
            unmatched.retain(|&account, view| !self.books.shows(account, view));
            if !self.catch_up(&mut unmatched).await? {
                return Ok(false);
            }
            for (account, AccountView { balance, stake, unbonding, .. }) in unmatched {
                self.object(format!(
                    "{account} is said to hold {balance}, with {stake} staked and {unbonding} \
                     unbonding, which the ledger does not bear out"
                ));
            }
            self.found.accounts += accounts.len();
        }
        Ok(true)
    }

    /// Only an abandoned batch keeps part of its fee after a refund, and only from that moment.
    async fn check_partial_refunds(&mut self) -> Result<(), Error> {
        for (batch, refund) in self.books.partial_refunds() {
            let abandonment = match self.source.batch(batch).await {
                Err(error) if error.is(ErrorCode::NotFound) => None,
                record => record?.abandonment,
            };
            // An entry has the latest time that the market has ever had, which may be ahead of `at`.
            if abandonment.is_none_or(|it| it.at > refund.time) {
                let serial = refund.serial;
                self.object(format!(
                    "entry {serial} (refund) leaves money in escrow, and {batch} was not abandoned"
                ));
            }
        }
        Ok(())
    }

    /// A batch pays only for jobs of its own tree, which may be smaller than its rollup's.
    async fn check_trees(&mut self) -> Result<(), Error> {
        let (source, paid_jobs) = (self.source, self.books.paid_jobs());
        let batches: Vec<_> = paid_jobs.chunk_by(|one, next| one.batch == next.batch).collect();
        for batches in batches.chunks(READS_AT_ONCE) {
            let records = join_all(batches.iter().map(|jobs| source.batch(jobs[0].batch))).await;
            for (jobs, record) in batches.iter().zip(records) {
                let tree = match record {
                    Err(error) if error.is(ErrorCode::NotFound) => None,
                    record => Some(record?.admission.tree),
                };
                let is_outside = |job: &&JobId| tree.and_then(|it| it.slot(job.position)).is_none();
                if let Some(job) = jobs.iter().find(is_outside) {
                    self.object(format!("{job} was paid for, and is in no accepted batch's tree"));
                }
            }
        }
        Ok(())
    }

    async fn check_slashes(
        &mut self,
        systems: &Systems,
        membership: &Membership,
    ) -> Result<(), Error> {
        let (source, history) = (self.source, &self.history.clone());
        let judge = |slash| judge(source, history, systems, membership, slash);
        let mut rulings = stream::iter(self.books.burns()).map(judge).buffered(SLASHES_AT_ONCE);
        while let Some((lease, ruling)) = rulings.try_next().await? {
            self.found.slashes += 1;
            match ruling {
                Ruling::Deserved => {}
                Ruling::Unconfirmed => self.found.unconfirmed.push(lease.to_string()),
                Ruling::Unchecked => self.found.unchecked.push(lease.to_string()),
                Ruling::Unfounded(flaw) => self.object(format!("the slash for {lease}: {flaw}")),
            }
        }
        Ok(())
    }
}

enum Ruling {
    Deserved,
    Unconfirmed,
    Unchecked,
    Unfounded(String),
}

async fn judge(
    source: &impl Source,
    history: &RuleHistory,
    systems: &Systems,
    membership: &Membership,
    (lease, burn, entries): (LeaseId, Burn, RangeInclusive<u64>),
) -> Result<(LeaseId, Ruling), Error> {
    let report = match source.slash(lease).await {
        Err(error) if error.is(ErrorCode::NotFound) => {
            return Ok((lease, Ruling::Unfounded("there is no evidence".into())));
        }
        report => report?,
    };
    if (report.slash.lease, Burn::of(&report.slash)) != (lease, burn) {
        return Ok((lease, Ruling::Unfounded("its evidence is for another slash".into())));
    }
    let ruling = match check_slash(&report, history, entries, systems, membership) {
        Err(flaw) => Ruling::Unfounded(format!("{flaw:#}")),
        // A majority vets a delivery only if its signer may act for the account.
        Ok(Grounds::Forgery { .. }) => Ruling::Deserved,
        Ok(Grounds::Verdicts { .. }) => Ruling::Unchecked,
        Ok(Grounds::Expiry { signer, .. }) if signer == burn.prover => Ruling::Deserved,
        Ok(Grounds::Expiry { signer, .. }) => {
            match source.account(burn.prover).await?.hot_keys().contains(&signer) {
                true => Ruling::Deserved,
                false => Ruling::Unconfirmed,
            }
        }
    };
    Ok((lease, ruling))
}
