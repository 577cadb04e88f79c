//! An ordered map in pages.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, RangeBounds};

use coppice_proof::Checksum;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::node::Node;
use crate::range::Cursor;
use crate::{Content, Range};

/// A `BTreeMap` in pages. Each entry that is borrowed mutably is hashed twice, even if it stays the same.
#[derive(Clone)]
pub struct PagedMap<K, V> {
    /// None until the first insertion, since many maps stay empty.
    root: Option<Node<K, V>>,
    len: usize,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        PagedMap { root: None, len: 0 }
    }
}

#[allow(missing_docs, reason = "each does what that of `BTreeMap` does")]
impl<K: Content + Ord, V: Content> PagedMap<K, V> {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.root.as_ref()?.get(key).map(|(_, value)| value)
    }

    pub fn get_key_value(&self, key: &K) -> Option<(&K, &V)> {
        self.root.as_ref()?.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.root.as_mut()?.get_mut(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let replaced = self.root.get_or_insert_default().insert(key, value);
        self.len += usize::from(replaced.is_none());
        replaced
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.remove_entry(key).map(|(_, value)| value)
    }

    pub fn remove_entry(&mut self, key: &K) -> Option<(K, V)> {
        self.root.as_mut()?.remove(key).inspect(|_| self.len -= 1)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        Entry { map: self, key }
    }

    pub fn first_key_value(&self) -> Option<(&K, &V)> {
        let leaf = Cursor::seek(self.root.as_ref()?, |_| 0);
        leaf.keys.first().zip(leaf.values.first())
    }

    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        let leaf = Cursor::seek(self.root.as_ref()?, <[K]>::len);
        leaf.keys.last().zip(leaf.values.last())
    }

    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.remove_entry(&self.first_key_value()?.0.clone())
    }

    pub fn range(&self, bounds: impl RangeBounds<K>) -> Range<'_, K, V> {
        Range::new(self.root.as_ref(), bounds)
    }

    pub fn iter(&self) -> Range<'_, K, V> {
        self.range(..)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        let mut leaves = Vec::new();
        self.root.iter_mut().for_each(|root| root.leaves_mut(&mut leaves));
        leaves.into_iter().flat_map(|(keys, values)| keys.iter().zip(values))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    /// It cannot change the entries that stay, and so does not hash them.
    pub fn retain(&mut self, mut keeps: impl FnMut(&K, &V) -> bool) {
        let unwanted = self.iter().filter(|(key, value)| !keeps(key, value));
        for key in Vec::from_iter(unwanted.map(|(key, _)| key.clone())) {
            self.remove(&key);
        }
    }

    pub fn split_off(&mut self, from: &K) -> Self {
        let keys = Vec::from_iter(self.range(from..).map(|(key, _)| key.clone()));
        keys.iter().filter_map(|key| self.remove_entry(key)).collect()
    }
}

/// The place of one key in a [`PagedMap`].
pub struct Entry<'a, K, V> {
    map: &'a mut PagedMap<K, V>,
    key: K,
}

impl<'a, K: Content + Ord, V: Content> Entry<'a, K, V> {
    /// The key's value. If it has none, it gets a `new` one.
    pub fn or_insert_with(self, new: impl FnOnce() -> V) -> &'a mut V {
        if !self.map.contains_key(&self.key) {
            self.map.insert(self.key.clone(), new());
        }
        self.map.get_mut(&self.key).expect("the key is in the map")
    }

    /// The key's value. If it has none, it gets the default.
    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with(V::default)
    }
}

impl<K: Content + Ord, V: Content> Index<&K> for PagedMap<K, V> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<'a, K: Content + Ord, V: Content> IntoIterator for &'a PagedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Range<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K: Content + Ord, V: Content> Extend<(K, V)> for PagedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
    }
}

impl<K: Content + Ord, V: Content> FromIterator<(K, V)> for PagedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::new();
        map.extend(entries);
        map
    }
}

impl<K: Content + Ord, V: Content + PartialEq> PartialEq for PagedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other)
    }
}

impl<K: Content + Ord, V: Content + Eq> Eq for PagedMap<K, V> {}

impl<K: Content + Ord + fmt::Debug, V: Content + fmt::Debug> fmt::Debug for PagedMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self).finish()
    }
}

impl<K: Content + Ord, V: Content> Serialize for PagedMap<K, V> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if Checksum::is::<S>() {
            return Checksum::nest(
                self.root.as_ref().map_or(0, Node::seal),
                self.len as u64,
                serializer,
            );
        }
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K, V> Deserialize<'de> for PagedMap<K, V>
where
    K: Content + Ord + Deserialize<'de>,
    V: Content + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<K, V>::deserialize(deserializer).map(Self::from_iter)
    }
}
