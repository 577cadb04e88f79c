//! An operator submits a sealed batch.

use coppice_proof::{Address, Depth, Digest, Position, Profile, RollupName, State, Work};

use super::Counted;
use crate::batch::Batch;
use crate::rollup::{BatchVote, Rollup};
use crate::{
    Admission, BatchChange, BatchFees, BatchFinding, BatchRecord, BatchTask, BootId, LeaseTime,
    Market, Pot, Preview, Reason, Receipt, Refusal, Rewind, Signed, Space, Span, Submission,
    Timestamp,
};

/// Majority time trails the operator's clock a little. A seal further ahead than this is pulled
/// back, so that a wrong clock cannot put off being marked late.
const MAX_SEAL_LEAD: Span = Span::seconds(5);

/// When the window starts, for a batch that says that it was `sealed_at`.
pub(crate) fn seal_time(sealed_at: Timestamp, now: Timestamp) -> Timestamp {
    sealed_at.min(now + MAX_SEAL_LEAD)
}

impl Market {
    /// Whether an operator's clock and a gateway's both say that the market's time is wrong.
    pub fn expects_step(&self, sealed_at: Timestamp, gateway_time: Timestamp) -> bool {
        gateway_time.distance(self.now()) > MAX_SEAL_LEAD
            && sealed_at.distance(gateway_time) < sealed_at.distance(self.now())
    }

    /// What this batch's bytes must be checked against. Only they say what work the batch is. Until
    /// then the balance must cover the usual work, if the proof system has declared any.
    pub fn preview_submission(
        &self,
        signed: &Signed<Submission>,
    ) -> Result<Preview<BatchTask>, Refusal> {
        let Submission { batch: id, data, rewind, depth, .. } = signed.request;
        let rollup = self.find_own_rollup(signed, id.rollup)?;
        if rollup.has_passed(id) {
            let batch = rollup.find_batch(id).ok_or(Refusal::Forgotten)?;
            return batch.record.answer(&signed.request).map(Preview::Answered);
        }
        if id.epoch > rollup.epoch {
            return Err(Refusal::WrongEpoch(id.rollup));
        }
        if id.sequence > rollup.next_sequence {
            return Err(Refusal::SequenceGap { expected: rollup.next_sequence });
        }
        let profile = profile_of_batch(&rollup.registration.profile, depth)?;
        self.check_size_and_backlog(rollup, data.size)?;
        let usual_work = |job| rollup.declaration.usual_work.map_or(Work(0), |work| work.of(job));
        self.check_fees(rollup, profile.depth, usual_work, data.size)?;
        self.backpressure.check_space(Space::Ample)?;
        Ok(Preview::Check(BatchTask { profile, start: start_of_next_batch(rollup, rewind)? }))
    }

