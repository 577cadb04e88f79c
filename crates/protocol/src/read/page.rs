//! Short pages of provers, batches, entries and slashes.

use coppice_market::{Entry, Slash};
use coppice_proof::{Address, RollupName, Sequence};
use serde::{Deserialize, Serialize};

/// Each item of a list that runs backwards is looked up by itself.
const SHORT_PAGE: usize = 50;
const PROVERS_PER_PAGE: usize = 100;

/// A limit of zero asks for the `most` that a page may hold.
pub(super) fn page_size(limit: u32, most: usize) -> usize {
    if limit == 0 { most } else { most.min(limit as usize) }
}

/// Asks for a page of provers. The default is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProversQuery {
    /// The lowest address wanted.
    pub from: Option<Address>,
    /// The most provers in a page, or zero for as many as are allowed.
    pub limit: u32,
}

impl ProversQuery {
    /// How many provers a page may hold.
    pub fn page_size(&self) -> usize {
        page_size(self.limit, PROVERS_PER_PAGE)
    }
}

/// Asks for a rollup's latest batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchesQuery {
    /// Whose.
    pub rollup: RollupName,
    /// Only those with a lower number.
    pub before: Option<Sequence>,
    /// The most batches in a page, or zero for as many as are allowed.
    pub limit: u32,
}

impl BatchesQuery {
    /// How many batches a page may hold.
    pub fn page_size(&self) -> usize {
        page_size(self.limit, SHORT_PAGE)
    }
}

/// Asks for the latest ledger entries, or the latest slashes. The default is everybody's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecentQuery {
    /// Only those that touch this account.
    pub account: Option<Address>,
    /// Only those with a lower serial in the ledger.
    pub before: Option<u64>,
    /// The most in a page, or zero for as many as are allowed.
    pub limit: u32,
}

impl RecentQuery {
    /// How many a page may hold.
    pub fn page_size(&self) -> usize {
        page_size(self.limit, SHORT_PAGE)
    }
}

/// Ledger entries, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryPage {
    /// The entries.
    pub entries: Vec<Entry>,
    /// The next page's `before`, unless this is the last.
    pub next: Option<u64>,
}

/// Slashes, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlashPage {
    /// The slashes.
    pub slashes: Vec<Slash>,
    /// The next page's `before`, unless this is the last.
    pub next: Option<u64>,
}
