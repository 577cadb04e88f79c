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
//!
//! An abandon that comes before its batch is refused, and whoever saw it could send it again once
//! the batch exists. So its gateway has it made *void* before it answers.

use coppice_proof::BatchId;

use crate::rollup::Rollup;
use crate::{Abandon, BatchChange, BatchRecord, Market, Preview, Receipt, Refusal, Signed};

impl Rollup {
    /// Whether this abandon is known to mean the open batch that has its number.
    fn is_meant_by(&self, signed: &Signed<Abandon>) -> bool {
        let Some(data) = signed.request.data else {
            return !self.void_abandons.may_include(signed);
        };
        let is_named = self.batches[&signed.request.from].record.data.digest == data;
        is_named && !self.void_abandons.remembers(signed)
    }
}

impl Market {
    /// What applying this request would do.
    pub fn preview_abandon(&self, signed: &Signed<Abandon>) -> Result<Preview<()>, Refusal> {
        let Abandon { rollup: name, from, epoch, .. } = signed.request;
        let rollup = self.find_own_rollup(signed, name)?;
        if epoch < rollup.epoch {
            return Err(Refusal::Forgotten);
        }
        signed.check_expiry(self.lease_time())?;
        rollup.check_operator(signed.account)?;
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
        if rollup.is_meant_by(signed) { Ok(Preview::Vet(())) } else { Err(Refusal::StaleAbandon) }
    }

    /// Whether this abandon might apply now or later, and is not void yet.
    pub fn can_void(&self, signed: &Signed<Abandon>) -> bool {
        self.find_own_rollup(signed, signed.request.rollup).is_ok_and(|rollup| {
            rollup.operator == signed.account
                && signed.request.epoch >= rollup.epoch
                && !rollup.void_abandons.may_include(signed)
        })
    }

    /// Only one that is too early becomes void, so no coordinator can do this to a good one.
    pub(crate) fn void_abandon(&mut self, signed: Signed<Abandon>) -> Result<Receipt, Refusal> {
        match self.preview_abandon(&signed) {
            Ok(_) => Ok(Receipt::NotNeeded),
            Err(Refusal::NothingToAbandon { .. } | Refusal::WrongEpoch(_)) => {
                if self.can_void(&signed) {
                    self.rollups.note_void_abandon(&signed);
                }
                Ok(Receipt::Applied)
            }
            Err(refusal) => Err(refusal),
        }
    }

    pub(crate) fn abandon(&mut self, signed: Signed<Abandon>) -> Result<Receipt, Refusal> {
        self.preview_abandon(&signed)?;
        let ids = self.rollups.start_epoch(signed.request.rollup, signed.request.from);
        let records: Vec<BatchRecord> = ids.into_iter().map(|id| self.abandon_batch(id)).collect();
        Ok(signed.request.answer(&records).expect("the first batch has the number asked for"))
    }

    fn abandon_batch(&mut self, id: BatchId) -> BatchRecord {
        self.panels.close(id);
        self.custodians.remove(&id);
        self.scheduler.stop_batch(id);
        for position in self.rollups.batch(id).tree().positions() {
            if self.rollups.batch(id).contest(position).is_some() {
                self.void_waiting_slashes(id.job(position), |_, _| true);
                self.release(id.job(position), |_| false);
                self.rollups.set_alarm(id.job(position), &self.rules);
            }
        }

        let batch = self.rollups.batch(id);
        let jobs = u64::from(batch.open_leases).min(batch.tree().jobs() as u64);
        let deposit = self.rules.at(batch.tariff).deposit(&batch.profile, batch.declaration, jobs);
        let reserved = batch.most_rewards_owed(&self.rules) + deposit;
        let refund = self.refund_all_but(id, reserved);
        let record = self.rollups.mark_abandoned(id, refund, reserved, &self.clock);
        self.tell_readers(id, BatchChange::Abandoned);
        self.close_if_settled(id);
        record
    }
}
