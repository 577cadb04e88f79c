//! Which of a span's jobs are proved, and which goes next. There is no I/O here.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use coppice_proof::{Proof, ProofId};

use super::shape::Node;

/// The proofs below the top that are made and not yet merged. So there is at most one for each job of the row.
#[derive(Debug, Default)]
pub(crate) struct Progress(Vec<State>);

#[derive(Clone, Debug)]
enum State {
    Open,
    Proved(Box<Proof>, ProofId),
    Merged,
}

/// The jobs that wait for a slot. The one with the longest way to the top goes first, and then the leftmost.
#[derive(Default)]
pub(super) struct Queue(BinaryHeap<(u64, Reverse<usize>)>);

impl Queue {
    pub(super) fn push(&mut self, nodes: &[Node], job: usize) {
        self.0.push((nodes[job].way, Reverse(job)));
    }

    pub(super) fn pop(&mut self) -> Option<usize> {
        self.0.pop().map(|(_, Reverse(job))| job)
    }
}

impl Progress {
    pub(super) fn new(nodes: &[Node]) -> Self {
        Self(vec![State::Open; nodes.len()])
    }

    /// The size of the proofs that it holds.
    pub(crate) fn bytes(&self) -> usize {
        let size =
            |it: &State| if let State::Proved(proof, _) = it { proof.bytes.len() } else { 0 };
        self.0.iter().map(size).sum()
    }

    pub(super) fn is_open(&self, job: usize) -> bool {
        matches!(self.0[job], State::Open)
    }

    /// Whether the `job` could begin.
    pub(super) fn is_ready(&self, nodes: &[Node], job: usize) -> bool {
        self.is_open(job) && nodes[job].children.iter().flatten().all(|&child| !self.is_open(child))
    }

    pub(super) fn queue(&self, nodes: &[Node]) -> Queue {
        let mut queue = Queue::default();
        (0..nodes.len())
            .filter(|&job| self.is_ready(nodes, job))
            .for_each(|job| queue.push(nodes, job));
        queue
    }

    pub(super) fn proof(&self, job: usize) -> (Proof, ProofId) {
        match &self.0[job] {
            State::Proved(proof, id) => (Proof::clone(proof), *id),
            other => unreachable!("the child of a ready merge is {other:?}"),
        }
    }

    pub(super) fn proved(&mut self, nodes: &[Node], job: usize, proof: Proof, id: ProofId) {
        self.0[job] = State::Proved(Box::new(proof), id);
        nodes[job].children.iter().flatten().for_each(|&child| self.0[child] = State::Merged);
    }
}
