//! What the ledger has shown of one batch. It is kept for good, in about a bit for each job.

use std::collections::BTreeMap;

use coppice_proof::{Address, Position, Tree};
use serde::{Deserialize, Serialize};

const JOBS_PER_WORD: u16 = u64::BITS as u16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BatchBook {
    /// Who paid its fee, and the serial of that entry.
    pub(crate) fee: Option<(Address, u64)>,
    /// A bit for each job that a reward has named, by level and word. A span's reward names its top.
    paid: BTreeMap<(u8, u16), u64>,
    /// The winning attempt of each job that its first attempt did not win.
    later_winners: BTreeMap<Position, u32>,
}

fn bit_of(job: Position) -> ((u8, u16), u64) {
    ((job.level, job.index / JOBS_PER_WORD), 1 << (job.index % JOBS_PER_WORD))
}

impl BatchBook {
    /// The attempt that was paid for the `job`.
    pub(crate) fn winner(&self, job: Position) -> Option<u32> {
        let (word, bit) = bit_of(job);
        (self.paid.get(&word)? & bit != 0)
            .then(|| self.later_winners.get(&job).copied().unwrap_or(0))
    }

    /// Whether a reward has named a job above this one. That proof covers this job, and so it has been paid for.
    pub(crate) fn is_covered(&self, job: Position) -> bool {
        let levels = job.level.saturating_add(1)..=Tree::MAX.depth().get();
        let mut above =
            levels.map(|level| Position { level, index: job.index >> (level - job.level) });
        above.any(|it| self.winner(it).is_some())
    }

    /// How many jobs of the `tree` were paid for inside spans, and so have no reward of their own.
    pub(crate) fn covered_jobs(&self, tree: Tree) -> usize {
        tree.positions().filter(|&job| self.winner(job).is_none() && self.is_covered(job)).count()
    }

    /// The jobs for which the reward that names `top` has paid: all under it that no earlier one has.
    pub(crate) fn paid_with(&self, top: Position, tree: Tree) -> Vec<Position> {
        let children = tree.children(top).into_iter().flatten();
        let unpaid = children.filter(|&child| self.winner(child).is_none());
        unpaid.flat_map(|child| self.paid_with(child, tree)).chain([top]).collect()
    }

    pub(crate) fn note_winner(&mut self, job: Position, attempt: u32) {
        let (word, bit) = bit_of(job);
        *self.paid.entry(word).or_default() |= bit;
        self.later_winners.extend((attempt > 0).then_some((job, attempt)));
    }

    pub(crate) fn paid_jobs(&self) -> impl Iterator<Item = Position> {
        self.paid.iter().flat_map(|(&(level, word), &bits)| {
            let set = (0..JOBS_PER_WORD).filter(move |bit| bits >> bit & 1 == 1);
            set.map(move |bit| Position { level, index: word * JOBS_PER_WORD + bit })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_back_exactly_the_winners_that_it_was_given() {
        let jobs = || coppice_proof::Tree::MAX.positions();
        let winners = BTreeMap::from_iter(jobs().step_by(3).zip((0..5).cycle()));
        let mut book = BatchBook::default();
        winners.iter().for_each(|(&job, &attempt)| book.note_winner(job, attempt));
        assert!(jobs().all(|job| book.winner(job) == winners.get(&job).copied()));
        assert!(book.paid_jobs().eq(winners.into_keys()));
    }

    #[test]
    fn a_reward_covers_the_jobs_under_it_that_no_rival_has_won() {
        let (tree, mut book) = (Tree::new(7).unwrap(), BatchBook::default());
        book.note_winner(Position::leaf(4), 0);
        book.note_winner(Position { level: 2, index: 1 }, 0);
        assert_eq!(book.covered_jobs(tree), 3);
        assert_eq!(book.paid_with(Position { level: 2, index: 1 }, tree).len(), 3 + 1);
        assert!(book.is_covered(Position::leaf(6)) && !book.is_covered(Position::leaf(3)));
        assert!(!book.is_covered(Position { level: u8::MAX, index: 0 }));
    }
}
