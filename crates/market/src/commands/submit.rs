//! An operator submits a sealed batch.

use coppice_proof::{Position, Profile, RollupName, StandInSettings, State, Tree, Work};

use crate::batch::Batch;
use crate::rollup::Rollup;
use crate::{
    Admission, BatchChange, BatchContents, BatchFees, BatchFinding, BatchRecord, BatchTask, Market,
    Pot, Preview, Reason, Receipt, Refusal, Rewind, Signed, Space, Span, Submission, TermsVersion,
    Timestamp, Vetted,
};

/// Majority time trails the operator's clock a little. A seal further ahead than this is pulled
/// back, so that a wrong clock cannot put off being marked late.
const MAX_SEAL_LEAD: Span = Span::seconds(5);

/// So many of a rollup's batches may be vetted behind the one whose turn it is.
pub const MOST_EARLY_BATCHES: u64 = 3;

/// When the window starts, for a batch that says that it was `sealed_at`.
pub(crate) fn seal_time(sealed_at: Timestamp, now: Timestamp) -> Timestamp {
    sealed_at.min(now + MAX_SEAL_LEAD)
}

impl Market {
    /// What this batch's bytes must be vetted against. Only they say what work the batch is. Until
    /// then the cap and the balance are held against the least that it could cost.
    pub fn preview_submission(
        &self,
        signed: &Signed<Submission>,
    ) -> Result<Preview<BatchTask>, Refusal> {
        let Submission { batch: id, data, tree, .. } = signed.request;
        let rollup = self.find_own_rollup(signed, id.rollup)?;
        if rollup.has_passed(id) {
            let batch = rollup.find_batch(id).ok_or(Refusal::Forgotten)?;
            return batch.record.answer(&signed.request).map(Preview::Answered);
        }
        signed.check_expiry(self.lease_time())?;
        self.check_not_frozen()?;
        rollup.check_operator(signed.account)?;
        rollup.check_terms_seen(signed.seen_nonce)?;
        if id.epoch > rollup.epoch {
            return Err(Refusal::WrongEpoch(id.rollup));
        }
        if id.sequence > rollup.next_sequence {
            return Err(Refusal::SequenceGap { expected: rollup.next_sequence });
        }
        let (profile, tree) = profile_of_batch(&rollup.next_profile(), tree);
        self.check_size_and_backlog(rollup, data.size)?;
        // The prover of a root that cannot be delivered would be slashed.
        if let Some(most) = self.rules.proof_costs(&profile, None).most_leaves(&self.rules) {
            let name = "the number of leaves, for the root's proof to fit `max_proof_bytes`,";
            Refusal::check_range(name, tree.leaves().into(), 1, most.into())?;
        }
        self.check_stated_funds(signed, &BatchContents::LEAST)?;
        self.backpressure.check_space(Space::Ample)?;
        let start = start_of_next_batch(rollup, &signed.request)?;
        Refusal::check_start(signed.request.start, start)?;
        Ok(Preview::Vet(BatchTask { rollup: id.rollup, profile, tree, start }))
    }

    /// What a batch that is a little ahead of its turn will be vetted against. It must name its start, have
    /// the terms of the batches ahead, and meet no other refusal.
    pub fn preview_early_submission(&self, signed: &Signed<Submission>) -> Option<BatchTask> {
        let Submission { batch: id, data, tree, rewind, start, .. } = signed.request;
        let start = start.filter(|_| rewind.is_none())?;
        let Err(Refusal::SequenceGap { expected }) = self.preview_submission(signed) else {
            return None;
        };
        let rollup = self.rollups.get(id.rollup);
        let may_follow = id.sequence.0 - expected.0 <= MOST_EARLY_BATCHES
            && TermsVersion::of_batch(&rollup.versions, id.sequence) == rollup.next_version()
            && self.check_size_and_backlog(rollup, data.size).is_ok()
            && self.backpressure.check_space(Space::Ample).is_ok();
        let (profile, tree) = profile_of_batch(&rollup.next_profile(), tree);
        may_follow.then_some(BatchTask { rollup: id.rollup, profile, tree, start })
    }

