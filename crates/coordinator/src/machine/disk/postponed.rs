//! Writes to the table for which the disk has no room yet. They can be read, like any unsynced write.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use super::{Change, Row};

/// What a change takes in memory beside its key and value.
const CHANGE_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Postponed {
    writes: VecDeque<Vec<Change>>,
    /// The latest value of each key that has been changed since there was last no write here.
    rows: BTreeMap<Vec<u8>, Option<Bytes>>,
    bytes: usize,
}

impl Postponed {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn push(&mut self, changes: Vec<Change>) {
        for change in &changes {
            self.bytes += change.size() + CHANGE_BYTES;
            match change.clone() {
                Change::Put(key, value) => self.rows.insert(key, Some(value)),
                Change::Delete(key) => self.rows.insert(key, None),
            };
        }
        self.writes.push_back(changes);
    }

    pub(super) fn oldest(&self) -> Option<&[Change]> {
        self.writes.front().map(Vec::as_slice)
    }

    /// The oldest is in the table now.
    pub(super) fn pop(&mut self) {
        self.writes.pop_front();
        if self.writes.is_empty() {
            *self = Self::default();
        }
    }

    /// A key's value or its absence, if the table's is out of date.
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.rows.get(key).cloned()
    }

    /// Whether a row of the table is still current. One that could not be read may be.
    pub(super) fn leaves_alone<E>(&self, row: &Result<Row, E>) -> bool {
        !row.as_ref().is_ok_and(|(key, _)| self.rows.contains_key(key))
    }

    /// Its own rows in `keys`, in order.
    pub(super) fn rows(&self, keys: Range<Vec<u8>>) -> impl DoubleEndedIterator<Item = Row> {
        let rows = (keys.start < keys.end).then(|| self.rows.range(keys)).into_iter().flatten();
        rows.filter_map(|(key, value)| Some((key.clone(), value.clone()?)))
    }
}
