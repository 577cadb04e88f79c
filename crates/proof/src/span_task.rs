//! What a delivered proof is checked against.
//!
//! A span's jobs must all be its prover's own work. Otherwise a staller could wait until rivals have
//! proved the lower ones, merge their proofs, and keep its bond.

use serde::{Deserialize, Serialize};

use crate::{CheckError, Position, ProofId, Task};

/// The tasks of one lease. All name one prover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanTask {
    /// For a span, its children are those that the prover has stated.
    pub top: Task,
    /// The other jobs, in the order of [`JobSpan::jobs`](crate::JobSpan::jobs). Only those of the row name children.
    pub inner: Vec<Task>,
}

impl From<Task> for SpanTask {
    fn from(top: Task) -> Self {
        Self { top, inner: Vec::new() }
    }
}

impl SpanTask {
    /// Checks that the top's children are the proofs of the inner jobs. This serves a system in which a
    /// proof's id follows from its task, by `id_of`, and commits to the prover and the children.
    pub fn check_children(
        &self,
        id_of: impl Fn(&Task) -> Result<ProofId, CheckError>,
    ) -> Result<(), CheckError> {
        // A row of n jobs has n - 1 merges above it, of which one is the top.
        let Some((row, merges)) = self.inner.split_at_checked(self.inner.len() / 2 + 1) else {
            return Ok(());
        };
        let named = |task: &Task| Ok((task.statement.job.position, id_of(task)?));
        let mut unmerged: Vec<(Position, ProofId)> =
            row.iter().map(named).collect::<Result<_, CheckError>>()?;
        for merge in merges {
            let is_its_pair = |pair: &[(Position, ProofId)]| {
                Position::merge(pair[0].0, pair[1].0) == Some(merge.statement.job.position)
            };
            let left = unmerged.windows(2).position(is_its_pair);
            let left = left.ok_or_else(|| CheckError::rejected("these jobs are no span"))?;
            let children = Some([unmerged[left].1, unmerged.remove(left + 1).1]);
            unmerged[left] = named(&Task { children, ..merge.clone() })?;
        }
        let stated = self.top.children.into_iter().flatten();
        if unmerged.iter().map(|it| it.1).eq(stated) {
            return Ok(());
        }
        Err(CheckError::rejected("the span is not all its prover's own work"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{
        Address, BatchId, Digest, JobSpan, Sequence, StandInSettings, State, Statement, Tree, Work,
    };

    fn id_of(task: &Task) -> Result<ProofId, CheckError> {
        Ok(ProofId(task.digest()))
    }

    /// The span as it is asked for, and as it is delivered if a rival has proved the `borrowed` job.
    fn delivered(tree: Tree, span: JobSpan, borrowed: Option<Position>) -> SpanTask {
        let batch = BatchId::new("egret".parse().unwrap(), Sequence(0));
        let profile = StandInSettings::new(Work(1), Work(1)).recursive_profile(tree.depth());
        let (mut ids, mut inner) = (BTreeMap::new(), Vec::new());
        for job in span.jobs(tree) {
            let (transactions, state) = (Digest::ZERO, State(Digest::ZERO));
            let statement =
                Statement { job: batch.job(job), transactions, before: state, after: state };
            let id = |child| ids.get(&child).copied().unwrap_or(ProofId(Digest::ZERO));
            let children = tree.children(job).map(|pair| pair.map(id));
            let own = Task { profile: profile.clone(), statement, children, prover: Address::ZERO };
            if job == span.top {
                return SpanTask { top: own, inner };
            }
            let prover = Address([u8::from(borrowed == Some(job)); 20]);
            ids.insert(job, id_of(&Task { prover, ..own.clone() }).unwrap());
            inner
                .push(Task { children: children.filter(|_| job.level == span.row_level()), ..own });
        }
        unreachable!("a span ends with its top")
    }

    #[test]
    fn any_span_passes_exactly_if_none_of_its_jobs_is_a_rival_s() {
        for tree in (1..=20).filter_map(Tree::new) {
            let spans = |top: Position| (0..=top.level).map(move |height| JobSpan { top, height });
            for span in tree.positions().flat_map(spans).filter(|it| it.fits(tree)) {
                delivered(tree, span, None).check_children(id_of).unwrap();
                for job in span.jobs(tree).filter(|&job| job != span.top) {
                    delivered(tree, span, Some(job)).check_children(id_of).unwrap_err();
                }
            }
        }
    }
}
