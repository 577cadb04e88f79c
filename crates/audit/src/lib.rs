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
//!
//! [`audit_against`] also holds the books against a balance sheet on Ethereum, and
//! [`Audit::compare_deposits`] against the contract's deposits.
//!
//! An audit that has passed leaves a [`SavedAudit`]. The next reads only the entries since.

mod batch_book;
mod books;
mod bridge;
mod evidence;
mod rewards;
mod rule_history;
mod saved;
mod slashes;
mod source;

use std::collections::BTreeMap;

use coppice_client::Error;
use coppice_market::{AccountView, Amount, BatchRecord, Entry, Era, PublishedHoldings, Supply};
use coppice_proof::{Address, BatchId, Systems};
use coppice_protocol::{ErrorCode, GenesisFile, MAX_PAGE};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use serde::{Serialize, Serializer};

use crate::batch_book::BatchBook;
use crate::books::Books;
pub use crate::evidence::{Grounds, check_slash};
pub use crate::rule_history::RuleHistory;
pub use crate::saved::SavedAudit;
use crate::slashes::{Judge, Ruling};
pub use crate::source::Source;

/// Half of the calls that one connection may have open.
const READS_AT_ONCE: usize = 1_024;
/// A coordinator reads four pages at once for a stranger. The rest hide the round trips.
const PAGES_AT_ONCE: usize = 8;
/// A final proof is a long read too.
const PROOFS_AT_ONCE: usize = 4;
/// One false entry can make every later one wrong, so the rest would say nothing new.
const MAX_OBJECTIONS: usize = 100;

/// What an audit found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// The totals, as rebuilt from the entries.
    pub supply: Supply,
    /// How many entries an earlier audit had checked, and this one did not judge again. It cannot see
    /// a change to their evidence, or to any of them but the last 100.
    pub resumed_at: u64,
    /// How many accounts were compared.
    pub accounts: usize,
    /// How many jobs were paid for. One reward pays for all the jobs of a span.
    pub rewards: usize,
    /// Who was credited how much for each deposit, in order.
    #[serde(rename = "deposits", serialize_with = "count")]
    pub credits: Vec<(Address, Amount)>,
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
    /// Whether the network has lost or changed what an earlier audit saw.
    pub is_rewritten: bool,
    /// What is wrong. The audit has passed if there is nothing.
    pub objections: Vec<String>,
}

fn count<T, S: Serializer>(items: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    items.len().serialize(serializer)
}

/// Audits everything up to about the present. An error means that it could not be finished.
pub async fn audit(source: &impl Source) -> Result<Audit, Error> {
    let systems = source.genesis().await?.systems();
    Ok(audit_with(source, &systems, Start::Genesis).await?.0)
}

/// Where an audit starts to read the ledger.
#[derive(Clone, Debug)]
pub enum Start {
    /// At the first entry.
    Genesis,
    /// Where this audit ended. It fails unless the ledger still has that audit's last entries.
    After(SavedAudit),
    /// At the first entry. It fails unless the ledger still has every entry that this audit saw.
    Repeating(SavedAudit),
}

/// Audits as [`audit`] does, and checks bad proofs again with the backends among `systems`.
/// Only an audit that passes can be saved. After one that fails, call [`SavedAudit::dispute`].
pub async fn audit_with(
    source: &impl Source,
    systems: &Systems,
    start: Start,
) -> Result<(Audit, Option<SavedAudit>), Error> {
    audit_against(source, systems, start, None).await
}

