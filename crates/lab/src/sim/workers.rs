//! The workers' capacity: each is a link and some cores, with a queue in front of each.

use std::time::Duration;

use coppice_market::SHORT_BLOB_BYTES;

use crate::scenario::Scenario;

/// The machine that we size a worker for. A built-in worker leaves one core to its coordinator.
const CORES: u32 = 8;
const LINK_BYTES_PER_SECOND: f64 = 400e6;
/// The CPU time to take in and store one long blob: for its connection, and for each byte.
/// Together they come to the 2 ms that were measured for 250 kB.
const CPU_PER_UPLOAD: Duration = Duration::from_micros(800);
const CPU_SECONDS_PER_BYTE: f64 = 4.8e-9;

/// A worker: its coordinator's number, and its own among that coordinator's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WorkerId {
    pub(super) node: usize,
    /// The built-in worker is number 0.
    pub(super) number: usize,
}

#[derive(Clone, Copy, Default)]
struct Worker {
    /// When its link, and its cores, will have worked off their queues.
    link_clear: Duration,
    cores_clear: Duration,
    /// How many faults hold it down.
    faults: u32,
    /// When a fault last struck it.
    struck_at: Option<Duration>,
}

/// When one copy of a proof has come in full, and when it has been checked and synced.
#[derive(Clone, Copy)]
pub(super) struct Service {
    pub(super) received: Duration,
    pub(super) checked: Duration,
}

pub(super) struct Workers {
    by_node: Vec<Vec<Worker>>,
}

impl Workers {
    pub(super) fn new(scenario: &Scenario) -> Self {
        Self { by_node: vec![vec![Worker::default(); 1 + scenario.workers]; scenario.coordinators] }
    }

    /// One of the node's workers, by a random `lot`. The built-in one serves only if no other does.
    pub(super) fn pick(&self, node: usize, lot: usize) -> WorkerId {
        let workers = &self.by_node[node];
        let up = || (1..workers.len()).filter(|&number| workers[number].faults == 0);
        WorkerId { node, number: up().nth(lot % up().count().max(1)).unwrap_or(0) }
    }

    /// Queues so many `bytes`, which begin to come `at` this time and then need a `check`.
    pub(super) fn serve(
        &mut self,
        id: WorkerId,
        at: Duration,
        bytes: u64,
        check: Duration,
    ) -> Service {
        let worker = &mut self.by_node[id.node][id.number];
        let sending = Duration::from_secs_f64(bytes as f64 / LINK_BYTES_PER_SECOND);
        let storing = CPU_PER_UPLOAD + Duration::from_secs_f64(bytes as f64 * CPU_SECONDS_PER_BYTE);
        let cpu = if bytes > SHORT_BLOB_BYTES { check + storing } else { check };
        let received = worker.link_clear.max(at) + sending;
        let starts = worker.cores_clear.max(received);
        worker.link_clear = received;
        worker.cores_clear = starts + cpu / (CORES - u32::from(id.number == 0));
        Service { received, checked: starts + cpu }
    }

    /// Whether the worker has kept its queues since `time`.
    pub(super) fn is_intact_since(&self, id: WorkerId, time: Duration) -> bool {
        self.by_node[id.node][id.number].struck_at.is_none_or(|struck| struck < time)
    }

    /// The node has stopped serving, and its workers drop what they have in hand.
    pub(super) fn lose_node(&mut self, node: usize, now: Duration) {
        for worker in &mut self.by_node[node] {
            *worker = Worker { faults: worker.faults, struck_at: Some(now), ..Worker::default() };
        }
    }

    /// A fault takes the node's first worker down.
    pub(super) fn strike(&mut self, node: usize, now: Duration) {
        let worker = &mut self.by_node[node][1];
        *worker = Worker { faults: worker.faults + 1, struck_at: Some(now), ..Worker::default() };
    }

    pub(super) fn relieve(&mut self, node: usize) {
        self.by_node[node][1].faults -= 1;
    }
}
