//! A list in pages.

use std::fmt;
use std::ops::{Index, IndexMut};

use arrayvec::ArrayVec;
use coppice_proof::{Checksum, List};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Content, Page};

const ITEMS_PER_PAGE: usize = 16;
const PAGES_PER_GROUP: usize = 64;
const ITEMS_PER_GROUP: usize = ITEMS_PER_PAGE * PAGES_PER_GROUP;

type Group<T> = Chunk<Page<Chunk<T, ITEMS_PER_PAGE>>, PAGES_PER_GROUP>;

#[derive(Clone, PartialEq, Eq)]
struct Chunk<T, const CAPACITY: usize>(ArrayVec<T, CAPACITY>);

impl<T: Serialize, const CAPACITY: usize> Serialize for Chunk<T, CAPACITY> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.as_slice().serialize(serializer)
    }
}

/// A `Vec` in pages, which only grows. An item is found without a search. The page around it has one word
/// for each 1,024 items.
#[derive(Clone, PartialEq, Eq)]
pub struct PagedVec<T: Content> {
    /// Only the last page and the last group are not full.
    groups: Vec<Page<Group<T>>>,
    len: usize,
}

impl<T: Content> Default for PagedVec<T> {
    fn default() -> Self {
        PagedVec { groups: Vec::new(), len: 0 }
    }
}

#[inline]
fn path_to(index: usize) -> [usize; 3] {
    [index / ITEMS_PER_GROUP, index / ITEMS_PER_PAGE % PAGES_PER_GROUP, index % ITEMS_PER_PAGE]
}

#[allow(missing_docs, reason = "each does what that of `Vec` does")]
impl<T: Content> PagedVec<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.len).then(|| &self[index])
    }

    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        (index < self.len).then(|| &mut self[index])
    }

    pub fn push(&mut self, item: T) {
        let [group, page, place] = path_to(self.len);
        if (page, place) == (0, 0) {
            self.groups.push(Chunk(ArrayVec::new()).into());
        }
        if place == 0 {
            self.groups[group].0.push(Chunk(ArrayVec::new()).into());
        }
        self.groups[group].0[page].0.push(item);
        self.len += 1;
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.groups.iter().flat_map(|group| group.0.iter()).flat_map(|page| page.0.iter())
    }
}

impl<T: Content> List<T> for PagedVec<T> {
    fn length(&self) -> usize {
        self.len
    }
}

impl<T: Content> Index<usize> for PagedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        let [group, page, place] = path_to(index);
        &self.groups[group].0[page].0[place]
    }
}

impl<T: Content> IndexMut<usize> for PagedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let [group, page, place] = path_to(index);
        &mut self.groups[group].0[page].0[place]
    }
}

impl<T: Content> FromIterator<T> for PagedVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        items.into_iter().for_each(|item| list.push(item));
        list
    }
}

impl<T: Content + fmt::Debug> fmt::Debug for PagedVec<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl<T: Content> Serialize for PagedVec<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if Checksum::is::<S>() {
            return (self.len, &self.groups).serialize(serializer);
        }
        let mut items = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|item| items.serialize_element(item))?;
        items.end()
    }
}

impl<'de, T: Content + Deserialize<'de>> Deserialize<'de> for PagedVec<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<T>::deserialize(deserializer).map(Self::from_iter)
    }
}
