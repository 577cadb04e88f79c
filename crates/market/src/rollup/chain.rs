//! A rollup's chain of batches: each is admitted, may become late, and ends final or abandoned.

use coppice_proof::{BatchId, Epoch, RollupName, Sequence};

use super::Rollups;
use crate::batch::Batch;
use crate::clock::Clock;
use crate::ledger::Ledger;
use crate::{
    Abandonment, Amount, BatchChange, BatchRecord, Finality, Pot, RollupEvent, Rules, Timestamp,
    Undone,
};

impl Rollups {
    /// Appends its rollup's next batch.
    pub(crate) fn admit(&mut self, batch: Batch) {
        let (id, admission) = (batch.id(), batch.record.admission);
        let rollup = self.get_mut(id.rollup);
        rollup.batches.insert(id.sequence, batch.into());
        (rollup.next_sequence, rollup.state) = (id.sequence.next(), admission.end);
        rollup.undone = Some(Undone::default());
        self.deadlines.insert((admission.deadline, id));
    }

    /// Marks the next batch whose deadline has passed, if there is one.
    pub(crate) fn mark_next_late(&mut self, now: Timestamp) -> Option<BatchId> {
        let &(_, id) = self.deadlines.first().filter(|(deadline, _)| *deadline < now)?;
        self.deadlines.pop_first();
        self.batch_mut(id).record.late = true;
        Some(id)
    }

    /// The batches that are not marked late yet, and would be at this `time`.
    pub(crate) fn due_before(&self, time: Timestamp) -> impl Iterator<Item = BatchId> {
        self.deadlines.iter().take_while(move |(deadline, _)| *deadline < time).map(|&(_, id)| id)
    }

    /// Finalizes a rollup's oldest open batch, whose root is proved. The caller refunds its escrow.
    pub(crate) fn finalize(&mut self, id: BatchId, at: Timestamp, ledger: &Ledger, rules: &Rules) {
        let rollup = &mut **self.by_name.get_mut(&id.rollup).expect("a rollup is never removed");
        assert_eq!(id.sequence, rollup.next_final, "batches become final in order");
        let batch = rollup.batches.get_mut(&id.sequence).expect("it is open");
        let root = batch.proof(batch.tree().root()).expect("it has awaited custody");
        let batch = &mut **batch;
        rollup.next_final = rollup.next_final.next();
        rollup.final_state = batch.record.admission.end;

        let refund = ledger.amount(Pot::Escrow(batch.id()));
        let rules = rules.at(batch.tariff);
        let deposit = rules.deposit(&batch.profile, batch.declaration, batch.tree().jobs() as u64);
        let for_provers = batch.record.admission.fee - deposit;
        rollup.recent.add(&batch.manifest, for_provers, refund - deposit);
        batch.record.finality = Some(Finality { at, refund, root: root.id });
        batch.record.failing = None;
        if batch.record.late {
            rollup.on_time_since = at;
        }
        self.deadlines.remove(&(batch.record.admission.deadline, batch.id()));
        rollup.forget_past_versions();
    }

    /// Starts the rollup's next epoch at `from`. Returns the open batches that this takes out of
    /// the chain, each of which the caller winds up and then marks as abandoned.
    pub(crate) fn start_epoch(&mut self, name: RollupName, from: Sequence) -> Vec<BatchId> {
        let rollup = self.get_mut(name);
        let batches = rollup.batches.split_off(&from);
        let ids: Vec<BatchId> = batches.values().map(|batch| batch.id()).collect();
        rollup.abandoned.extend(ids.iter().copied().zip(batches.values().cloned()));
        // An earlier abandon took later batches.
        let rewind = batches.values().filter_map(|it| it.record.admission.rewind).next_back();
        if rewind.is_some() && rollup.undone.is_none_or(|earlier| earlier.rewind.is_none()) {
            rollup.undone = Some(Undone { rewind });
        }
        let last_open = rollup.batches.range(rollup.next_final..).next_back();
        rollup.state = last_open.map_or(rollup.final_state, |(_, it)| it.record.admission.end);
        (rollup.next_sequence, rollup.epoch) = (from, Epoch(rollup.epoch.0 + 1));
        ids
    }

    pub(crate) fn mark_abandoned(
        &mut self,
        id: BatchId,
        refund: Amount,
        reserved: Amount,
        clock: &Clock,
    ) -> BatchRecord {
        let (at, next_epoch) = (clock.now(), self.get(id.rollup).epoch);
        let batch = self.batch_mut(id);
        batch.abandoned_at = Some(clock.lease_time());
        batch.record.abandonment = Some(Abandonment { at, next_epoch, refund, reserved });
        let record = batch.record;
        self.deadlines.remove(&(record.admission.deadline, id));
        record
    }

    /// Forgets a batch that is final or abandoned.
    pub(crate) fn close(&mut self, id: BatchId) {
        let rollup = self.get_mut(id.rollup);
        if rollup.abandoned.remove(&id).is_none() {
            rollup.batches.remove(&id.sequence);
        }
    }

    /// The next event in the stream of the batch's rollup.
    pub(crate) fn next_event(
        &mut self,
        id: BatchId,
        change: BatchChange,
        time: Timestamp,
    ) -> RollupEvent {
        let (batch, objection) = (self.batch(id).record, self.batch(id).objection());
        let rollup = self.get_mut(id.rollup);
        rollup.next_cursor += 1;
        RollupEvent { cursor: rollup.next_cursor - 1, time, change, batch, objection }
    }
}
