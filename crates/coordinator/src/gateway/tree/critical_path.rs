//! The chain of jobs on which a batch waited, or is waiting.

use std::cmp::Reverse;
use std::iter::{once, successors};

use coppice_market::LeaseTime;
use coppice_proof::{Position, Tree};

use super::Told;

/// How late a job's proof comes, from the earliest to the latest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lateness {
    ProvedAt(LeaseTime),
    /// The longest chain of unproved jobs that ends in it, and when the lowest of them falls due.
    Pending {
        chain: u8,
        due_at: LeaseTime,
    },
}

/// From the root down to a leaf, always by the child that is later. Of equals it takes the left.
pub(super) fn critical_path(tree: Tree, jobs: &[Told]) -> Vec<Position> {
    let slot = |position| tree.slot(position).expect("a job's children are in its tree");
    let mut lateness = Vec::with_capacity(jobs.len());
    for position in tree.positions() {
        // A span is told of under its top, and any proof above a job covers that job too.
        let above = || once(position).chain(tree.ancestors(position)).map(|it| &jobs[slot(it)]);
        let children = tree.children(position).into_iter().flatten();
        let later_child = children.map(|child| lateness[slot(child)]).max();
        lateness.push(match (above().filter_map(|it| it.proved_at).min(), later_child) {
            (Some(at), _) => Lateness::ProvedAt(at),
            (None, Some(Lateness::Pending { chain, due_at })) => {
                Lateness::Pending { chain: chain + 1, due_at }
            }
            (None, _) => {
                let open = above().flat_map(|it| &it.open);
                let due_at =
                    open.filter(|it| it.job_span().contains(position)).map(|it| it.due_at).max();
                Lateness::Pending { chain: 1, due_at: due_at.unwrap_or(LeaseTime(u64::MAX)) }
            }
        });
    }
    let later_child = |position: &Position| {
        tree.children(*position)?.into_iter().min_by_key(|&child| Reverse(lateness[slot(child)]))
    };
    successors(Some(tree.root()), later_child).collect()
}
