//! The jobs that one lease covers.
//!
//! A *span* is a row of neighbouring jobs, and the merges above them up to one *top*. A row of leaves
//! makes a subtree, and a row of merges makes a crown. A single job is a span of height 0.
//!
//! ```text
//!         2.0              top 2.0, height 1: the crown 1.0, 1.1, 2.0
//!     1.0     1.1          top 2.0, height 2: all seven jobs
//!   0.0 0.1 0.2 0.3
//! ```
//!
//! Only the jobs of the row have inputs from outside the span, and those are a single job's inputs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Position, Tree};

/// A span, named by its top and its height. No method panics on one that fits no tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{top}^{height}")]
pub struct JobSpan {
    /// The job whose proof covers all the others.
    pub top: Position,
    /// How many levels below the top its row is.
    pub height: u8,
}

impl JobSpan {
    /// The span of one job.
    pub const fn single(job: Position) -> Self {
        Self { top: job, height: 0 }
    }

    /// The span of a job and of every job under it.
    pub const fn subtree(top: Position) -> Self {
        Self { top, height: top.level }
    }

    /// Whether it is one job.
    pub const fn is_single(self) -> bool {
        self.height == 0
    }

    /// The level of its row.
    pub const fn row_level(self) -> u8 {
        self.top.level.saturating_sub(self.height)
    }

    /// Whether the tree has its top, and no job above its row takes a child from outside it. Every
    /// subtree fits. A crown does not if a lower job has moved up into it.
    pub fn fits(self, tree: Tree) -> bool {
        let inner = self.jobs(tree).filter(|job| job.level > self.row_level());
        let mut children = inner.filter_map(|job| tree.children(job)).flatten();
        tree.contains(self.top)
            && self.height <= self.top.level
            && children.all(|child| self.contains(child))
    }

    /// Whether a job at this position is one of its own.
    pub fn contains(self, job: Position) -> bool {
        (self.row_level()..=self.top.level).contains(&job.level)
            && job.index.unbounded_shr((self.top.level - job.level).into()) == self.top.index
    }

    /// Its lowest jobs, from the left.
    pub fn row(self, tree: Tree) -> impl Iterator<Item = Position> + Clone {
        self.level(tree, self.row_level())
    }

    /// All its jobs, level by level from the row. So children come before their parent, and the top is last.
    pub fn jobs(self, tree: Tree) -> impl Iterator<Item = Position> + Clone {
        (self.row_level()..=self.top.level).flat_map(move |level| self.level(tree, level))
    }

    /// How long a span that fits takes on so many `slots`, given the `time` of each job. This is list
    /// scheduling: the row goes first, longest job first, and each merge takes the slot that is free soonest.
    pub fn makespan(self, tree: Tree, slots: u32, time: impl Fn(Position) -> u64) -> u64 {
        if self.is_single() {
            return time(self.top);
        }
        let slots = self.row(tree).take(slots.max(1) as usize);
        let mut free_at: BinaryHeap<Reverse<u64>> = slots.map(|_| Reverse(0)).collect();
        let mut done_at: Vec<(Position, u64)> = Vec::new();
        for level in self.row_level()..=self.top.level {
            let ready_at = |job| {
                let children = tree.children(job).into_iter().flatten();
                let own =
                    children.filter_map(|it| done_at.binary_search_by_key(&it, |it| it.0).ok());
                own.map(|place| done_at[place].1).max().unwrap_or(0)
            };
            let jobs = self.level(tree, level).map(|job| (ready_at(job), Reverse(time(job)), job));
            let mut jobs = Vec::from_iter(jobs);
            jobs.sort_unstable();
            for (ready_at, Reverse(time), job) in jobs {
                let Reverse(start) = free_at.pop().unwrap_or_default();
                let end = start.max(ready_at).saturating_add(time);
                free_at.push(Reverse(end));
                done_at.push((job, end));
            }
            done_at.sort_unstable();
        }
        done_at.last().map_or(0, |&(_, end)| end)
    }

    fn level(self, tree: Tree, level: u8) -> impl Iterator<Item = Position> + Clone {
        let width = 2_u16.saturating_pow((self.top.level - level).into());
        let first = self.top.index.saturating_mul(width);
        let end = first.saturating_add(width).min(tree.width(level));
        (first..end).map(move |index| Position { level, index })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(jobs: impl Iterator<Item = Position>) -> String {
        Vec::from_iter(jobs.map(|job| job.to_string())).join(" ")
    }

    #[test]
    fn a_subtree_has_every_job_under_its_top_even_one_that_has_moved_up() {
        let (tree, top) = (Tree::new(7).unwrap(), Position { level: 2, index: 1 });
        let span = JobSpan::subtree(top);
        assert!(span.fits(tree));
        assert_eq!(names(span.row(tree)), "0.4 0.5 0.6");
        assert_eq!(names(span.jobs(tree)), "0.4 0.5 0.6 1.2 2.1");
    }

    #[test]
    fn a_crown_fits_only_if_all_its_inputs_go_to_its_row() {
        let crown = |leaves, height| {
            let tree = Tree::new(leaves).unwrap();
            JobSpan { top: tree.root(), height }.fits(tree)
        };
        assert!(crown(8, 1) && crown(8, 2) && crown(6, 2));
        assert!(!crown(5, 1) && !crown(5, 2) && !crown(6, 1) && !crown(8, 4));
    }

    #[test]
    fn a_span_contains_exactly_its_jobs_and_they_form_one_tree() {
        for tree in (1..=40).filter_map(Tree::new) {
            let spans = |top: Position| (0..=top.level).map(move |height| JobSpan { top, height });
            for span in tree.positions().flat_map(spans).filter(|it| it.fits(tree)) {
                assert!(span.jobs(tree).eq(tree.positions().filter(|&job| span.contains(job))));
                assert_eq!(span.jobs(tree).last(), Some(span.top));
                assert_eq!(span.jobs(tree).count(), 2 * span.row(tree).count() - 1);
            }
        }
    }

    #[test]
    fn a_span_takes_its_whole_work_on_one_slot_and_its_longest_path_on_enough() {
        let tree = Tree::new(8).unwrap();
        let time = |job: Position| if job.is_leaf() { 10 + u64::from(job.index) } else { 1 };
        let on = |slots| JobSpan::subtree(tree.root()).makespan(tree, slots, time);
        assert_eq!([on(1), on(4), on(8), on(99)], [108 + 7, 27 + 3, 17 + 3, 17 + 3]);
    }

    #[test]
    fn a_stranger_s_span_causes_no_panic() {
        let span = JobSpan { top: Position { level: 255, index: u16::MAX }, height: 255 };
        assert!(!span.fits(Tree::MAX) && !span.contains(Position::leaf(0)));
    }
}
