//! The chain of balance sheets.
//!
//! ```text
//!  cut ── 256 holdings a reading ─▶ complete ── members sign, anybody posts ─▶ a quorum sees it: settled
//! ```
//!
//! The next is cut only once the last has settled. So a history has one sheet under each number, and
//! that must be one that the contract takes: no other can replace it.

use std::collections::BTreeSet;

use coppice_pages::PagedVec;
use coppice_proof::{Address, Digest, Keccak};
use serde::{Deserialize, Serialize};

use super::holdings::Changes;
use super::merkle::MerkleTree;
use super::{BalanceSheet, Holding, PostedSheet, SheetPart, committee_hash};

/// How many holdings one command hashes. It bounds how long a sheet holds up the log.
const HOLDINGS_PER_STEP: usize = 256;
/// A part has 72 KiB, and Ethereum's nodes pass on no transaction over 128.
const HOLDINGS_PER_PART: usize = 8 * HOLDINGS_PER_STEP;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sheets {
    /// The latest that a quorum has seen finalized.
    pub settled: BalanceSheet,
    /// Those whom it names. They sign the next.
    pub committee: BTreeSet<Address>,
    pending: Option<Pending>,
    /// Over the holdings of the settled sheet, with those of the pending one that have been hashed.
    tree: MerkleTree,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pending {
    /// Its `holdings_root` and its `changes` are final once nothing is `unhashed`.
    sheet: BalanceSheet,
    next_committee: BTreeSet<Address>,
    unhashed: Changes,
    hashed: PagedVec<Holding>,
    /// The link before each part.
    links: Vec<Keccak>,
}

/// The sheet that the contract lacks, with all that it takes to post it.
#[derive(Clone, Copy, Debug)]
pub struct PendingSheet<'a> {
    /// What is signed.
    pub sheet: BalanceSheet,
    /// Those of whom a majority must sign it.
    pub committee: &'a BTreeSet<Address>,
    pending: &'a Pending,
}

/// How the contract's latest sheet stands to a market's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainComparison {
    /// It is the market's settled sheet, or its pending one.
    Agrees,
    /// It is older than what a quorum has seen finalized. The Ethereum node lags, and shows nothing.
    Behind,
    /// The market has no sheet with its number yet. Unless it is still catching up, it has been restored
    /// from before that sheet, or the sheet is false.
    Ahead,
    /// The market's sheet with its number is another. The contract will never take one of this market's.
    Differs,
}

impl PendingSheet<'_> {
    /// What must be published first, in this order. Each is packed only when it is asked for.
    pub fn part(&self, index: usize) -> Option<SheetPart> {
        (index < self.part_count()).then(|| self.pending.part(index))
    }

    /// The part that has this `link`.
    pub fn part_with(&self, link: Keccak) -> Option<SheetPart> {
        let mut links = self.pending.links.iter().skip(1).chain([&self.sheet.changes]);
        self.part(links.position(|&it| it == link)?)
    }

    /// How many parts it has.
    pub fn part_count(&self) -> usize {
        self.pending.links.len()
    }
}

impl Pending {
    fn part(&self, index: usize) -> SheetPart {
        let places = index * HOLDINGS_PER_PART..(index + 1) * HOLDINGS_PER_PART;
        SheetPart::of(self.links[index], places.map_while(|place| self.hashed.get(place)))
    }
}

impl Sheets {
    pub(super) fn new(network: Digest, founders: BTreeSet<Address>) -> Sheets {
        let (settled, tree) = (BalanceSheet::first(network), MerkleTree::default());
        Sheets { settled, committee: founders, pending: None, tree }
    }

    pub(super) fn is_hashing(&self) -> bool {
        self.pending.as_ref().is_some_and(|it| !it.unhashed.is_empty())
    }

    /// The pending sheet, once it is complete.
    pub(super) fn pending(&self) -> Option<PendingSheet<'_>> {
        let pending = self.pending.as_ref().filter(|_| !self.is_hashing())?;
        Some(PendingSheet { sheet: pending.sheet, committee: &self.committee, pending })
    }

    pub(super) fn committee_after(&self, latest: Option<PostedSheet>) -> &BTreeSet<Address> {
        let is_posted = |it: &&Pending| latest.is_some_and(|on| on.number == it.sheet.number);
        self.pending.as_ref().filter(is_posted).map_or(&self.committee, |it| &it.next_committee)
    }

    pub(super) fn compare(&self, posted: PostedSheet) -> ChainComparison {
        let mut own = [self.settled].into_iter().chain(self.pending().map(|it| it.sheet));
        match own.find(|it| it.number == posted.number) {
            Some(own) if own.short_hash() == posted.short_hash => ChainComparison::Agrees,
            Some(_) => ChainComparison::Differs,
            None if posted.number < self.settled.number => ChainComparison::Behind,
            None => ChainComparison::Ahead,
        }
    }

    /// Whether it is this market's, which has cut no later one.
    pub(super) fn is_last_cut(&self, posted: PostedSheet) -> bool {
        self.compare(posted) == ChainComparison::Agrees
            && self.pending.as_ref().is_none_or(|it| it.sheet.number == posted.number)
    }

    /// Notes that a quorum has seen this sheet finalized, and says whether the next may follow it.
    pub(super) fn settle(&mut self, posted: PostedSheet) -> bool {
        let is_last_cut = self.is_last_cut(posted);
        if let Some(pending) = self.pending.take_if(|_| is_last_cut) {
            (self.settled, self.committee) = (pending.sheet, pending.next_committee);
        }
        is_last_cut
    }

    /// Begins the next sheet, from the `changes` that the first `entry_count` entries have made.
    pub(super) fn cut(
        &mut self,
        time: u64,
        (inflow_count, inflow_hash): (u64, Keccak),
        entry_count: u64,
        changes: Changes,
        next_committee: BTreeSet<Address>,
    ) {
        assert!(self.pending.is_none(), "one sheet is pending at most");
        let sheet = BalanceSheet {
            number: self.settled.number + 1,
            previous: self.settled.hash(),
            time,
            inflow_count,
            inflow_hash,
            entry_count,
            holdings_root: self.tree.root(),
            changes: Keccak::ZERO,
            next_committee: committee_hash(&next_committee),
        };
        let (hashed, links) = Default::default();
        self.pending = Some(Pending { sheet, next_committee, unhashed: changes, hashed, links });
    }

    /// Takes a sheet that [is being hashed](Sheets::is_hashing) one step further.
    pub(super) fn hash_some(&mut self) {
        let pending = self.pending.as_mut().expect("the caller has asked");
        let mut nodes = Vec::new();
        while nodes.len() < HOLDINGS_PER_STEP
            && let Some((place, holding)) = pending.unhashed.pop_first()
        {
            nodes.push((place, holding.hash()));
            pending.hashed.push(holding);
        }
        self.tree.update(nodes);
        pending.sheet.holdings_root = self.tree.root();
        if pending.unhashed.is_empty() || pending.hashed.len().is_multiple_of(HOLDINGS_PER_PART) {
            pending.links.push(pending.sheet.changes);
            pending.sheet.changes = pending.part(pending.links.len() - 1).link();
        }
    }
}
