//! The slashes that releases before 0.3.0 left out of their index: those that took only unbonding money.
//!
//! Stored pages cannot be indexed anew. So such slashes are looked for among their prover's own entries.

use std::collections::BTreeMap;

use coppice_market::{Entry, Pot, Reason, Tally, Timestamp};
use coppice_proof::Address;
use coppice_protocol::MAX_PAGE;

use crate::storage::{Storage, Unavailable};

/// A search of the provers, in order of address. It keeps its place if a call fails or is dropped.
#[derive(Default)]
pub(crate) struct UnindexedSlashes {
    /// Whether all provers have been searched. What is slashed from then on is indexed.
    pub(crate) is_complete: bool,
    /// The prover that is being searched, and the last of its entries that has been read.
    place: Option<(Address, Option<Entry>)>,
    found: BTreeMap<u64, Entry>,
}

impl UnindexedSlashes {
    /// The prover with which the search goes on.
    pub(crate) fn next_prover(&self) -> Address {
        self.place.map_or(Address::ZERO, |(prover, _)| prover)
    }

    /// Searches the entries of a `prover`, `until` the upgrade. It had this `tally` when the ledger had `length` entries.
    pub(crate) async fn search(
        &mut self,
        storage: &Storage,
        (prover, tally): (Address, Tally),
        length: u64,
        until: Timestamp,
    ) -> Result<(), Unavailable> {
        self.place.take_if(|(searched, _)| *searched != prover);
        let (_, last) = self.place.get_or_insert((prover, None));
        // A bond is locked stake, so only a forgery can leave a slash with no stake to take.
        let count = (tally.forged + tally.expired) as usize;
        if tally.forged == 0
            || count <= MAX_PAGE
                && storage.recent_slashes(Some(prover), length, count).await?.len() == count
        {
            return Ok(());
        }
        while last.is_none_or(|it| it.time <= until) {
            let from = last.map_or(0, |it| it.serial + 1);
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