    /// Refuses the rollup's next batch if its `size` or the backlog is beyond a limit, or if no
    /// prover could get the program.
    pub(crate) fn check_size_and_backlog(&self, rollup: &Rollup, size: u64) -> Result<(), Refusal> {
        if rollup.program_votes.is_some() {
            return Err(Refusal::ProgramMissing(rollup.registration.name));
        }
        if size == 0 {
            return Err(Refusal::EmptyBatch);
        }
        if size > self.rules.max_batch_bytes {
            return Err(Refusal::TooLarge { size, limit: self.rules.max_batch_bytes });
        }
        let limit = rollup.registration.backlog_limit;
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

    /// The rollup, if the request is signed by its operator or by its operator's hot key.
    pub(crate) fn find_own_rollup<T>(
        &self,
        signed: &Signed<T>,
        name: RollupName,
    ) -> Result<&Rollup, Refusal> {
        self.may_work(signed.account, signed.signer)?;
        let rollup = self.rollups.find(name)?;
        if rollup.operator == signed.account {
            Ok(rollup)
        } else {
            Err(Refusal::NotYourRollup(name))
        }
    }

    /// Refuses a batch that was found to be so, unless its operator can pay for it now.
    pub fn check_batch_funds(
        &self,
        signed: &Signed<Submission>,
        finding: &BatchFinding,
    ) -> Result<(), Refusal> {
        self.check_found_fees(&signed.request, finding).map(drop)
    }

    fn check_found_fees(
        &self,
        submission: &Submission,
        BatchFinding { profile, manifest }: &BatchFinding,
    ) -> Result<BatchFees, Refusal> {
        let rollup = self.rollups.find(submission.batch.rollup)?;
        let bytes = submission.data.size.saturating_add(manifest.witness_bytes());
        self.check_fees(rollup, profile.depth, |position| manifest.work(position), bytes)
    }

    /// A batch's escrow and its handling fee, if the operator can pay both.
    fn check_fees(
        &self,
        rollup: &Rollup,
        depth: Depth,
        work: impl Fn(Position) -> Work,
        data_bytes: u64,
    ) -> Result<BatchFees, Refusal> {
        let fees = self.rules.fees(&rollup.declaration, depth, work, data_bytes);
        self.ledger.check_balance_for_both(rollup.operator, fees.fee, fees.handling_fee)?;
        Ok(fees)
    }

    /// The members whose votes on this submission count, until its batch is accepted.
    pub fn submission_voters(&self, signed: &Signed<Submission>) -> Vec<Address> {
        let Ok(rollup) = self.rollups.find(signed.request.batch.rollup) else { return Vec::new() };
        let counts =
            |it: &BatchVote| it.request == signed.digest && it.expires_at > self.lease_time();
        let members = self.clock.quorum().members().into_iter();
        members.filter(|&member| rollup.votes.has(member, &self.clock, counts)).collect()
    }

    pub(super) fn count_batch_vote(
        &mut self,
        voter: (Address, BootId),
        signed: Signed<Submission>,
        finding: BatchFinding,
        expires_at: LeaseTime,
    ) -> Result<Counted, Refusal> {
        match self.preview_submission(&signed)? {
            Preview::Answered(receipt) => return Ok(Counted::Decisive(receipt)),
            Preview::Check(task) if !task.matches(&finding) => {
                return Err(Refusal::VerdictMismatch);
            }
            Preview::Check(_) => {}
        }
        let (name, now) = (signed.request.batch.rollup, self.clock.lease_time());
        let found = Digest::of_value("batch finding", &finding);
        let matches = |it: &BatchVote| (it.request, it.finding) == (signed.digest, found);
        let votes = &self.rollups.get(name).votes;
        let agrees = |member| {
            (member == voter.0 && expires_at > now)
                || votes.has(member, &self.clock, |it| matches(it) && it.expires_at > now)
        };
        if self.clock.quorum().is_met(agrees) {
            return self.admit(signed, finding).map(Counted::Decisive);
        }
        let vote = BatchVote { request: signed.digest, finding: found, expires_at };
        let replaces = |_: &BatchVote, old: &BatchVote| matches(old) || old.expires_at <= now;
        self.rollups.votes_mut(name).add(voter, vote, &self.clock, replaces);
        Ok(Counted::Only)
    }

    /// Accepts a batch on which a majority agrees, unless it is empty or cannot be paid for.
    fn admit(
        &mut self,
        signed: Signed<Submission>,
        finding: BatchFinding,
    ) -> Result<Receipt, Refusal> {
        if finding.manifest.transaction_count == 0 {
            return Err(Refusal::EmptyBatch);
        }
        let Submission { batch: id, data, sealed_at, .. } = signed.request;
        let BatchFees { fee, handling_fee } = self.check_found_fees(&signed.request, &finding)?;
        let BatchFinding { profile, manifest } = finding;

        let now = self.clock.now();
        let sealed_at = seal_time(sealed_at, now);
        let deadline = sealed_at + self.rollups.get(id.rollup).registration.window;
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
        };
        let declaration = self.rollups.get(id.rollup).declaration;
        self.rollups.admit(Batch::new(record, profile, declaration, manifest));

        self.pay(Pot::Balance(signed.account), Pot::Escrow(id), fee, Reason::Fee);
        self.pay(Pot::Balance(signed.account), Pot::Burnt, handling_fee, Reason::HandlingFee(id));
        self.tell_readers(id, BatchChange::Admitted);
        self.mark_late();
        let work = self.rollups.batch(id).work(&self.rules);
        self.scheduler.add_batch(id, work, deadline);
        Ok(Receipt::Admitted(admission))
    }
}

pub(crate) fn profile_of_batch(
    registered: &Profile,
    depth: Option<Depth>,
) -> Result<Profile, Refusal> {
    let depth = depth.unwrap_or(registered.depth);
    if depth > registered.depth {
        let most = registered.depth.get().into();
        return Err(Refusal::OutOfRange { name: "the batch's depth", least: 0, most });
    }
    Ok(registered.with_depth(depth))
}

/// The end state of a final batch is in history, so the verdicts vouch for it: see [`Rewind`].
fn start_of_next_batch(rollup: &Rollup, rewind: Option<Rewind>) -> Result<State, Refusal> {
    match rewind {
        None => Ok(rollup.state),
        Some(Rewind { after: None, state }) if state == rollup.registration.start => Ok(state),
        Some(Rewind { after: Some(batch), state }) if batch < rollup.next_final => Ok(state),
        Some(_) => Err(Refusal::BadRewind(rollup.registration.name)),
    }
}
