//! Whose check goes next.
//!
//! Rollups take turns, so one's backlog holds up no other. Tight batches have every second turn to themselves, however
//! many rollups wait. They get no more than that, since any rollup may choose a short window. A turn that one side has
//! no use for goes to the other.

use std::collections::{BTreeMap, VecDeque};

use coppice_proof::RollupName;

/// On whose behalf a check is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Customer {
    /// Nothing for a question that nobody pays for.
    pub rollup: Option<RollupName>,
    /// Whether the check is of a tight batch.
    pub is_tight: bool,
}

pub(super) struct Turns<T> {
    /// The one that goes next comes first, with whether it is that of the tight batches.
    sides: [(bool, Side<T>); 2],
}

struct Side<T> {
    /// The rollups that have something waiting, each once.
    order: VecDeque<Option<RollupName>>,
    waiting: BTreeMap<Option<RollupName>, VecDeque<T>>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        let side = |is_tight| (is_tight, Side { order: VecDeque::new(), waiting: BTreeMap::new() });
        Self { sides: [true, false].map(side) }
    }
}

impl<T> Turns<T> {
    pub(super) fn push(&mut self, Customer { rollup, is_tight }: Customer, item: T) {
        let (_, side) = &mut self.sides[usize::from(self.sides[1].0 == is_tight)];
        let waiting = side.waiting.entry(rollup).or_default();
        side.order.extend(waiting.is_empty().then_some(rollup));
        waiting.push_back(item);
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        (0..2).find_map(|_| {
            self.sides.reverse();
            self.sides[1].1.pop()
        })
    }
}

impl<T> Side<T> {
    fn pop(&mut self) -> Option<T> {
        let rollup = self.order.pop_front()?;
        let mut waiting = self.waiting.remove(&rollup)?;
        let first = waiting.pop_front();
        if !waiting.is_empty() {
            self.order.push_back(rollup);
            self.waiting.insert(rollup, waiting);
        }
        first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a check of that rollup, and a capital one is tight.
    fn order_of(arrivals: &str) -> String {
        let mut turns = Turns::default();
        for letter in arrivals.chars() {
            let rollup = Some(format!("rollup-{}", letter.to_ascii_lowercase()).parse().unwrap());
            turns.push(Customer { rollup, is_tight: letter.is_uppercase() }, letter);
        }
        std::iter::from_fn(|| turns.pop()).collect()
    }

    #[test]
    fn rollups_take_turns_and_tight_batches_have_every_second_one() {
        assert_eq!(order_of("aaaabcb"), "abcabaa");
        assert_eq!(order_of("abcdefTT"), "TaTbcdef");
        assert_eq!(order_of("TTTTTaUa"), "TaUaTTTT");
    }
}
