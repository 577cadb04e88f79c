//! An ordered map and set whose copies share their entries.
//!
//! The log waits while the scheduler is copied for a snapshot or a digest. So whatever grows with the
//! fleet lies in sorted *chunks*. A copy takes a reference to each chunk, and a later change copies
//! only the chunk that it touches. Equality and the encoding depend on the entries alone, and are those
//! of `BTreeMap` and `BTreeSet`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Index;
use std::sync::Arc;

use serde::ser::{SerializeMap, SerializeSeq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::steps;

/// A longer chunk is split. An insertion moves half a chunk, and a copy of the map visits every chunk.
const MAX_CHUNK_ENTRIES: usize = 64;

#[derive(Clone)]
pub(crate) struct SharedMap<Key, Value> {
    /// No chunk is empty.
    chunks: Vec<Arc<Chunk<Key, Value>>>,
    /// `separators[i]` is above every key of chunk `i`, and above no key of the next chunk.
    separators: Vec<Key>,
    len: usize,
}

#[derive(Clone)]
struct Chunk<Key, Value> {
    keys: Vec<Key>,
    values: Vec<Value>,
}

impl<Key: Ord + Copy, Value: Clone> SharedMap<Key, Value> {
    fn chunk_of(&self, key: &Key) -> usize {
        steps::count();
        self.separators.partition_point(|separator| separator <= key)
    }

    pub(crate) fn get(&self, key: &Key) -> Option<&Value> {
        let chunk = self.chunks.get(self.chunk_of(key))?;
        Some(&chunk.values[chunk.keys.binary_search(key).ok()?])
    }

    pub(crate) fn get_or_default(&mut self, key: Key) -> &mut Value
    where
        Value: Default,
    {
        loop {
            let index = self.chunk_of(&key);
            if let Some(Ok(place)) = self.chunks.get(index).map(|it| it.keys.binary_search(&key)) {
                return &mut Arc::make_mut(&mut self.chunks[index]).values[place];
            }
            self.insert_new(key, Value::default());
        }
    }

    /// Adds the entry and returns true, unless the map has the key already.
    fn insert_new(&mut self, key: Key, value: Value) -> bool {
        if self.chunks.is_empty() {
            self.chunks.push(Arc::new(Chunk { keys: Vec::new(), values: Vec::new() }));
        }
        let index = self.chunk_of(&key);
        let Err(place) = self.chunks[index].keys.binary_search(&key) else { return false };
        let Chunk { keys, values } = Arc::make_mut(&mut self.chunks[index]);
        keys.insert(place, key);
        values.insert(place, value);
        self.len += 1;
        if keys.len() == MAX_CHUNK_ENTRIES {
            let half = MAX_CHUNK_ENTRIES / 2;
            let upper = Chunk { keys: keys.split_off(half), values: values.split_off(half) };
            values.shrink_to_fit();
            self.separators.insert(index, upper.keys[0]);
            self.chunks.insert(index + 1, Arc::new(upper));
        }
        true
    }

    pub(crate) fn remove(&mut self, key: &Key) -> Option<Value> {
        let index = self.chunk_of(key);
        let place = self.chunks.get(index)?.keys.binary_search(key).ok()?;
        let Chunk { keys, values } = Arc::make_mut(&mut self.chunks[index]);
        keys.remove(place);
        let value = values.remove(place);
        self.len -= 1;
        if keys.is_empty() {
            self.chunks.remove(index);
            if !self.separators.is_empty() {
                self.separators.remove(index.saturating_sub(1));
            }
        }
        Some(value)
    }

    pub(crate) fn last_key(&self) -> Option<&Key> {
        self.chunks.last()?.keys.last()
    }

    pub(crate) fn iter(&self) -> Entries<'_, Key, Value> {
        Entries { chunks: &self.chunks, place: 0 }
    }

    /// The entries whose keys are not below `first`, in order.
    pub(crate) fn starting_at(&self, first: Key) -> Entries<'_, Key, Value> {
        let chunks = &self.chunks[self.chunk_of(&first)..];
        let place = chunks.first().map_or(0, |it| it.keys.partition_point(|key| *key < first));
        Entries { chunks, place }
    }
}

/// The entries from `place` in the first of the `chunks` onwards.
pub(crate) struct Entries<'a, Key, Value> {
    chunks: &'a [Arc<Chunk<Key, Value>>],
    place: usize,
}

impl<'a, Key, Value> Iterator for Entries<'a, Key, Value> {
    type Item = (&'a Key, &'a Value);