/// Audits as [`audit_with`] does, and requires a `sheet` that was read from Ethereum beforehand to be the
/// ledger's. If a saved audit has passed that point of the ledger, every entry is read again.
pub async fn audit_against(
    source: &impl Source,
    systems: &Systems,
    start: Start,
    sheet: Option<&PublishedHoldings>,
) -> Result<(Audit, Option<SavedAudit>), Error> {
    let genesis = source.genesis().await?;
    let books = Books::new(&genesis.market());
    let history = RuleHistory::new(&genesis, Vec::new());
    let (eras, found) = Default::default();
    let mut auditor = Auditor { source, genesis, history, books, eras, sheet, found };
    if auditor.read_the_past(start).await? && auditor.compare_accounts().await? {
        auditor.check_records(systems).await?;
    }
    let Auditor { books, history, eras, found, .. } = auditor;
    let (supply, amendments) = (books.supply(), history.amendments_in_force());
    let credits = books.addenda.credits.clone();
    let found = Audit { supply, rewards: books.rewards, credits, amendments, ..found };
    let amendments = history.digest_before(supply.next_serial);
    let saved =
        SavedAudit { network: history.network, books, amendments, eras, is_disputed: false };
    let saved = found.objections.is_empty().then_some(saved);
    Ok((found, saved))
}

