//! Checks proofs and batches, off the threads that serve clients.
//!
//! The proof systems that are built in share one queue. Each that is a separate program has its own,
//! with its own threads, so a backend that is slow, hung or down delays no other system's proofs.

mod backends;
mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{BatchFinding, BatchTask};
use coppice_proof::{
    CheckError, Declaration, Profile, ProofSystem, SystemName, Systems, Task, Transactions,
};
use coppice_protocol::BackendStatus;
use tokio::sync::Mutex;

pub use self::backends::Backends;
use self::queue::Queue;
use crate::{Failure, Finding, Pool};

/// A checker for each proof system of a network.
pub struct Checkers {
    /// Those systems.
    pub systems: Systems,
    built_in: Arc<Queue>,
    backends: BTreeMap<SystemName, Backend>,
}

struct Backend {
    system: Arc<dyn ProofSystem>,
    queue: Arc<Queue>,
    validating: Arc<Mutex<()>>,
}

impl Checkers {
    /// The built-in `systems` are checked on `pool`, and the others on their `programs`' threads.
    pub fn new(systems: Systems, pool: Pool, programs: &Backends) -> Checkers {
        let backend = |system: Arc<dyn ProofSystem>| {
            let queue = Queue::new(programs.pool(system.name()));
            (system.name(), Backend { system, queue, validating: Arc::default() })
        };
        let backends = systems.iter().filter(|it| it.is_remote()).cloned().map(backend).collect();
        Checkers { systems, built_in: Queue::new(pool), backends }
    }

    fn queue(&self, system: SystemName) -> &Arc<Queue> {
        self.backends.get(&system).map_or(&self.built_in, |backend| &backend.queue)
    }

    /// Checks a proof. `load` gives its bytes, and is awaited only when the check's turn has come.
    pub(crate) async fn check(
        &self,
        task: Task,
        load: impl Future<Output = Result<Bytes, Failure>>,
    ) -> Result<Finding, Failure> {
        let name = task.profile.system;
        let system = self.systems.get(name).map_err(|it| Failure::Checker(it.to_string()))?.clone();
        let (queue, is_remote) = (self.queue(name), system.is_remote());
        let meter = queue.clone();
        let check = move |proof| meter.time(|| check_proof(&*system, &task, &proof));
        // A backend may hang, however quick it has been.
        if !is_remote && queue.has_trivial_checks() {
            return check(load.await?);
        }
        let (turn, proof) = (queue.turn().await, load.await?);
        queue.pool.run(move || (check(proof), turn).0).await
    }

    /// Splits a batch's `data` into leaves. It is rejected if nobody could prove it.
    pub async fn describe(&self, task: BatchTask, data: Bytes) -> Result<BatchFinding, CheckError> {
        let BatchTask { profile, start } = task;
        let system = self.systems.get(profile.system)?.clone();
        let queue = self.queue(profile.system);
        let turn = queue.turn().await;
        let describe = move || {
            let _turn = turn;
            let transactions = Transactions::decode(data).map_err(CheckError::rejected)?;
            // The system has accepted the rollup's depth, and this batch may have a smaller one.
            system.validate(&profile)?;
            let manifest = system.describe(&profile, start, &transactions)?;
            Ok(BatchFinding { profile, manifest })
        };
        queue.pool.run(describe).await
    }

    /// Whether a rollup may register `profile`. Anybody may ask this for nothing, so it never has
    /// more than one of a backend's threads.
    pub async fn validate(&self, profile: Profile) -> Result<Declaration, CheckError> {
        let system = self.systems.get(profile.system)?.clone();
        let Some(backend) = self.backends.get(&profile.system) else {
            return system.validate(&profile);
        };
        let turns = (backend.validating.clone().lock_owned().await, backend.queue.turn().await);
        backend.queue.pool.run(move || (system.validate(&profile), turns).0).await
    }

    /// How each backend stands.
    pub fn statuses(&self) -> Vec<BackendStatus> {
        let status = |(&system, backend): (_, &Backend)| BackendStatus {
            system,
            outage: backend.system.outage(),
            abstentions: backend.queue.load().failures,
        };
        self.backends.iter().map(status).collect()
    }

    /// Over all queues: the checks that wait, the longest wait, and the proofs checked so far.
    pub(crate) fn load(&self) -> (u64, Duration, u64) {
        let queues = self.backends.values().map(|backend| &backend.queue).chain([&self.built_in]);
        queues.map(|queue| queue.load()).fold(Default::default(), |(backlog, delay, checks), it| {
            (backlog + it.backlog, it.delay.max(delay), checks + it.checks)
        })
    }
}

fn check_proof(system: &dyn ProofSystem, task: &Task, proof: &Bytes) -> Result<Finding, Failure> {
    match system.check(task, proof) {
        Ok(id) => {
            // A slice would keep the whole proof in memory.
            let seal = &proof[..proof.len().min(system.seal_bytes() as usize)];
            Ok(Finding::Valid { id, seal: Bytes::copy_from_slice(seal) })
        }
        Err(CheckError::Rejected(_)) => Ok(Finding::Forged),
        Err(CheckError::Unavailable(reason)) => {
            tracing::warn!(system = %system.name(), reason, "could not check a proof");
            Err(Failure::Checker(reason))
        }
    }
}
