//! Reading a tree in order.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use crate::Content;
use crate::node::{Node, Slots};

/// Some entries of a [`crate::PagedMap`], in order.
#[derive(Clone)]
pub struct Range<'a, K, V> {
    root: Option<&'a Node<K, V>>,
    /// `front <= back`, and the entries between them are left.
    front: Cursor<'a, K, V>,
    back: Cursor<'a, K, V>,
}

/// The place just before `keys[index]` in one leaf.
#[derive(Clone)]
pub(crate) struct Cursor<'a, K, V> {
    pub(crate) keys: &'a [K],
    pub(crate) values: &'a [V],
    index: usize,
    /// The separators on both sides of the leaf, by which its neighbours are found.
    lower: Option<&'a K>,
    upper: Option<&'a K>,
}

impl<'a, K: Content + Ord, V: Content> Cursor<'a, K, V> {
    /// Goes down from `root`. In each node, `count` says how many of the keys lie before the place.
    #[inline]
    pub(crate) fn seek(root: &'a Node<K, V>, count: impl Fn(&[K]) -> usize) -> Self {
        let (mut body, mut lower, mut upper) = (root.body(), None, None);
        loop {
            let (keys, index) = (&body.keys[..], count(&body.keys));
            match &body.slots {
                Slots::Leaf(values) => return Cursor { keys, values, index, lower, upper },
                Slots::Branch { children, .. } => body = children[index].body(),
            }
            (lower, upper) = (keys[..index].last().or(lower), keys.get(index).or(upper));
        }
    }

    fn before(root: &'a Node<K, V>, key: &K) -> Self {
        Self::seek(root, |keys| keys.partition_point(|it| it < key))
    }

    fn after(root: &'a Node<K, V>, key: &K) -> Self {
        Self::seek(root, |keys| keys.partition_point(|it| it <= key))
    }
}

impl<'a, K: Content + Ord, V: Content> Range<'a, K, V> {
    pub(crate) fn new(root: Option<&'a Node<K, V>>, bounds: impl RangeBounds<K>) -> Self {
        let is_in_order = match (bounds.start_bound(), bounds.end_bound()) {
            (Excluded(start), Excluded(end)) => start < end,
            (Included(start) | Excluded(start), Included(end) | Excluded(end)) => start <= end,
            _ => true,
        };
        assert!(is_in_order, "a range ends before it starts");
        let Some(root) = root else {
            let nowhere = Cursor { keys: &[], values: &[], index: 0, lower: None, upper: None };
            return Range { root, front: nowhere.clone(), back: nowhere };
        };
        let front = match bounds.start_bound() {
            Included(key) => Cursor::before(root, key),
            Excluded(key) => Cursor::after(root, key),
            Unbounded => Cursor::seek(root, |_| 0),
        };
        let back = match bounds.end_bound() {
            Included(key) => Cursor::after(root, key),
            Excluded(key) => Cursor::before(root, key),
            Unbounded => Cursor::seek(root, <[K]>::len),
        };
        Range { root: Some(root), front, back }
    }

    #[inline]
    fn is_over(&self) -> bool {
        self.front.index == self.back.index && std::ptr::eq(self.front.keys, self.back.keys)
    }
}

impl<'a, K: Content + Ord, V: Content> Iterator for Range<'a, K, V> {
    type Item = (&'a K, &'a V);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        while !self.is_over() {
            let Cursor { keys, values, index, upper, .. } = self.front;
            if index < keys.len() {
                self.front.index += 1;
                return Some((&keys[index], &values[index]));
            }
            self.front = Cursor { index: 0, ..Cursor::after(self.root?, upper?) };
        }
        None
    }
}

impl<K: Content + Ord, V: Content> DoubleEndedIterator for Range<'_, K, V> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        while !self.is_over() {
            let Cursor { keys, values, index, lower, .. } = self.back;
            if let Some(index) = index.checked_sub(1) {
                self.back.index = index;
                return Some((&keys[index], &values[index]));
            }
            self.back = Cursor::before(self.root?, lower?);
        }
        None
    }
}
