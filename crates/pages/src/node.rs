//! A B+ tree whose nodes are pages.
//!
//! A node's checksum is the sum of its slots' checksums, so the root's does not depend on the shape of
//! the tree. A write takes one slot out of the sum, and the next seal adds it again. So a write hashes
//! one entry, and damage to the node stays a mismatch. A node is dropped when it is empty, and never merged.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use arrayvec::ArrayVec;
use triomphe::Arc;

use crate::Content;
use crate::check::{LastCheck, Word, checksum, ensure, sum_to_store};

/// A node that reaches so many slots is split. A reader hashes a whole node, and each slot needs a bit in `open`.
const MAX_SLOTS: usize = 16;

/// Inline, so that a node costs one cache miss where it would cost three.
type List<T> = ArrayVec<T, MAX_SLOTS>;

#[derive(Clone)]
pub(crate) struct Node<K, V> {
    /// Over the slots that are not open.
    sum: Word,
    /// A bit for each slot that has been written since the last seal. Only such a child has open slots.
    open: ShortWord,
    /// Where the last search ended, and the next starts. No result depends on it, so it has no checksum.
    finger: ShortWord,
    /// This `Arc` has no weak count, so a write to an unshared node takes no locked instruction.
    body: Arc<Body<K, V>>,
}

/// Like a [`Word`], of 16 bits.
#[derive(Default)]
struct ShortWord(AtomicU16);

impl ShortWord {
    #[inline]
    fn get(&self) -> usize {
        self.0.load(Relaxed).into()
    }

    #[inline]
    fn set(&self, value: usize) {
        self.0.store(value as u16, Relaxed);
    }
}

impl Clone for ShortWord {
    #[inline]
    fn clone(&self) -> ShortWord {
        ShortWord(self.0.load(Relaxed).into())
    }
}

#[derive(Clone)]
#[repr(C)]
pub(crate) struct Body<K, V> {
    last_check: LastCheck,
    /// A leaf has one for each value. In a branch, `keys in children[i] < keys[i] <= keys in children[i + 1]`.
    pub(crate) keys: List<K>,
    pub(crate) slots: Slots<K, V>,
}

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a leaf is about as large")]
pub(crate) enum Slots<K, V> {
    Leaf(List<V>),
    Branch { children: List<Node<K, V>>, keys_sum: u64 },
}

impl<K, V> Default for Node<K, V> {
    fn default() -> Self {
        Node::new(List::new(), Slots::Leaf(List::new()))
    }
}

impl<K, V> Node<K, V> {
    fn new(keys: List<K>, slots: Slots<K, V>) -> Self {
        let body = Arc::new(Body { last_check: LastCheck::default(), keys, slots });
        let (sum, open, finger) = Default::default();
        let node = Node { sum, open, finger, body };
        node.open.set(bits_below(node.slots()));
        node
    }

    fn slots(&self) -> usize {
        match &self.body.slots {
            Slots::Leaf(values) => values.len(),
            Slots::Branch { children, .. } => children.len(),
        }
    }
}

#[inline]
fn bits_below(slot: usize) -> usize {
    (1 << slot) - 1
}

impl<K: Content + Ord, V: Content> Node<K, V> {
    /// Its contents, for a reader.
    #[inline(always)]
    pub(crate) fn body(&self) -> &Body<K, V> {
        self.body.last_check.renew::<(K, V)>(|| {
            let are_keys_sound = match self.body.slots {
                Slots::Leaf(_) => self.body.keys.len() == self.slots(),
                Slots::Branch { keys_sum, .. } => keys_sum == checksum(&self.body.keys.as_slice()),
            };
            let sums = (0..self.slots()).map(|slot| self.sum_of(slot));
            are_keys_sound && sums.fold(0, u64::wrapping_add) == self.seal()
        });
        &self.body
    }

    /// The odd factor binds the pages inside a value to its key.
    fn sum_of(&self, slot: usize) -> u64 {
        match &self.body.slots {
            Slots::Leaf(values) => {
                let key = checksum(&self.body.keys[slot]);
                checksum(&values[slot]).wrapping_mul(key | 1).wrapping_add(key.rotate_left(32))
            }
            Slots::Branch { children, .. } => children[slot].seal(),
        }
    }

