//! Finding the next few pages on a topic, without ever skipping one that lies in a gap.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::{
    View,
    checked::Followed,
    keys::{Key, Topic},
    page::Page,
    record::Record,
};
use crate::storage::{Storage, Unavailable, peers::Request};

const MOST_PAGES: usize = 32;

/// Asks for the first few pages that have records on `topic` at position `from` or later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::storage) struct Search {
    pub(super) topic: Topic,
    pub(super) from: u64,
    pub(super) pages: usize,
}

/// The matching records of each page that was found, by the page's number.
pub(in crate::storage) type Hits = BTreeMap<u64, Page>;

impl Search {
    fn limit(self) -> usize {
        self.pages.min(MOST_PAGES)
    }

    fn key(self, position: u64) -> Vec<u8> {
        Key::Pointer(self.topic, position).encode()
    }

    fn matches(self, record: &Record) -> bool {
        record.topics().any(|(topic, position)| topic == self.topic && position >= self.from)
    }

    /// Whether the numbers of the matching `records` show that one is missing.
    fn skips_any(self, records: &[Record]) -> bool {
        let topics = records.iter().flat_map(Record::topics);
        let positions = topics.filter(|(topic, _)| *topic == self.topic).map(|(_, at)| at);
        self.topic.is_dense()
            && positions.zip(self.from..=u64::MAX).any(|(found, due)| found != due)
    }
}

impl Storage {
    /// The matching records, in order. There are none only if history has none.
    pub(super) async fn search(&self, search: Search) -> Result<Vec<Record>, Unavailable> {
        let view = self.history.view().await?;
        let (mut hits, gaps) = match view.search_with_gaps(search).await {
            Some(found) => found,
            // This node's memory is suspect, so another coordinator had better answer.
            None if view.has_met_damage.load(Relaxed) => return Err(Unavailable::History),
            None => (Hits::new(), view.coverage.emptied().gaps),
        };
        let (next, is_own) = (view.coverage.next, gaps.is_empty());
        drop(view);
        for gap in gaps {
            let found = self.peers.corroborate::<Hits>(&Request::Search(search, gap)).await;
            hits.extend(found.ok_or(Unavailable::History)?);
        }
        // Beyond the view, a peer or this node itself may have a gap that was not asked about.
        let hits = hits.into_iter().take_while(|(number, _)| *number < next).take(search.limit());
        let records = Vec::from_iter(hits.flat_map(|(_, page)| page.records));
        if search.skips_any(&records) {
            if is_own {
                self.history.note_hole(search);
            }
            return Err(Unavailable::History);
        }
        Ok(records)
    }
}

impl View<'_> {
    /// What this node has. It misses nothing in the ranges that this node covers.
    pub(in crate::storage) async fn search(&self, search: Search) -> Option<Hits> {
        let pointers = self.pointers(search.topic, search.from, search.limit()).await?;
        let mut hits = Hits::new();
        for followed in self.follow_all(search.topic, pointers).await {
            let Followed { pointer, mut page, .. } = followed?;
            page.records.retain(|record| search.matches(record));
            hits.insert(pointer.page, page);
        }
        Some(hits)
    }

    /// What this node has, and the gaps that could hide anything before the end of that.
    async fn search_with_gaps(&self, search: Search) -> Option<(Hits, Vec<Range<u64>>)> {
        if self.coverage.gaps.is_empty() {
            return Some((self.search(search).await?, Vec::new()));
        }
        // Positions grow with page numbers, so a pointer at or before `from` bounds the doubt.
        // It is read first: one that repair added later could belong among the hits.
        let keys = search.key(0)..search.key(search.from.saturating_add(1));
        let start = match self.read(|table| table.last(keys)).await? {
            Some(row) => self.follow(row).await?.pointer.page,
            None => 0,
        };
        let hits = self.search(search).await?;
        let is_full = hits.len() == search.limit();
        let end = hits.keys().next_back().filter(|_| is_full).copied().unwrap_or(u64::MAX);
        Some((hits, self.coverage.gaps_in(&(start..end))))
    }
}
