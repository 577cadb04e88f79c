//! Finding the next few pages on a topic, without ever skipping one that lies in a gap.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use super::{
    Search, View, checked::Followed, keys::Key, lineage::Doubt, page::Page, record::Record,
};
use crate::storage::{Storage, Unavailable, peers::Request};

const MOST_PAGES: usize = 32;
/// A search starts again if its rows are evicted while it reads them.
const MOST_ATTEMPTS: usize = 8;

/// The matching records of each page that was found, by the page's number.
pub(in crate::storage) type Hits = BTreeMap<u64, Page>;

/// What this node finds without its peers.
struct Own {
    hits: Hits,
    /// The gaps that could hide an earlier hit than the last, or any if the hits are few.
    gaps: Vec<Range<u64>>,
    /// It speaks for the pages before this one.
    next: u64,
}

impl Search {
    pub(super) fn limit(self) -> usize {
        self.pages.min(MOST_PAGES)
    }

    fn key(self, position: u64) -> Vec<u8> {
        Key::Pointer(self.topic, position).encode()
    }

    fn matches(self, record: &Record) -> bool {
        record.topics().any(|(topic, position)| topic == self.topic && position >= self.from)
    }

    /// Leaves only the matching records in `page`.
    pub(super) fn sift(self, mut page: Page) -> Page {
        page.records.retain(|record| self.matches(record));
        page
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
        let Own { mut hits, gaps, next } = self.search_own(search).await?;
        let is_own = gaps.is_empty();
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

    /// A peer's `search` of `range`, if this node has all of it. The answer is the same with or
    /// without a store, however far beyond the range this node has come, so that peers can agree.
    pub(in crate::storage) async fn search_for_peer(
        &self,
        search: Search,
        range: &Range<u64>,
    ) -> Option<Hits> {
        self.coverage().await.ok()?.covers(range).then_some(())?;
        let Own { hits, gaps, .. } = self.search_own(search).await.ok()?;
        gaps.iter().all(|gap| gap.end <= range.start || range.end <= gap.start).then_some(())?;
        Some(
            hits.into_iter()
                .take(search.limit())
                .filter(|(number, _)| range.contains(number))
                .collect(),
        )
    }

    /// What the table and the store have.
    async fn search_own(&self, search: Search) -> Result<Own, Unavailable> {
        let doubt = self.doubt().await?;
        if doubt.spares_store_from(0)
            && let Some(own) = self.search_oldest(search).await
        {
            return Ok(own);
        }
        let mut own = self.search_table(search, doubt).await?;
        if let Some(cold) = &self.cold {
            for gap in std::mem::take(&mut own.gaps) {
                if !doubt.spares_store_from(gap.start) {
                    own.gaps.push(gap);
                    continue;
                }
                let found = cold.search(search, &gap).await;
                let (hits, lacking) = found.unwrap_or_else(|_| (Hits::new(), vec![gap]));
                own.hits.extend(hits);
                own.gaps.extend(lacking);
            }
        }
        Ok(own)
    }

    async fn search_table(&self, search: Search, doubt: Doubt) -> Result<Own, Unavailable> {
        for _ in 0..MOST_ATTEMPTS {
            let view = self.history.view().await?;
            let (hits, gaps) = match view.search_with_gaps(search, doubt).await {
                Some(found) => found,
                // This node's memory is suspect, so another coordinator had better answer.
                None if view.has_met_damage.load(Relaxed) => break,
                None if view.is_overtaken() => continue,
                None => (Hits::new(), view.coverage.emptied().gaps),
            };
            return Ok(Own { hits, gaps, next: view.coverage.next });
        }
        Err(Unavailable::History)
    }

    /// The whole answer, if the store has it before the table's first page. The table would pass over
    /// all its deleted pointers, only to find later pages.
    async fn search_oldest(&self, search: Search) -> Option<Own> {
        let (cold, coverage) = (self.cold.as_ref()?, self.history.coverage().await.ok()?);
        let oldest = coverage.gaps.first().filter(|gap| gap.start == 0)?;
        let (hits, gaps) = cold.search(search, oldest).await.ok()?;
        let last = *hits.keys().next_back().filter(|_| hits.len() == search.limit())?;
        let is_whole = gaps.iter().all(|gap| last < gap.start);
        is_whole.then_some(Own { hits, gaps: Vec::new(), next: coverage.next })
    }
}

impl View<'_> {
    /// What this node has. It misses nothing in the ranges that this node covers.
    async fn search(&self, search: Search) -> Option<Hits> {
        let pointers = self.pointers(search.topic, search.from, search.limit()).await?;
        let mut hits = Hits::new();
        for followed in self.follow_all(search.topic, pointers).await {
            let Followed { pointer, page, .. } = followed?;
            hits.insert(pointer.page, search.sift(page));
        }
        Some(hits)
    }

    /// What this node has, and the gaps that could hide anything before the end of that.
    async fn search_with_gaps(
        &self,
        search: Search,
        doubt: Doubt,
    ) -> Option<(Hits, Vec<Range<u64>>)> {
        if self.coverage.gaps.is_empty() && doubt.end == 0 {
            let hits = self.search(search).await?;
            return (!self.is_overtaken()).then_some((hits, Vec::new()));
        }
        // Positions grow with page numbers, so a pointer at or before `from` bounds the doubt.
        // It is read first: one that repair added later could belong among the hits.
        let keys = search.key(0)..search.key(search.from.saturating_add(1));
        let start = match self.read(|table| table.last(keys)).await.ok()? {
            Some(row) => self.follow(row).await?.pointer.page,
            None => 0,
        };
        // A pointer that is itself in doubt bounds nothing.
        let start = if start < doubt.end { 0 } else { start };
        let hits = self.search(search).await?;
        // False hits may have crowded out true ones.
        hits.keys().all(|page| *page >= doubt.end).then_some(())?;
        let is_full = hits.len() == search.limit();
        let end = hits.keys().next_back().filter(|_| is_full).copied().unwrap_or(u64::MAX);
        let mut coverage = self.coverage.clone();
        if doubt.end > 0 {
            coverage.open(&(0..doubt.end));
        }
        if self.is_overtaken() {
            self.history.coverage().await.ok()?.gaps.iter().for_each(|gap| coverage.open(gap));
        }
        Some((hits, coverage.gaps_in(&(start..end))))
    }
}