    #[inline]
    pub(crate) fn seal(&self) -> u64 {
        if self.open.get() != 0 {
            self.close_slots();
        }
        self.sum.get()
    }

    fn close_slots(&self) {
        let (mut sum, mut open) = (self.sum.get(), self.open.get());
        while open != 0 {
            sum = sum.wrapping_add(self.sum_of(open.trailing_zeros() as usize));
            open &= open - 1;
        }
        self.sum.set(sum_to_store(sum));
        self.open.set(0);
    }

    #[inline]
    fn open_slot(&mut self, slot: usize) {
        if self.open.get() & 1 << slot == 0 {
            self.sum.set(self.sum.get().wrapping_sub(self.sum_of(slot)));
            self.open.set(self.open.get() | 1 << slot);
        }
    }

    /// To be called before slots leave for another node. Whatever is left of the sum shows damage.
    fn open_all_slots(&mut self) {
        (0..self.slots()).for_each(|slot| self.open_slot(slot));
        ensure::<(K, V)>(self.sum.get() == 0);
    }

    fn note_new_slot(&self, slot: usize) {
        let (open, below) = (self.open.get(), bits_below(slot));
        self.open.set(open & below | 1 << slot | (open & !below) << 1);
    }

    fn note_removed_slot(&self, slot: usize) {
        let (open, below) = (self.open.get(), bits_below(slot));
        self.open.set(open & below | open >> 1 & !below);
    }

    /// The slot that leads to `key`, or else the place in a leaf where it belongs.
    ///
    /// This is a finger search, because a command looks up the same few keys many times. A scan lets the
    /// CPU fetch several cache lines at once, where a binary search waits for each.
    #[inline(always)]
    fn find(&self, key: &K) -> Result<usize, usize> {
        let (keys, mut slot) = (self.body.keys.as_slice(), self.finger.get());
        let is_leaf = matches!(self.body.slots, Slots::Leaf(_));
        if is_leaf && keys.get(slot) == Some(key) {
            return Ok(slot);
        }
        while keys.get(slot).is_some_and(|it| key.cmp(it).is_ge()) {
            slot += 1;
        }
        while slot > 0 && keys.get(slot - 1).is_none_or(|it| key.cmp(it).is_lt()) {
            slot -= 1;
        }
        let is_in_leaf = is_leaf && keys[..slot].last() == Some(key);
        slot -= usize::from(is_in_leaf);
        self.finger.set(slot);
        if is_leaf && !is_in_leaf { Err(slot) } else { Ok(slot) }
    }

    pub(crate) fn get(&self, key: &K) -> Option<(&K, &V)> {
        let mut node = self;
        loop {
            let (body, slot) = (node.body(), node.find(key).ok()?);
            match &body.slots {
                Slots::Leaf(values) => return Some((&body.keys[slot], &values[slot])),
                Slots::Branch { children, .. } => node = &children[slot],
            }
        }
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let mut node = self;
        loop {
            let slot = node.find(key).ok()?;
            node.open_slot(slot);
            match &mut Arc::make_mut(&mut node.body).slots {
                Slots::Leaf(values) => return Some(&mut values[slot]),
                Slots::Branch { children, .. } => node = &mut children[slot],
            }
        }
    }

