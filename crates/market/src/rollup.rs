//! Rollups and their open batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_proof::{Address, BatchId, JobId, RollupName, Sequence, State, SystemName};
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Contest};
use crate::schedule::Timing;
use crate::{Refusal, Registration};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rollup {
    pub registration: Registration,
    pub operator: Address,
    pub next_sequence: Sequence,
    pub next_final: Sequence,
    /// The state after the latest accepted batch.
    pub state: State,
    pub next_cursor: u64,
    pub timing: Timing,
    /// Batches that are not final, and final ones on which a lease is still binding. Copies of
    /// the market share each until it changes, so that taking one hardly holds up the log.
    pub batches: BTreeMap<Sequence, Arc<Batch>>,
}

impl Rollup {
    pub(crate) fn new(registration: Registration, operator: Address) -> Rollup {
        Rollup {
            state: registration.start,
            registration,
            operator,
            next_sequence: Sequence(0),
            next_final: Sequence(0),
            next_cursor: 0,
            timing: Timing::default(),
            batches: BTreeMap::new(),
        }
    }

    /// Batches accepted and not yet final.
    pub(crate) fn backlog(&self) -> u64 {
        self.next_sequence.0 - self.next_final.0
    }
}

/// Every rollup. The `find` methods take ids from strangers; the rest take the market's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rollups(BTreeMap<RollupName, Rollup>);

impl Rollups {
    pub(crate) fn insert(&mut self, rollup: Rollup) {
        self.0.insert(rollup.registration.name, rollup);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Rollup> {
        self.0.values()
    }

    pub(crate) fn find(&self, name: RollupName) -> Result<&Rollup, Refusal> {
        self.0.get(&name).ok_or(Refusal::UnknownRollup(name))
    }

    pub(crate) fn find_batch(&self, id: BatchId) -> Option<&Batch> {
        self.0.get(&id.rollup)?.batches.get(&id.sequence).map(Arc::as_ref)
    }

    pub(crate) fn get(&self, name: RollupName) -> &Rollup {
        &self.0[&name]
    }

    pub(crate) fn get_mut(&mut self, name: RollupName) -> &mut Rollup {
        self.0.get_mut(&name).expect("a rollup is never removed")
    }

    pub(crate) fn system(&self, job: JobId) -> SystemName {
        self.get(job.batch.rollup).registration.profile.system
    }

    pub(crate) fn batch(&self, id: BatchId) -> &Batch {
        self.find_batch(id).expect("a batch stays until its last lease has ended")
    }

    pub(crate) fn batch_mut(&mut self, id: BatchId) -> &mut Batch {
        let batch = self.get_mut(id.rollup).batches.get_mut(&id.sequence);
        Arc::make_mut(batch.expect("a batch stays until its last lease has ended"))
    }

    pub(crate) fn contest_mut(&mut self, job: JobId) -> &mut Contest {
        self.batch_mut(job.batch).contest_mut(job.position)
    }
}