struct Auditor<'a, S> {
    source: &'a S,
    genesis: GenesisFile,
    /// It covers every entry in the books.
    history: RuleHistory,
    books: Books,
    /// The members past and present, as of the last slashes that were judged.
    eras: Vec<Era>,
    /// A posted sheet, until the books have been held against it.
    sheet: Option<&'a PublishedHoldings>,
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

    /// Objects unless this `part` of history is as the saved audit saw it, and says whether it is.
    fn require_unchanged(&mut self, is_same: bool, part: &str) -> bool {
        if !is_same {
            self.found.is_rewritten = true;
            self.object(format!("history has been rewritten: an earlier audit saw other {part}"));
        }
        is_same
    }

    /// Catches up for the first time, with no entry left out at the end.
    async fn read_the_past(&mut self, start: Start) -> Result<bool, Error> {
        let agreed = self.source.agreed_length().await?;
        let reported = self.source.supply().await?;
        let length = reported.next_serial;
        if length < agreed {
            self.object(format!("the ledger has {length} entries, and a majority's has {agreed}"));
            return Ok(false);
        }
        let sheet = self.sheet.map(PublishedHoldings::sheet);
        if let Some(sheet) = sheet.filter(|it| it.entry_count > length) {
            let (number, count) = (sheet.number, sheet.entry_count);
            self.object(format!(
                "balance sheet {number} counts {count} entries, and the ledger has {length}"
            ));
            return Ok(false);
        }
        let reaches_the_sheet =
            |saved: &SavedAudit| sheet.is_none_or(|it| saved.books.next_serial() <= it.entry_count);
        self.read_amendments().await?;
        let has_caught_up = match start {
            Start::Genesis => true,
            Start::After(saved) if !saved.is_disputed && reaches_the_sheet(&saved) => {
                self.fits(&saved, length) && self.resume(saved).await?
            }
            Start::After(saved) | Start::Repeating(saved) => {
                self.fits(&saved, length) && self.repeat(saved).await?
            }
        };
        Ok(has_caught_up && self.replay_to(reported, &mut Unmatched::new()).await?)
    }

    /// Whether the `saved` audit is of this network and its rules, and of at most `length` entries.
    fn fits(&mut self, saved: &SavedAudit, length: u64) -> bool {
        if saved.network != self.history.network {
            self.object(format!("the saved audit is of another network, {}", saved.network));
            return false;
        }
        let end = saved.books.next_serial();
        self.eras.clone_from(&saved.eras);
        self.require_unchanged(
            end <= length,
            &format!("entries: {end}, and now there are {length}"),
        ) && self
            .require_unchanged(self.history.digest_before(end) == saved.amendments, "amendments")
    }

    async fn resume(&mut self, SavedAudit { books, .. }: SavedAudit) -> Result<bool, Error> {
        let end = books.next_serial();
        let from = end - books.tail.len() as u64;
        let page = self.source.ledger(from..end).await?;
        let Some(tail) = self.require_agreed(from, page) else { return Ok(false) };
        (self.books, self.found.resumed_at) = (books, end);
        Ok(self.require_unchanged(self.books.tail == tail, &format!("entries before {end}")))
    }

    async fn repeat(&mut self, SavedAudit { books, .. }: SavedAudit) -> Result<bool, Error> {
        let end = books.next_serial();
        Ok(self.replay(end, &mut Unmatched::new()).await?
            && self.require_unchanged(
                self.books.digest == books.digest,
                &format!("entries before {end}"),
            ))
    }

    fn require_agreed(&mut self, from: u64, page: Option<Vec<Entry>>) -> Option<Vec<Entry>> {
        if page.is_none() {
            self.object(format!("the page from entry {from} on is not that of a majority"));
        }
        page
    }

    async fn read_amendments(&mut self) -> Result<(), Error> {
        self.history = RuleHistory::new(&self.genesis, self.source.amendments().await?);
        Ok(())
    }

    /// Replays up to the `reported` totals and compares them. Says whether the ledger went that far.
    async fn replay_to(
        &mut self,
        reported: Supply,
        unmatched: &mut Unmatched,
    ) -> Result<bool, Error> {
        let is_whole = self.replay(reported.next_serial, unmatched).await?;
        let rebuilt = self.books.supply();
        if is_whole && rebuilt != reported {
            self.object(format!("the totals are {reported:?}, and the ledger gives {rebuilt:?}"));
        }
        Ok(is_whole)
    }

    /// Posts the entries before `end`. Says whether the ledger went that far.
    async fn replay(&mut self, end: u64, unmatched: &mut Unmatched) -> Result<bool, Error> {
        let (source, starts) = (self.source, (self.books.next_serial()..end).step_by(MAX_PAGE));
        let serials = move |from| from..end.min(from + MAX_PAGE as u64);
        let mut pages =
            stream::iter(starts).map(|from| source.ledger(serials(from))).buffered(PAGES_AT_ONCE);
        self.compare_sheet_if_due();
        while let Some(page) = pages.try_next().await? {
            let from = self.books.next_serial();
            let Some(entries) = self.require_agreed(from, page) else { return Ok(false) };
            if !entries.iter().map(|entry| entry.serial).eq(serials(from)) {
                self.object(format!("the ledger has a gap or a repeat from entry {from} on"));
                return Ok(false);
            }
            for entry in &entries {
                if let Err(flaw) = self.books.post(entry, &self.history) {
                    self.object(format!("entry {} ({}) {flaw}", entry.serial, entry.reason));
                }
                self.compare_sheet_if_due();
                for account in [entry.from, entry.to].iter().filter_map(|pot| pot.account()) {
                    if unmatched.get(&account).is_some_and(|it| self.books.shows(account, it)) {
                        unmatched.remove(&account);
                    }
                }
            }
        }
        Ok(true)
    }

    fn compare_sheet_if_due(&mut self) {
        let length = self.books.next_serial();
        if let Some(posted) = self.sheet.take_if(|it| it.sheet().entry_count == length) {
            bridge::sheet_flaws(&self.books, posted).into_iter().for_each(|it| self.object(it));
        }
    }

    async fn compare_accounts(&mut self) -> Result<bool, Error> {
        for accounts in self.books.accounts().chunks(READS_AT_ONCE) {
            let views = try_join_all(accounts.iter().map(|&it| self.source.account(it))).await?;
            let mut unmatched: Unmatched = accounts.iter().copied().zip(views).collect();
            unmatched.retain(|&account, view| !self.books.shows(account, view));
            if !unmatched.is_empty() {
                let reported = self.source.supply().await?;
                self.read_amendments().await?;
                if !self.replay_to(reported, &mut unmatched).await? {
                    return Ok(false);
                }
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

    /// Holds the books against the batches, the consents and the slashes' evidence.
    async fn check_records(&mut self, systems: &Systems) -> Result<(), Error> {
        let (source, books, history) = (self.source, &self.books, &self.history);
        let batches =
            stream::iter(books.unchecked_batches.clone()).map(|it| check_batch(source, books, it));
        let slashes = async {
            // Asked for last, so that it covers the time of every slash and amendment.
            let membership = source.membership().await?;
            let rulings = Judge { source, books, history, systems, membership: &membership }
                .rule_on_all()
                .await?;
            Ok((membership, rulings))
        };
        let batches = batches.buffered(READS_AT_ONCE).try_collect::<(Vec<_>, Vec<_>, Vec<_>)>();
        let ((flaws, covered, records), (membership, rulings)) = try_join!(batches, slashes)?;
        let mut flaws = flaws.concat();
        flaws.extend(history.flaws(&membership));
        flaws.into_iter().for_each(|flaw| self.object(flaw));
        self.judge_rewards(records.into_iter().flatten()).await?;
        self.books.rewards += covered.into_iter().sum::<usize>();
        self.books.unchecked_batches = self.books.addenda.unjudged.keys().copied().collect();
        self.books.as_checked.clear();
        self.require_unchanged(membership.eras.starts_with(&self.eras), "members");
        (self.eras, self.found.slashes) = (membership.eras, self.books.slashes());
        for (lease, ruling) in rulings {
            match ruling {
                Ruling::Deserved => _ = self.books.unproved_slashes.remove(&lease),
                Ruling::Unconfirmed => self.found.unconfirmed.push(lease.to_string()),
                Ruling::Unchecked => self.found.unchecked.push(lease.to_string()),
                Ruling::Unfounded(flaw) => self.object(format!("the slash for {lease}: {flaw}")),
            }
        }
        Ok(())
    }

    /// Judges the rewards of each of these batches that is final, has paid for all its jobs, and had spans.
    /// Only those of the batches that may yet come to that stay in the books.
    async fn judge_rewards(
        &mut self,
        records: impl Iterator<Item = BatchRecord>,
    ) -> Result<(), Error> {
        let (source, books, history) = (self.source, &self.books, &self.history);
        let book = |it: &BatchRecord| &books.batches[&it.admission.batch];
        let rewarded =
            records.filter(|it| books.addenda.unjudged.contains_key(&it.admission.batch));
        let ended = Vec::from_iter(rewarded.filter(|it| {
            let is_paid_up = book(it).winner(it.admission.tree.root()).is_some();
            it.abandonment.is_some() || it.finality.is_some() && is_paid_up
        }));
        let mut due = ended.clone();
        due.retain(|it| it.finality.is_some() && book(it).covered_jobs(it.admission.tree) > 0);
        let flaws = stream::iter(due).map(|it| rewards::flaws(source, books, history, it));
        let flaws = flaws.buffered(PROOFS_AT_ONCE).try_concat().await?;
        flaws.into_iter().for_each(|flaw| self.object(flaw));
        ended.iter().for_each(|it| _ = self.books.addenda.unjudged.remove(&it.admission.batch));
        Ok(())
    }
}

/// A batch pays only for jobs of its own tree. And only an abandoned one keeps part of its fee after a
/// refund, and only from that moment. Gives the flaws, how many more jobs its spans have covered, and its record.
async fn check_batch(
    source: &impl Source,
    books: &Books,
    batch: BatchId,
) -> Result<(Vec<String>, usize, Option<BatchRecord>), Error> {
    let record = match source.batch(batch).await {
        Err(error) if error.is(ErrorCode::NotFound) => None,
        record => Some(record?),
    };
    let mut flaws = Vec::new();
    // An entry has the latest time that the market has ever had, which may be ahead of `at`.
    if let Some(refund) = books.partial_refunds.get(&batch)
        && record.and_then(|it| it.abandonment).is_none_or(|it| it.at > refund.time)
    {
        let serial = refund.serial;
        flaws.push(format!(
            "entry {serial} (refund) leaves money in escrow, and {batch} was not abandoned"
        ));
    }
    let is_outside = |&job: &_| record.and_then(|it| it.admission.tree.slot(job)).is_none();
    if let Some(job) = books.batches.get(&batch).and_then(|it| it.paid_jobs().find(is_outside)) {
        flaws.push(format!("{} was paid for, and is in no accepted batch's tree", batch.job(job)));
    }
    let covered = |book: &BatchBook| record.map_or(0, |it| book.covered_jobs(it.admission.tree));
    let earlier = books.as_checked.get(&batch);
    let more = earlier.map_or(0, |it| covered(&books.batches[&batch]).saturating_sub(covered(it)));
    Ok((flaws, more, record))
}
