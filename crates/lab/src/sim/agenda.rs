//! The queue of what is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use slab::Slab;

/// Gives items back in order of time, and in the order of their adding when times are equal.
pub(super) struct Agenda<T> {
    /// Nanoseconds, turn and key. The items stay in `items`, so that the heap moves few bytes.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    items: Slab<T>,
    turns: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { due: BinaryHeap::new(), items: Slab::new(), turns: 0 }
    }
}

impl<T> Agenda<T> {
    pub(super) fn add(&mut self, at: Duration, item: T) {
        let nanoseconds = u64::try_from(at.as_nanos()).unwrap_or(u64::MAX);
        self.turns += 1;
        self.due.push(Reverse((nanoseconds, self.turns, self.items.insert(item))));
    }

    pub(super) fn pop(&mut self) -> Option<(Duration, T)> {
        let Reverse((nanoseconds, _, key)) = self.due.pop()?;
        Some((Duration::from_nanos(nanoseconds), self.items.remove(key)))
    }
}
