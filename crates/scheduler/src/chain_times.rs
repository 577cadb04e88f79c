//! When a rollup's batches should be final, across the proof systems that they are in.

use std::collections::BTreeMap;

use coppice_proof::{BatchId, RollupName, Span, SystemName, Timestamp};
use itertools::Itertools;

use crate::batch::Batch;
use crate::{BatchWork, RollupTerms, Scheduler, quote};

impl Scheduler {
    /// How long an open batch should take from now, unless there are no machines.
    pub fn time_to_final(&self, id: BatchId) -> Option<Span> {
        self.time_in_chain(self.system_of(id)?, id, self.batch(id)?)
    }

    /// Batches become final in order, so one also waits for those that its rollup has left in other systems.
    fn time_in_chain(&self, system: SystemName, id: BatchId, batch: &Batch) -> Option<Span> {
        let times = self.pools.iter().filter_map(|(&name, pool)| {
            let (id, batch) = match name == system {
                true => (id, batch),
                false => pool.rollups.get(&id.rollup)?.open_batches().rfind(|it| it.0 < id)?,
            };
            Some(quote::time_to_final(pool.forecast(id.rollup), &pool.shares, id, batch))
        });
        quote::longest(times)
    }

    /// The same for each of a rollup's batches, until it is closed: oldest first, in one pass.
    pub fn times_to_final(
        &self,
        name: RollupName,
    ) -> impl Iterator<Item = (BatchId, Option<Span>)> {
        let pools = self.pools.iter().filter(|(_, pool)| pool.rollups.get(&name).is_some());
        let by_system = pools.map(move |(&system, pool)| {
            let times = quote::times_to_final(pool.forecast(name), &pool.shares);
            times.map(move |(id, batch, time)| (id, system, batch, time))
        });
        let mut last_open = BTreeMap::new();
        by_system.kmerge_by(|a, b| a.0 < b.0).map(move |(id, system, batch, time)| {
            if batch.lowest_unproved().is_some() {
                last_open.insert(system, time);
            }
            let others = last_open.iter().filter(|it| *it.0 != system).map(|it| *it.1);
            (id, quote::longest(others.chain([time])))
        })
    }

    /// The same for a rollup's next batch, if it were admitted now.
    pub fn quote(
        &self,
        id: BatchId,
        terms: RollupTerms,
        work: BatchWork,
        deadline: Timestamp,
    ) -> Option<Span> {
        let pool = &self.pools[&terms.system];
        let mut batch = Batch::new(work, terms.window, deadline, pool.now.lease);
        batch.queued[0] = batch.leaves();
        self.time_in_chain(terms.system, id, &batch)
    }
}