    /// Opens every entry, and appends each leaf's keys and values to `leaves`.
    pub(crate) fn leaves_mut<'a>(&'a mut self, leaves: &mut Vec<(&'a [K], &'a mut [V])>) {
        self.open_all_slots();
        let Body { keys, slots, .. } = Arc::make_mut(&mut self.body);
        match slots {
            Slots::Leaf(values) => leaves.push((keys, values)),
            Slots::Branch { children, .. } => {
                children.iter_mut().for_each(|child| child.leaves_mut(leaves));
            }
        }
    }

    /// Inserts into the tree of which this is the root.
    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        let replaced = self.insert_below(key, value);
        if let Some((separator, right)) = self.split_if_full() {
            let (keys, children) =
                (List::from_iter([separator]), List::from_iter([std::mem::take(self), right]));
            let keys_sum = checksum(&keys.as_slice());
            *self = Node::new(keys, Slots::Branch { children, keys_sum });
        }
        replaced
    }

    fn insert_below(&mut self, key: K, value: V) -> Option<V> {
        let found = self.find(&key);
        match found {
            Ok(slot) => self.open_slot(slot),
            Err(slot) => self.note_new_slot(slot),
        }
        let (Body { keys, slots, .. }, Ok(slot) | Err(slot)) =
            (Arc::make_mut(&mut self.body), found);
        match slots {
            Slots::Leaf(values) if found.is_ok() => {
                Some(std::mem::replace(&mut values[slot], value))
            }
            Slots::Leaf(values) => {
                keys.insert(slot, key);
                values.insert(slot, value);
                None
            }
            Slots::Branch { children, keys_sum } => {
                let replaced = children[slot].insert_below(key, value);
                if let Some((separator, right)) = children[slot].split_if_full() {
                    Self::change_separators(keys, keys_sum, |keys| keys.insert(slot, separator));
                    children.insert(slot + 1, right);
                    self.note_new_slot(slot + 1);
                }
                replaced
            }
        }
    }

    fn change_separators<T>(
        keys: &mut List<K>,
        keys_sum: &mut u64,
        change: impl FnOnce(&mut List<K>) -> T,
    ) -> T {
        ensure::<(K, V)>(*keys_sum == checksum(&keys.as_slice()));
        let result = change(keys);
        *keys_sum = checksum(&keys.as_slice());
        result
    }

    /// Gives the upper half, and the least key that it may hold.
    fn split_if_full(&mut self) -> Option<(K, Self)> {
        const HALF: usize = MAX_SLOTS / 2;
        if self.slots() < MAX_SLOTS {
            return None;
        }
        self.open_all_slots();
        self.open.set(bits_below(HALF));
        let Body { keys, slots, .. } = Arc::make_mut(&mut self.body);
        Some(match slots {
            Slots::Leaf(values) => {
                let separator = keys[HALF].clone();
                let right = Node::new(
                    keys.drain(HALF..).collect::<List<_>>(),
                    Slots::Leaf(values.drain(HALF..).collect::<List<_>>()),
                );
                (separator, right)
            }
            Slots::Branch { children, keys_sum } => {
                let split = |keys: &mut List<K>| {
                    (keys.drain(HALF..).collect::<List<_>>(), keys.remove(HALF - 1))
                };
                let (keys, separator) = Self::change_separators(keys, keys_sum, split);
                let (children, keys_sum) =
                    (children.drain(HALF..).collect::<List<_>>(), checksum(&keys.as_slice()));
                (separator, Node::new(keys, Slots::Branch { children, keys_sum }))
            }
        })
    }

    /// Removes from the tree of which this is the root.
    pub(crate) fn remove(&mut self, key: &K) -> Option<(K, V)> {
        let removed = self.remove_below(key);
        while let Slots::Branch { children, .. } = &self.body.slots
            && let [only] = children.as_slice()
        {
            *self = only.clone();
        }
        removed
    }

    fn remove_below(&mut self, key: &K) -> Option<(K, V)> {
        let slot = self.find(key).ok()?;
        self.open_slot(slot);
        let Body { keys, slots, .. } = Arc::make_mut(&mut self.body);
        let removed = match slots {
            Slots::Leaf(values) => (keys.remove(slot), values.remove(slot)),
            Slots::Branch { children, keys_sum } => {
                let removed = children[slot].remove_below(key)?;
                if children[slot].slots() > 0 {
                    return Some(removed);
                }
                children.remove(slot).open_all_slots();
                if !keys.is_empty() {
                    Self::change_separators(keys, keys_sum, |it| it.remove(slot.saturating_sub(1)));
                }
                removed
            }
        };
        self.note_removed_slot(slot);
        Some(removed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CheckedRead, take_damage};

    #[test]
    fn a_key_is_not_taken_for_missing_because_a_branch_is_damaged() {
        let mut root = Node::default();
        (0..MAX_SLOTS).for_each(|key| _ = root.insert(key, ()));
        root.seal();
        let separator = root.body.keys[0];
        Arc::make_mut(&mut root.body).keys[0] += 1;

        let _read = CheckedRead::begin();
        assert_eq!(root.get(&separator), None);
        assert!(take_damage().is_some());
    }
}
