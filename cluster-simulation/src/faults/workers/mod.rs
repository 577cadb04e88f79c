//! What goes wrong with remote workers.
//!
//! Any number may be stopped or cut off. One that loses data or lies is a failure of its
//! coordinator, which counts towards the minority until it has repaired the loss.

pub(super) mod crash;
pub(super) mod cut;
pub(super) mod data_loss;
pub(super) mod disk;
pub(crate) mod lie;
pub(super) mod resize;

use coppice_lab::scenario::FaultKind;
use rand::Rng;
use rand::seq::SliceRandom;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::worker_host::WorkerHost;

/// A worker's coordinator, and its place among that coordinator's workers.
type Seat = (usize, usize);

impl Strike<'_> {
    /// Mostly one of the workers of each of `nodes`, and sometimes all.
    fn workers_of(&mut self, nodes: &[usize]) -> Vec<Seat> {
        let most = if self.draws.random_ratio(1, 3) { usize::MAX } else { 1 };
        let mut seats = Vec::new();
        for &node in nodes {
            let workers = self.world.workers_of(node).enumerate();
            let enlisted = workers.filter(|(_, worker)| worker.is_enlisted);
            let mut own = Vec::from_iter(enlisted.map(|(index, _)| (node, index)));
            own.shuffle(&mut self.draws);
            seats.extend(own.into_iter().take(most));
        }
        seats
    }

    fn each_worker(&self, seats: &[Seat], mut change: impl FnMut(&mut WorkerHost)) {
        seats.iter().for_each(|&(node, index)| change(&mut self.world.worker(node, index)));
    }

    /// Keeps workers that have been stopped from starting again for the fault's length.
    async fn keep_workers_down(&self, seats: &[Seat], nodes: &[usize]) {
        self.each_worker(seats, |worker| worker.outages += 1);
        self.last_on(seats, DISTURBANCE, nodes).await;
        self.each_worker(seats, |worker| worker.outages -= 1);
    }

    async fn last_on(&self, seats: &[Seat], kind: FaultKind, nodes: &[usize]) {
        tracing::trace!(?seats, "the fault's workers");
        self.last(kind, nodes).await;
    }
}
