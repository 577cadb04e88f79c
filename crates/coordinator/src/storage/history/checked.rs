//! Reads that check each row, because the table checks only what comes from the disk.
//!
//! A row may rest in the table's cache for days. The chain of pages already holds a digest of every
//! page, so rows need no checksum of their own, and those of earlier releases are covered too:
//!
//! | row | is checked against |
//! |---|---|
//! | a page | the link at the end of the next page, or the coverage's head |
//! | the last page before a gap | its [`Key::Edge`] |
//! | a pointer | the page that it leads to |
//! | the absence of a pointer | its [`Key::Mirror`], since a row whose key is damaged is not found |

use std::{io, sync::atomic::Ordering::Relaxed};

use coppice_protocol::codec::{decode, encode};
use futures::future::join_all;

use super::keys::{Key, Topic};
use super::page::{Page, Pointer};
use super::{Coverage, Link, View, note_damage};
use crate::machine::disk::Row;

/// It bounds a scan where many pages without a ledger entry lie between those with one.
const PAGES_SCANNED_PER_POINTER: usize = 4;

/// A pointer and its page, both intact.
pub(super) struct Followed {
    /// That of the page's last record on the pointer's topic.
    pub(super) position: u64,
    pub(super) pointer: Pointer,
    pub(super) page: Page,
}

impl View<'_> {
    /// The first `limit` pointers on `topic` from the position `from`, with none left out.
    pub(super) async fn pointers(&self, topic: Topic, from: u64, limit: usize) -> Option<Vec<Row>> {
        let keys =
            |key: fn(Topic, u64) -> Key| key(topic, from).encode()..key(topic, u64::MAX).encode();
        // A pointer and its mirror are one write, so the later scan sees every pointer of the earlier.
        let mirrors = self.read(|table| table.scan(keys(Key::Mirror), limit)).await.ok()?;
        let pointers = self.read(|table| table.scan(keys(Key::Pointer), limit)).await.ok()?;
        // The two keys differ only in their first byte.
        let is_accounted_for = |(mirror, _): &Row| {
            let place = pointers.binary_search_by(|(key, _)| key[1..].cmp(&mirror[1..]));
            place.is_ok() || place == Err(limit)
        };
        if !mirrors.iter().all(is_accounted_for) {
            return self.damaged("a pointer is missing");
        }
        Some(pointers)
    }

    /// Follows a pointer's row. It gives nothing if a row is unreadable, or not shown to be intact.
    pub(super) async fn follow(&self, row: Row) -> Option<Followed> {
        self.follow_among(row, &[]).await
    }

    /// Follows consecutive `pointers` on a topic. Most pages have a ledger entry, so one scan reads the
    /// ledger's. Otherwise each page takes two reads, and the hand-over to a thread is most of their cost.
    pub(super) async fn follow_all(
        &self,
        topic: Topic,
        pointers: Vec<Row>,
    ) -> Vec<Option<Followed>> {
        let page_key = |(_, value): &Row| Some(Key::Page(decode::<Pointer>(value)?.page).encode());
        let mut scanned = Vec::new();
        if let (Topic::Ledger, [first, .., last]) = (topic, &pointers[..])
            && let Some((first, last)) = page_key(first).zip(page_key(last))
            && first < last
        {
            let limit = PAGES_SCANNED_PER_POINTER * pointers.len();
            scanned = self.read(|table| table.scan(first..last, limit)).await.unwrap_or_default();
        }
        join_all(pointers.into_iter().map(|row| self.follow_among(row, &scanned))).await
    }

    async fn follow_among(&self, (key, value): Row, scanned: &[Row]) -> Option<Followed> {
        let Some((Key::Pointer(topic, position), pointer)) =
            decode(&key).zip(decode::<Pointer>(&value))
        else {
            return self.damaged("a pointer does not decode");
        };
        let page = match self.intact_among(pointer.page, scanned) {
            Some(row) => decode(row)?,
            None => self.page(pointer.page).await?,
        };
        if page.pointers(pointer.page).get(&topic) != Some(&(position, pointer)) {
            return self.damaged("a pointer does not match its page");
        }
        Some(Followed { position, pointer, page })
    }

    /// A page's row, if the `scanned` rows hold it and a successor in its run that vouches for it.
    fn intact_among<'a>(&self, number: u64, scanned: &'a [Row]) -> Option<&'a [u8]> {
        let key = Key::Page(number).encode();
        let place = scanned.binary_search_by(|(other, _)| other.cmp(&key)).ok()?;
        let [(_, row), (next_key, successor), ..] = &scanned[place..] else { return None };
        self.coverage.has(number).then_some(())?;
        let link = Link::to(number, row);
        let run = self.coverage.run_after(&(link.end()..link.end()));
        (*next_key < Key::Page(run.end).encode() && successor.ends_with(&encode(&link)))
            .then_some(row)
    }

    async fn page(&self, number: u64) -> Option<Page> {
        let later;
        let coverage = if self.coverage.has(number) {
            &self.coverage
        } else {
            // The page may have been written since this view was taken.
            later = self.history.coverage().await.ok()?;
            &later
        };
        let row = self.get(Key::Page(number)).await.ok()?;
        let Some(row) = row.filter(|_| coverage.has(number)) else {
            return self.damaged("a pointer leads to no page");
        };
        if !self.is_in_chain(Link::to(number, &row), coverage).await? {
            return self.damaged("a page does not match its digest");
        }
        decode(&row)
    }

    /// Whether the chain has `link`. It gives nothing if this node cannot tell.
    async fn is_in_chain(&self, link: Link, coverage: &Coverage) -> Option<bool> {
        if coverage.head.end() == link.end() {
            return Some(coverage.head == link);
        }
        let run = coverage.run_after(&(link.end()..link.end()));
        let keys = Key::Page(run.start).encode()..Key::Page(run.end).encode();
        let successor = match self.read(|table| table.scan(keys, 1)).await.ok()?.pop() {
            Some((_, page)) => page,
            None => self.get(Key::Edge(link.end())).await.ok()??,
        };
        Some(successor.ends_with(&encode(&link)))
    }

    pub(super) fn damaged<T>(&self, sign: &str) -> Option<T> {
        // A row that was evicted between two reads looks the same. Real damage is met again.
        if !self.is_overtaken() {
            self.has_met_damage.store(true, Relaxed);
            note_damage(&self.history.is_damaged, &io::Error::other(sign));
        }
        None
    }
}
