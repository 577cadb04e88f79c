//! One batch's tree. Job 1 is the root, and job `n` merges jobs `2n` and `2n + 1`.

use std::collections::BinaryHeap;

use crate::scenario::{LEAVES, Seconds};

pub(super) const ROOT: usize = 1;

pub(super) struct Batch {
    pub(super) sealed: Seconds,
    pub(super) window: Seconds,
    pub(super) hurries: bool,
    /// Each job's declared work.
    pub(super) work: Vec<Seconds>,
    pub(super) proved: Vec<bool>,
    pub(super) raced: Vec<bool>,
    /// The jobs that need a lease, by the work on their path to the root.
    ready: BinaryHeap<(u64, usize)>,
    /// The sum of their work.
    pub(super) ready_work: Seconds,
}

impl Batch {
    pub(super) fn new(sealed: Seconds, window: Seconds, hurries: bool, work: Vec<Seconds>) -> Self {
        let mut batch = Batch {
            sealed,
            window,
            hurries,
            work,
            proved: vec![false; 2 * LEAVES],
            raced: vec![false; 2 * LEAVES],
            ready: BinaryHeap::new(),
            ready_work: 0.0,
        };
        (LEAVES..2 * LEAVES).for_each(|leaf| batch.enqueue(leaf));
        batch
    }

    /// The moment by which the batch must be final to count as feasible.
    pub(super) fn target(&self) -> Seconds {
        self.sealed + super::USABLE_WINDOW * self.window
    }

    /// The work of `job` and of the merges above it.
    pub(super) fn path(&self, job: usize) -> Seconds {
        self.work[job] + f64::from(job.ilog2()) * self.work[ROOT]
    }

    pub(super) fn enqueue(&mut self, job: usize) {
        self.ready.push((self.path(job).to_bits(), job));
        self.ready_work += self.work[job];
    }

    /// The waiting job with the longest path.
    pub(super) fn next(&mut self) -> Option<usize> {
        while self.proved[self.ready.peek()?.1] {
            self.dequeue();
        }
        self.ready.peek().map(|&(_, job)| job)
    }

    pub(super) fn dequeue(&mut self) {
        let (_, job) = self.ready.pop().expect("a job waits");
        self.ready_work -= self.work[job];
    }

    pub(super) fn prove(&mut self, job: usize) {
        self.proved[job] = true;
        if job != ROOT && self.proved[job ^ 1] {
            self.enqueue(job / 2);
        }
    }
}
