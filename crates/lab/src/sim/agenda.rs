//! The queue of what is due.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use slab::Slab;

/// The nanoseconds on one page of the agenda.
const PAGE: u64 = 250_000_000;

/// Nanoseconds, turn and key. The items stay in their slab, so that the heap moves few bytes.
type Entry = Reverse<(u64, u64, usize)>;

/// Gives items back in order of time, and in the order of their adding when times are equal.
pub(super) struct Agenda<T> {
    /// Only the open page is kept in order, so that the heap fits in the processor's cache.
    due: BinaryHeap<Entry>,
    open_page: u64,
    later_pages: BTreeMap<u64, Vec<Entry>>,
    items: Slab<T>,
    turns: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        let (due, later_pages) = Default::default();
        Self { due, open_page: 0, later_pages, items: Slab::new(), turns: 0 }
    }
}

impl<T> Agenda<T> {
    pub(super) fn add(&mut self, at: Duration, item: T) {
        let nanoseconds = u64::try_from(at.as_nanos()).unwrap_or(u64::MAX);
        self.turns += 1;
        let entry = Reverse((nanoseconds, self.turns, self.items.insert(item)));
        match nanoseconds / PAGE {
            page if page <= self.open_page => self.due.push(entry),
            page => self.later_pages.entry(page).or_default().push(entry),
        }
    }

    pub(super) fn pop(&mut self) -> Option<(Duration, T)> {
        if self.due.is_empty() {
            let (page, entries) = self.later_pages.pop_first()?;
            self.open_page = page;
            self.due.extend(entries);
        }
        let Reverse((nanoseconds, _, key)) = self.due.pop()?;
        Some((Duration::from_nanos(nanoseconds), self.items.remove(key)))
    }
}