    /// Every check of a new batch whose `work` is known, for a submission and for its quote alike.
    /// A refusal for the price names the whole price, and not the least.
    pub(crate) fn judge_submission(
        &self,
        signed: &Signed<Submission>,
        work: impl Fn(Position) -> Work,
        witness_bytes: u64,
    ) -> Result<BatchFees, Refusal> {
        let rollup = self.rollups.find(signed.request.batch.rollup)?;
        let (profile, tree) = profile_of_batch(&rollup.next_profile(), signed.request.tree);
        let fees = self.check_fees(signed, &profile, tree, work, witness_bytes);
        match self.preview_submission(signed) {
            Ok(_) => fees,
            Err(unread) => {
                Err(fees.err().filter(|it| it.code() == unread.code()).unwrap_or(unread))
            }
        }
    }

    /// Refuses the rollup's next batch if its `size` or the backlog is beyond a limit, its
    /// program has not come, or its proof system is closed.
    fn check_size_and_backlog(&self, rollup: &Rollup, size: u64) -> Result<(), Refusal> {
        if size == 0 {
            return Err(Refusal::EmptyBatch);
        }
        if size > self.rules.max_batch_bytes {
            return Err(Refusal::TooLarge { size, limit: self.rules.max_batch_bytes });
        }
        let terms = rollup.next_terms();
        self.check_takes_work(terms.system)?;
        if rollup.next_version().is_some_and(|version| version.awaits_program) {
            return Err(Refusal::ProgramMissing(rollup.registration.name));
        }
        let limit = terms.backlog_limit;
        if rollup.backlog() >= u64::from(limit) {
            let oldest = self
                .batch_id(rollup.registration.name, rollup.next_final)
                .and_then(|it| self.scheduler.time_to_final(it));
            let retry_after =
                oldest.unwrap_or(self.rules.lease_allowance).max(self.rules.reading_interval);
            return Err(Refusal::BacklogFull { limit, retry_after });
        }
        Ok(())
    }

    /// The rollup, if the request is signed for its operator or for a former one. A former operator
    /// may only repeat or complete a request, so anything new needs [`Rollup::check_operator`] too.
    pub(crate) fn find_own_rollup<T>(
        &self,
        signed: &Signed<T>,
        name: RollupName,
    ) -> Result<&Rollup, Refusal> {
        self.may_work(signed.account, signed.signer)?;
        let rollup = self.rollups.find(name)?;
        if rollup.operator == signed.account || rollup.was_operated_by(signed.account) {
            Ok(rollup)
        } else {
            Err(Refusal::NotYourRollup(name))
        }
    }

    /// Refuses a batch that is said to have these `contents`, unless its operator can pay for it now.
    /// Only a backend knows its own work, so that counts as none.
    pub fn check_stated_funds(
        &self,
        signed: &Signed<Submission>,
        contents: &BatchContents,
    ) -> Result<(), Refusal> {
        let rollup = self.rollups.find(signed.request.batch.rollup)?;
        let (profile, tree) = profile_of_batch(&rollup.next_profile(), signed.request.tree);
        let settings = StandInSettings::of(&profile).ok();
        let work = |job: Position| match settings {
            Some(_) if job.is_leaf() && contents.declares_work => {
                contents.leaves.get(usize::from(job.index)).copied().unwrap_or(Work(0))
            }
            Some(registered) => registered.work(job),
            None => Work(0),
        };
        self.check_fees(signed, &profile, tree, work, contents.witness_bytes).map(drop)
    }

    /// Refuses a batch that was found to be so, unless its operator can pay for it now.
    pub fn check_batch_funds(
        &self,
        signed: &Signed<Submission>,
        BatchFinding { profile, manifest, plans }: &BatchFinding,
    ) -> Result<(), Refusal> {
        let work = |position| manifest.work(position);
        self.check_fees(signed, profile, manifest.tree(), work, plans.witness_bytes()).map(drop)
    }

    /// A batch's escrow and its handling fee, if the operator will and can pay both.
    fn check_fees(
        &self,
        signed: &Signed<Submission>,
        profile: &Profile,
        tree: Tree,
        work: impl Fn(Position) -> Work,
        witness_bytes: u64,
    ) -> Result<BatchFees, Refusal> {
        let rollup = self.rollups.find(signed.request.batch.rollup)?;
        let bytes = signed.request.data.size.saturating_add(witness_bytes);
        let fees = rollup.next_fees(&self.priced_rules(profile.system), profile, tree, work, bytes);
        Refusal::check_max_fee(signed.request.max_fee, fees.fee, fees.handling_fee)?;
        self.ledger.check_balance_for_both(signed.account, fees.fee, fees.handling_fee)?;
        Ok(fees)
    }

