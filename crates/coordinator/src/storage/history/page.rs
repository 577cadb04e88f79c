//! The pages in which a chapter is stored, and the rows that hold one.
//!
//! One log entry can cause thousands of records. A page has a bound, and so has the cost of a read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coppice_protocol::codec::encode;
use serde::{Deserialize, Serialize};

use super::{
    Chapter, Link,
    keys::{Key, Topic},
    record::Record,
};
use crate::{machine::disk::Change, storage::artifact::Artifact};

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
    /// It comes last, so that a row can be seen to end with it.
    pub(super) previous: Link,
}

/// A page that is encoded once, so that the bytes that are hashed are the bytes that are stored.
pub(super) struct EncodedPage {
    pub(super) number: u64,
    pub(super) page: Page,
    pub(super) row: Bytes,
}

/// Leads from a topic to a page.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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
    /// What it calls for.
    pub(super) fn artifacts(&self) -> BTreeSet<Artifact> {
        self.records.iter().filter_map(Record::artifact).map(|(artifact, _)| artifact).collect()
    }

    /// A [`Key::Caller`] for each of its forgeries. A final proof needs none, since it has one page.
    pub(super) fn callers(&self, number: u64) -> impl Iterator<Item = Key> + use<> {
        self.artifacts().into_iter().filter_map(move |artifact| match artifact {
            Artifact::Forgery(proof) => Some(Key::Caller(proof, number)),
            Artifact::FinalProof(_) => None,
        })
    }

    /// For each topic, however often it comes up, its last position here and the pointer to this page.
    pub(super) fn pointers(&self, number: u64) -> BTreeMap<Topic, (u64, Pointer)> {
        let mut pointers = BTreeMap::new();
        for (topic, position) in self.records.iter().flat_map(Record::topics) {
            let first = (position, Pointer { page: number, records: 1 });
            let (last_position, pointer) = pointers.entry(topic).or_insert(first);
            // An entry between two pots of one account names that account twice.
            pointer.records += usize::from(*last_position != position);
            *last_position = position;
        }
        pointers
    }
}

impl EncodedPage {
    pub(super) fn new(number: u64, page: Page) -> Self {
        Self { number, row: encode(&page), page }
    }

    pub(super) fn link(&self) -> Link {
        Link::to(self.number, &self.row)
    }

    /// The page's own row, its pointers and their mirrors, and a row for each artifact that it calls for.
    pub(super) fn rows(self, changes: &mut Vec<Change>) {
        changes.push(Change::Put(Key::Page(self.number).encode(), self.row));
        for (topic, (position, pointer)) in self.page.pointers(self.number) {
            changes.push(Change::Put(Key::Pointer(topic, position).encode(), encode(&pointer)));
            changes.push(Change::Put(Key::Mirror(topic, position).encode(), Bytes::new()));
        }
        let pending = self.page.artifacts().into_iter().map(Key::Pending);
        for key in pending.chain(self.page.callers(self.number)) {
            changes.push(Change::Put(key.encode(), Bytes::new()));
        }
    }
}
