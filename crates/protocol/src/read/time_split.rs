//! Where a batch's time went, along its critical path.
//!
//! Coordinators and drills observe different moments, and both reduce their moments here.

use std::iter::successors;

use coppice_market::Span;
use coppice_proof::{Position, Tree};
use serde::{Deserialize, Serialize};

/// The parts of the time from a batch's seal to its finality. They add up to that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSplit {
    /// Provers were proving, or checking their own inputs and proofs.
    pub proving: Span,
    /// The batch, a job's inputs or a proof was on its way.
    pub transfer: Span,
    /// Coordinators were checking and syncing those bytes.
    pub checks: Span,
    /// Verdicts were being gathered, ordered and confirmed.
    pub consensus: Span,
    /// The batch waited for its operator, for a prover that would deliver, or for an earlier batch.
    pub waiting: Span,
}

/// The moments of a job's winning attempt, or of a submission, counted from the batch's seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepTimes {
    /// The winner was offered the job.
    pub offered: Span,
    /// The winner had its inputs. After a notice, that is before the offer.
    pub started: Span,
    /// The bytes were ready to be sent.
    pub proved: Span,
    /// Coordinators had the bytes.
    pub received: Span,
    /// They had checked the bytes.
    pub checked: Span,
    /// The log had accepted the bytes.
    pub accepted: Span,
}

impl StepTimes {
    /// A submission, which has nothing to prove.
    pub fn of_submission(sent: Span, received: Span, checked: Span, accepted: Span) -> Self {
        Self { offered: sent, started: sent, proved: sent, received, checked, accepted }
    }

    /// The jobs from the root down to a leaf, always by the child that was accepted last. Nothing if
    /// the times of one of those jobs, or of its sibling, are unknown.
    pub fn critical_path(
        tree: Tree,
        times_of: impl Fn(Position) -> Option<Self>,
    ) -> Option<Vec<Self>> {
        let later_child = |parent: &Position| {
            let accepted = |child| times_of(child).map_or(Span(u64::MAX), |it| it.accepted);
            tree.children(*parent)?.into_iter().max_by_key(|&child| accepted(child))
        };
        successors(Some(tree.root()), later_child).map(&times_of).collect()
    }
}

impl TimeSplit {
    /// Splits the time until a batch was `finalized`. The `path` leads from its root back to its submission.
    /// Where two steps overlap, the time counts for the later step.
    pub fn along(path: impl IntoIterator<Item = StepTimes>, finalized: Span) -> Self {
        let (mut split, mut cursor) = (Self::default(), finalized);
        let mut count_back = |to: Span, part: &mut Span| {
            (*part, cursor) = (*part + (cursor - to), cursor.min(to));
        };
        for step in path {
            count_back(step.accepted, &mut split.waiting);
            count_back(step.checked, &mut split.consensus);
            count_back(step.received, &mut split.checks);
            count_back(step.proved, &mut split.transfer);
            count_back(step.started, &mut split.proving);
            count_back(step.offered, &mut split.transfer);
        }
        count_back(Span::ZERO, &mut split.waiting);
        split
    }

    /// Each part, with its name.
    pub fn parts(self) -> [(&'static str, Span); 5] {
        let Self { proving, transfer, checks, consensus, waiting } = self;
        [
            ("proving", proving),
            ("transfer", transfer),
            ("checks", checks),
            ("consensus", consensus),
            ("waiting", waiting),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(moments: [u64; 6]) -> StepTimes {
        let [offered, started, proved, received, checked, accepted] = moments.map(Span);
        StepTimes { offered, started, proved, received, checked, accepted }
    }

    fn parts(path: &[StepTimes], finalized: u64) -> [u64; 5] {
        TimeSplit::along(path.iter().copied(), Span(finalized)).parts().map(|(_, part)| part.0)
    }

    #[test]
    fn each_moment_counts_once_even_where_a_merge_starts_before_its_child_is_accepted() {
        let (submission, leaf) = (step([1, 1, 1, 3, 4, 9]), step([10, 12, 112, 114, 115, 120]));
        let merge = step([130, 132, 182, 184, 185, 190]);
        assert_eq!(parts(&[merge, leaf, submission], 200), [150, 10, 3, 15, 22]);
        let early_merge = step([120, 114, 164, 166, 167, 172]);
        assert_eq!(parts(&[early_merge, leaf, submission], 172), [150, 8, 2, 10, 2]);
    }

    #[test]
    fn the_path_takes_the_later_child_and_makes_no_guess() {
        let (tree, at) = (Tree::new(2).unwrap(), |moment| step([moment; 6]));
        let times_of = |job: Position| Some(at(u64::from(job.level) * 9 + u64::from(job.index)));
        assert_eq!(StepTimes::critical_path(tree, times_of), Some(vec![at(9), at(1)]));
        let without_left = |job| times_of(job).filter(|_| job != Position::leaf(0));
        assert_eq!(StepTimes::critical_path(tree, without_left), None);
    }
}