    pub(crate) fn submit(
        &mut self,
        vetted: Vetted<Submission, BatchFinding>,
    ) -> Result<Receipt, Refusal> {
        let Vetted { signed, finding, verdicts } = vetted;
        match self.preview_submission(&signed)? {
            Preview::Answered(receipt) => return Ok(receipt),
            Preview::Vet(task) if !task.matches(&finding) => return Err(Refusal::VerdictMismatch),
            Preview::Vet(_) => self.clock.check_majority(&verdicts)?,
        }
        let BatchFinding { profile, manifest, plans } = &finding;
        if manifest.transaction_count == 0 {
            return Err(Refusal::EmptyBatch);
        }
        let Submission { batch: id, data, sealed_at, label, .. } = signed.request;
        let work = |position| manifest.work(position);
        let BatchFees { fee, handling_fee } =
            self.judge_submission(&signed, work, plans.witness_bytes())?;

        let now = self.clock.now();
        let sealed_at = seal_time(sealed_at, now);
        let rollup = self.rollups.get(id.rollup);
        let terms = rollup.registration.for_scheduler(&rollup.next_terms());
        let (deadline, declaration) = (sealed_at + terms.window, rollup.next_declaration());
        let bytes = data.size.saturating_add(plans.witness_bytes());
        let handling_price = self.rules.handling_fee(profile, manifest.tree(), declaration, bytes);
        self.rollups.spend_prepaid(id.rollup, handling_price - handling_fee);
        let (start, end) = (manifest.start, manifest.end());
        let rewind = signed.request.effective_rewind();
        let admission = Admission {
            batch: id,
            admitted_at: now,
            deadline,
            fee,
            handling_fee,
            start,
            end,
            rewind,
            depth: profile.depth,
            tree: manifest.tree(),
        };
        let transaction_count = manifest.transaction_count;
        let record = BatchRecord {
            admission,
            data,
            transaction_count,
            sealed_at,
            late: false,
            finality: None,
            abandonment: None,
            failing: None,
            label,
        };
        let tariff = self.tariff(profile.system);
        self.rollups.admit(Batch::new(record, finding, declaration, tariff, signed.account));
        self.recount_space(id);

        self.pay(Pot::Balance(signed.account), Pot::Escrow(id), fee, Reason::Fee);
        self.pay(Pot::Balance(signed.account), Pot::Burnt, handling_fee, Reason::HandlingFee(id));
        self.tell_readers(id, BatchChange::Admitted);
        self.mark_late();
        let work = self.rollups.batch(id).work(&self.rules);
        self.scheduler.set_terms(id.rollup, terms);
        self.scheduler.add_batch(id, work, deadline);
        for &leaf in self.rollups.batch(id).plan.awaiting() {
            self.scheduler.withhold_leaf(id.job(Position::leaf(leaf)));
        }
        Ok(Receipt::Admitted(admission))
    }
}

/// The profile and the tree of a batch that has `chosen` its tree, or has left that to its rollup.
pub(crate) fn profile_of_batch(registered: &Profile, chosen: Option<Tree>) -> (Profile, Tree) {
    let tree = chosen.unwrap_or(registered.depth.tree());
    (registered.for_tree(tree), tree)
}

/// The end state of a final batch is in history, so the verdicts vouch for it: see [`Rewind`].
/// Once an abandon has undone a rewind, only the operator knows which fork it means.
fn start_of_next_batch(rollup: &Rollup, submission: &Submission) -> Result<State, Refusal> {
    let is_in_doubt = rollup.undone.is_some_and(|undone| undone.rewind.is_some());
    match submission.rewind {
        None if is_in_doubt && submission.start.is_none() => {
            Err(Refusal::StartNeeded { state: rollup.state })
        }
        None => Ok(rollup.state),
        Some(Rewind { after: None, state }) if state == rollup.registration.start => Ok(state),
        Some(Rewind { after: Some(batch), state }) if batch < rollup.next_final => Ok(state),
        Some(_) => Err(Refusal::BadRewind(rollup.registration.name)),
    }
}
