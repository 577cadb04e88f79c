//! An operator abandons its open batches from a number on.
//!
//! The log orders this against the proof that would make a batch final, so exactly one of the two
//! wins. The rollup enters its next epoch and uses the numbers again.
//!
//! An abandoned batch makes no more offers, and its unclaimed offers are cancelled. A held lease
//! keeps its terms: its reward stays in escrow, a valid proof in time is paid, and a forgery is
//! slashed. So abandoning saves the operator nothing that a prover has started on. Only the slash
//! for a later expiry is waived, because the batch no longer needs the proof. A slash that waits
//! after a give-back is void at once, unless its job has been proved: then it counts as an expiry.

use coppice_proof::{BatchId, Epoch, Position};

use crate::batch::Batch;
use crate::lease::Phase;
use crate::{
    Abandon, Abandonment, Amount, BatchChange, BatchRecord, Event, LeaseId, LeaseOutcome, Market,
    Pot, Preview, Reason, Receipt, Refusal, Signed,
};

impl Market {
    /// What applying this request would do.
    pub fn preview_abandon(&self, signed: &Signed<Abandon>) -> Result<Preview<()>, Refusal> {
        let Abandon { rollup: name, from, epoch } = signed.request;
        let rollup = self.find_own_rollup(signed, name)?;
        if epoch < rollup.epoch {
            return Err(Refusal::Forgotten);
        }
        if epoch > rollup.epoch {
            return Err(Refusal::WrongEpoch(name));
        }
        Refusal::check_range("the epoch", epoch.0.into(), 0, u64::from(u32::MAX - 1))?;
        if from < rollup.next_final {
            return Err(Refusal::AlreadyFinal { next_final: rollup.next_final });
        }
        if from >= rollup.next_sequence {
            return Err(Refusal::NothingToAbandon { next: rollup.next_sequence });
        }
        Ok(Preview::Vet(()))
    }

    pub(crate) fn abandon(&mut self, signed: Signed<Abandon>) -> Result<Receipt, Refusal> {
        self.preview_abandon(&signed)?;
        let Abandon { rollup: name, from, epoch } = signed.request;
        let rollup = self.rollups.get_mut(name);
        let batches = rollup.batches.split_off(&from);
        let ids: Vec<BatchId> = batches.values().map(|batch| batch.id()).collect();
        rollup.abandoned.extend(ids.iter().copied().zip(batches.into_values()));
        let last_open = rollup.batches.range(rollup.next_final..).next_back();
        rollup.state = last_open.map_or(rollup.final_state, |(_, it)| it.record.admission.end);
        (rollup.next_sequence, rollup.epoch) = (from, Epoch(epoch.0 + 1));

        let records: Vec<BatchRecord> = ids.into_iter().map(|id| self.abandon_batch(id)).collect();
        Ok(signed.request.answer(&records).expect("the first batch has the number asked for"))
    }

    fn abandon_batch(&mut self, id: BatchId) -> BatchRecord {
        self.panels.close(id);
        self.scheduler.stop_batch(id);
        for position in self.rollups.batch(id).depth().positions() {
            self.void_waiting_slashes(id.job(position), |_, _| true);
            self.withdraw_offers(id, position);
            if self.rollups.batch(id).contest(position).is_some() {
                self.set_alarm(id.job(position));
            }
        }

        let reserved = self.rollups.batch(id).most_rewards_owed();
        let refund = self.refund_all_but(id, reserved);
        let (at, next_epoch) = (self.clock.now(), self.rollups.get(id.rollup).epoch);
        let batch = self.rollups.batch_mut(id);
        batch.abandoned_at = Some(self.clock.lease_time());
        batch.record.abandonment = Some(Abandonment { at, next_epoch, refund, reserved });
        let record = batch.record;
        self.deadlines.remove(&(record.admission.deadline, id));
        self.tell_readers(id, BatchChange::Abandoned);
        self.close_if_settled(id);
        record
    }

    /// Ends the job's offers that have not been claimed.
    fn withdraw_offers(&mut self, id: BatchId, position: Position) {
        let leases = self.rollups.batch(id).contest(position).into_iter().flat_map(|it| &it.leases);
        let withdrawn = leases.filter_map(|lease| match lease.phase {
            Phase::Offered => Some((lease.attempt, LeaseOutcome::Cancelled)),
            Phase::Lapsed => Some((lease.attempt, LeaseOutcome::Lapsed)),
            Phase::Held(_) | Phase::Expired(_) | Phase::GivenBack { .. } => None,
        });
        for (attempt, outcome) in withdrawn.collect::<Vec<_>>() {
            self.end_lease(LeaseId { job: id.job(position), attempt }, outcome, None);
        }
    }

    /// Refunds what its leases did not earn, and hands the batch to history.
    pub(crate) fn close_abandoned(&mut self, id: BatchId) {
        let rest = self.refund_all_but(id, Amount::ZERO);
        let mut view = self.batch(id).expect("it has not been closed yet");
        let abandonment = view.record.abandonment.as_mut().expect("it has been abandoned");
        (abandonment.refund, abandonment.reserved) = (abandonment.refund + rest, Amount::ZERO);
        self.rollups.get_mut(id.rollup).abandoned.remove(&id);
        self.events.push(Event::Unfinished(Box::new(view)));
    }

    fn refund_all_but(&mut self, id: BatchId, reserved: Amount) -> Amount {
        let refund = self.ledger.amount(Pot::Escrow(id)) - reserved;
        let operator = self.rollups.get(id.rollup).operator;
        self.pay(Pot::Escrow(id), Pot::Balance(operator), refund, Reason::Refund);
        refund
    }
}

impl Batch {
    /// The most that its open offers and leases can earn: one reward for each unproved job.
    pub(crate) fn most_rewards_owed(&self) -> Amount {
        let unproved = self.depth().positions().filter(|&job| self.proof(job).is_none());
        let contests = unproved.filter_map(|job| self.contest(job));
        contests.filter_map(|contest| contest.leases.iter().map(|lease| lease.reward).max()).sum()
    }
}
