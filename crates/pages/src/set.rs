//! An ordered set in pages.

use std::fmt;
use std::ops::RangeBounds;

use coppice_proof::Checksum;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Content, PagedMap, Range};

/// A `BTreeSet` in pages.
#[derive(Clone, PartialEq, Eq)]
pub struct PagedSet<T: Content + Ord>(PagedMap<T, ()>);

impl<T: Content + Ord> Default for PagedSet<T> {
    fn default() -> Self {
        PagedSet(PagedMap::new())
    }
}

#[allow(missing_docs, reason = "each does what that of `BTreeSet` does")]
impl<T: Content + Ord> PagedSet<T> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, item: &T) -> bool {
        self.0.contains_key(item)
    }

    pub fn insert(&mut self, item: T) -> bool {
        self.0.insert(item, ()).is_none()
    }

    pub fn remove(&mut self, item: &T) -> bool {
        self.0.remove(item).is_some()
    }

    pub fn clear(&mut self) {
        *self = Self::new();
    }

    pub fn first(&self) -> Option<&T> {
        self.0.first_key_value().map(|(item, ())| item)
    }

    pub fn last(&self) -> Option<&T> {
        self.0.last_key_value().map(|(item, ())| item)
    }

    pub fn pop_first(&mut self) -> Option<T> {
        self.0.pop_first().map(|(item, ())| item)
    }

    pub fn range(&self, bounds: impl RangeBounds<T>) -> Items<'_, T> {
        Items(self.0.range(bounds))
    }

    pub fn iter(&self) -> Items<'_, T> {
        self.range(..)
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&T) -> bool) {
        self.0.retain(|item, ()| keeps(item));
    }
}

/// Some items of a [`PagedSet`], in order.
#[derive(Clone)]
pub struct Items<'a, T>(Range<'a, T, ()>);

impl<'a, T: Content + Ord> Iterator for Items<'a, T> {
    type Item = &'a T;

    #[inline]
    fn next(&mut self) -> Option<&'a T> {
        self.0.next().map(|(item, ())| item)
    }
}

impl<T: Content + Ord> DoubleEndedIterator for Items<'_, T> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        self.0.next_back().map(|(item, ())| item)
    }
}

impl<'a, T: Content + Ord> IntoIterator for &'a PagedSet<T> {
    type Item = &'a T;
    type IntoIter = Items<'a, T>;

    fn into_iter(self) -> Items<'a, T> {
        self.iter()
    }
}

impl<T: Content + Ord> Extend<T> for PagedSet<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        self.0.extend(items.into_iter().map(|item| (item, ())));
    }
}

impl<T: Content + Ord> FromIterator<T> for PagedSet<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        PagedSet(items.into_iter().map(|item| (item, ())).collect())
    }
}

impl<T: Content + Ord + fmt::Debug> fmt::Debug for PagedSet<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl<T: Content + Ord> Serialize for PagedSet<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if Checksum::is::<S>() {
            return self.0.serialize(serializer);
        }
        let mut items = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|item| items.serialize_element(item))?;
        items.end()
    }
}

impl<'de, T: Content + Ord + Deserialize<'de>> Deserialize<'de> for PagedSet<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<T>::deserialize(deserializer).map(Self::from_iter)
    }
}