    fn next(&mut self) -> Option<Self::Item> {
        steps::count();
        if self.place == self.chunks.first()?.keys.len() {
            (self.chunks, self.place) = (&self.chunks[1..], 0);
        }
        let (chunk, place) = (self.chunks.first()?, self.place);
        self.place += 1;
        Some((&chunk.keys[place], &chunk.values[place]))
    }
}

impl<Key, Value> Default for SharedMap<Key, Value> {
    fn default() -> Self {
        SharedMap { chunks: Vec::new(), separators: Vec::new(), len: 0 }
    }
}

impl<Key: Ord + Copy, Value: Clone> Index<&Key> for SharedMap<Key, Value> {
    type Output = Value;

    fn index(&self, key: &Key) -> &Value {
        self.get(key).expect("the map has the key")
    }
}

impl<Key: Ord + Copy, Value: Clone + PartialEq> PartialEq for SharedMap<Key, Value> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<Key: Ord + Copy, Value: Clone + Eq> Eq for SharedMap<Key, Value> {}

impl<Key: Ord + Copy + fmt::Debug, Value: Clone + fmt::Debug> fmt::Debug for SharedMap<Key, Value> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<Key: Ord + Copy + Serialize, Value: Clone + Serialize> Serialize for SharedMap<Key, Value> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<Key: Ord + Copy, Value: Clone> FromIterator<(Key, Value)> for SharedMap<Key, Value> {
    fn from_iter<Pairs: IntoIterator<Item = (Key, Value)>>(pairs: Pairs) -> Self {
        let mut map = SharedMap::default();
        pairs.into_iter().for_each(|(key, value)| _ = map.insert_new(key, value));
        map
    }
}

impl<'de, Key, Value> Deserialize<'de> for SharedMap<Key, Value>
where
    Key: Ord + Copy + Deserialize<'de>,
    Value: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(SharedMap::from_iter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SharedSet<Key: Ord + Copy>(SharedMap<Key, ()>);

impl<Key: Ord + Copy> SharedSet<Key> {
    /// Returns whether the key is new.
    pub(crate) fn insert(&mut self, key: Key) -> bool {
        self.0.insert_new(key, ())
    }

    /// Returns whether the set had the key.
    pub(crate) fn remove(&mut self, key: &Key) -> bool {
        self.0.remove(key).is_some()
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.len == 0
    }

    pub(crate) fn first(&self) -> Option<&Key> {
        self.iter().next()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Key> {
        self.0.iter().map(|(key, ())| key)
    }

    /// The keys that are not below `first`, in order.
    pub(crate) fn starting_at(&self, first: Key) -> impl Iterator<Item = &Key> {
        self.0.starting_at(first).map(|(key, ())| key)
    }
}

impl<Key: Ord + Copy> Default for SharedSet<Key> {
    fn default() -> Self {
        SharedSet(SharedMap::default())
    }
}

impl<Key: Ord + Copy + Serialize> Serialize for SharedSet<Key> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|key| list.serialize_element(key))?;
        list.end()
    }
}

impl<'de, Key: Ord + Copy + Deserialize<'de>> Deserialize<'de> for SharedSet<Key> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let keys = BTreeSet::deserialize(deserializer)?;
        Ok(SharedSet(keys.into_iter().map(|key| (key, ())).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::Random;

    #[test]
    fn it_agrees_with_a_btree_map_and_no_change_reaches_a_copy() {
        let (mut map, mut model) = (SharedMap::default(), BTreeMap::new());
        let mut random = Random::default();
        // The map grows to many chunks and shrinks to none, in turn.
        for insertions_in_four in [3, 0, 2, 0] {
            let (copy, model_copy) = (map.clone(), model.clone());
            for value in 0..20_000 {
                let key = random.draw() % 1_000;
                if random.draw() % 4 < insertions_in_four {
                    assert_eq!(map.insert_new(key, 0), model.insert(key, value).is_none());
                    *map.get_or_default(key) = value;
                } else {
                    assert_eq!(map.remove(&key), model.remove(&key));
                }
                let key = random.draw() % 1_001;
                assert_eq!((map.get(&key), map.len), (model.get(&key), model.len()));
                assert!(map.starting_at(key).take(70).eq(model.range(key..).take(70)));
                assert_eq!(map.last_key(), model.keys().next_back());
            }
            assert!(map.iter().eq(&model) && copy.iter().eq(&model_copy));
            assert_eq!(map.chunks.is_empty(), insertions_in_four == 0);
        }
    }
}
