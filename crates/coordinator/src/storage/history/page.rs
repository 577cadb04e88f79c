//! The pages in which a chapter is stored, and the rows that hold one.
//!
//! One log entry can cause thousands of records. A page has a bound, and so has the cost of a read.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppice_protocol::codec::encode;
use serde::{Deserialize, Serialize};

use super::{Chapter, Link, keys::Key, record::Record};
use crate::machine::disk::Change;

const MOST_RECORDS: usize = 64;
/// A longer record has a page to itself.
const MOST_BYTES: usize = 32 << 10;
/// How many numbers each chapter has for its pages. It would take gigabytes to use them all.
pub(super) const PAGES_PER_CHAPTER: u64 = 1 << 20;

/// The number of the first page of the log entry at `index`.
pub(in crate::storage) fn first_page(index: u64) -> u64 {
    index.saturating_mul(PAGES_PER_CHAPTER)
}

/// A few records of one chapter, in order. It is the same on every replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::storage) struct Page {
    pub(super) records: Vec<Record>,
    pub(super) previous: Link,
}

/// Leads from a topic to a page.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pointer {
    pub(super) page: u64,
    /// How many of the page's records are on that topic.
    pub(super) records: usize,
}

impl Chapter {
    pub(super) fn into_pages(self) -> Vec<Page> {
        let (mut pages, mut bytes) = (Vec::<Page>::new(), 0);
        for record in self.into_records() {
            let length = encode(&record).len();
            bytes += length;
            match pages.last_mut() {
                Some(page) if page.records.len() < MOST_RECORDS && bytes <= MOST_BYTES => {
                    page.records.push(record);
                }
                _ => {
                    pages.push(Page { records: vec![record], ..Page::default() });
                    bytes = length;
                }
            }
        }
        assert!(pages.len() as u64 <= PAGES_PER_CHAPTER, "a chapter has too many pages");
        pages
    }
}

impl Page {
    /// The records once, and one pointer to them for each topic, however often it comes up.
    pub(super) fn rows(&self, number: u64, changes: &mut Vec<Change>) {
        changes.push(Change::Put(Key::Page(number).encode(), encode(self)));
        let mut topics = BTreeMap::new();
        for (topic, position) in self.records.iter().flat_map(Record::topics) {
            // An entry between two pots of one account names that account twice.
            let (last_position, records) = topics.entry(topic).or_insert((position, 1));
            *records += usize::from(*last_position != position);
            *last_position = position;
        }
        for (topic, (position, records)) in topics {
            let pointer = Pointer { page: number, records };
            changes.push(Change::Put(Key::Pointer(topic, position).encode(), encode(&pointer)));
        }
        for (keepsake, _) in self.records.iter().filter_map(Record::keepsake) {
            changes.push(Change::Put(Key::Pending(keepsake).encode(), Bytes::new()));
        }
    }
}
