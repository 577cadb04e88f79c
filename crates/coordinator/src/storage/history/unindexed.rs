//! The slashes that releases before 0.3.0 left out of their index: those that took only unbonding money.
//!
//! Stored pages cannot be indexed anew. So such slashes are looked for among their prover's own entries.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{Entry, Pot, Reason, Tally, Timestamp};
use coppice_proof::Address;
use coppice_protocol::MAX_PAGE;

use crate::storage::{Storage, Unavailable};

/// A search of the provers, in any order. It keeps its place in each if a call fails or is dropped.
#[derive(Default)]
pub(crate) struct UnindexedSlashes {
    /// It reads no entry before this serial.
    first_serial: u64,
    /// Whether all provers have been searched. What is slashed from then on is indexed.
    pub(crate) is_complete: bool,
    /// The forgers that have been searched.
    searched: BTreeSet<Address>,
    /// For those that are being searched, the last entry that has been read.
    places: BTreeMap<Address, Option<Entry>>,
    found: BTreeMap<u64, Entry>,
}

impl UnindexedSlashes {
    /// A search for one page, whose oldest slash has this serial. It needs no older history.
    pub(crate) fn starting_at(first_serial: u64) -> Self {
        Self { first_serial, ..Self::default() }
    }

    /// Whether a prover with this `tally` may have any. A bond is locked stake, so only a forgery can
    /// leave a slash with no stake to take.
    pub(crate) fn are_possible(tally: Tally) -> bool {
        tally.forged > 0
    }

    /// Searches the entries of a `prover`, `until` the upgrade. It had this `tally` when the ledger had `length` entries.
    pub(crate) async fn search(
        &mut self,
        storage: &Storage,
        (prover, tally): (Address, Tally),
        length: u64,
        until: Timestamp,
    ) -> Result<(), Unavailable> {
        if !Self::are_possible(tally) || self.searched.contains(&prover) {
            return Ok(());
        }
        let count = (tally.forged + tally.expired) as usize;
        let are_all_indexed = self.first_serial == 0
            && count <= MAX_PAGE
            && storage.recent_slashes(Some(prover), length, count).await?.len() == count;
        let last = self.places.entry(prover).or_default();
        while !are_all_indexed && last.is_none_or(|it| it.time <= until) {
            let from = last.map_or(self.first_serial, |it| it.serial + 1);
            let page = storage.ledger(from, Some(prover), MAX_PAGE).await?;
            if page.is_empty() {
                break;
            }
            for entry in page {
                let is_first = last.replace(entry).is_none_or(|it| it.reason != entry.reason);
                if is_first
                    && matches!((entry.reason, entry.from), (Reason::Slash(_), Pot::Unbonding(_)))
                {
                    self.found.insert(entry.serial, entry);
                }
            }
        }
        self.places.remove(&prover);
        self.searched.insert(prover);
        Ok(())
    }

    /// Adds what has been found to a `page` from [`Storage::recent_slashes`] with the same arguments.
    pub(crate) fn add_to(
        &self,
        page: &mut Vec<Entry>,
        prover: Option<Address>,
        before: u64,
        limit: usize,
    ) {
        let earlier = self.found.range(..before).rev().map(|(_, entry)| entry);
        page.extend(
            earlier.filter(|it| prover.is_none() || it.from.account() == prover).take(limit),
        );
        page.sort_by_key(|entry| std::cmp::Reverse(entry.serial));
        page.dedup();
        page.truncate(limit);
    }
}
