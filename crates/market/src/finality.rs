//! Batches become final in order, late on time, and forgotten when nothing needs them.

use std::sync::Arc;

use coppice_proof::{BatchId, RollupName};

use crate::{BatchChange, Event, Finality, Market, Pot, ProvedBatch, Reason, RollupEvent};

impl Market {
    /// Finalizes the rollup's oldest batches for as long as their roots are proved.
    pub(crate) fn finalize(&mut self, name: RollupName) {
        loop {
            let rollup = self.rollups.get_mut(name);
            let Some(batch) = rollup.batches.get_mut(&rollup.next_final) else { return };
            let Some(root) = batch.proof(batch.depth().root()) else { return };
            let batch = Arc::make_mut(batch);
            rollup.next_final = rollup.next_final.next();
            rollup.final_state = batch.record.admission.end;

            let (id, operator) = (batch.id(), rollup.operator);
            let refund = self.ledger.amount(Pot::Escrow(id));
            rollup.recent.add(batch.depth(), &batch.manifest, batch.record.admission.fee, refund);
            batch.record.finality = Some(Finality { at: self.clock.now(), refund, root: root.id });
            self.deadlines.remove(&(batch.record.admission.deadline, id));
            let proof = |position| batch.proof(position).expect("a root stands on every job");
            self.events.push(Event::Proved(Box::new(ProvedBatch {
                batch: id,
                profile: batch.profile.clone(),
                data: batch.record.data,
                proofs: batch.depth().positions().map(proof).collect(),
            })));
            self.pay(Pot::Escrow(id), Pot::Balance(operator), refund, Reason::Refund);
            self.tell_readers(id, BatchChange::Final);
            self.close_if_settled(id);
        }
    }

    /// Marks every batch whose deadline has passed. Nothing else about it changes.
    pub(crate) fn mark_late(&mut self) {
        let now = self.clock.now();
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline < now) {
            self.deadlines.pop_first();
            self.rollups.batch_mut(id).record.late = true;
            self.tell_readers(id, BatchChange::Late);
        }
    }

    pub(crate) fn close_if_settled(&mut self, id: BatchId) {
        let batch = self.rollups.batch(id);
        if batch.record.is_open() || batch.open_leases > 0 {
            return;
        }
        if batch.abandoned_at.is_some() {
            self.close_abandoned(id);
        } else {
            self.rollups.get_mut(id.rollup).batches.remove(&id.sequence);
        }
        self.scheduler.remove_batch(id);
        self.events.push(Event::Closed(id));
    }

    pub(crate) fn tell_readers(&mut self, id: BatchId, change: BatchChange) {
        let batch = self.rollups.batch(id).record;
        let rollup = self.rollups.get_mut(id.rollup);
        let event =
            RollupEvent { cursor: rollup.next_cursor, time: self.clock.now(), change, batch };
        rollup.next_cursor += 1;
        self.events.push(Event::Rollup(Box::new(event)));
    }
}
