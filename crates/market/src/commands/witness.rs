//! An operator uploads a leaf's witness, and a majority of coordinators says that it has the bytes.
//!
//! The batch named the witness and paid for it, so no unpaid byte reaches a disk. The leaf is not
//! offered before then. If the witness never comes, the batch goes late, and can be abandoned.

use coppice_proof::{Address, Blob, JobId};

use super::Counted;
use crate::batch::Witness;
use crate::votes::Votes;
use crate::{BootId, Event, Market, Preview, Receipt, Refusal, Signed, WitnessUpload};

impl Market {
    /// Whether this witness's bytes are wanted. They need no check besides their digest.
    pub fn preview_witness(&self, signed: &Signed<WitnessUpload>) -> Result<Preview<()>, Refusal> {
        let WitnessUpload { job, witness } = signed.request;
        self.find_own_rollup(signed, job.batch.rollup)?;
        Ok(match self.votes_on_witness(job, witness)? {
            Some(_) => Preview::Check(()),
            None => Preview::Answered(Receipt::Applied),
        })
    }

    /// The members whose votes on a leaf's witness count, until it is safe.
    pub fn witness_voters(&self, job: JobId) -> Vec<Address> {
        match self.rollups.find_batch(job.batch).and_then(|it| it.witness(job.position)) {
            Some((_, Witness::Awaited(votes))) => {
                votes.live(&self.clock, |()| true).map(|(voter, ())| voter).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The votes so far, or nothing if the witness is safe or its batch is over.
    fn votes_on_witness(&self, job: JobId, named: Blob) -> Result<Option<&Votes<()>>, Refusal> {
        let rollup = self.rollups.find(job.batch.rollup)?;
        let Some(batch) = rollup.find_batch(job.batch).filter(|it| it.record.is_open()) else {
            return rollup
                .has_passed(job.batch)
                .then_some(None)
                .ok_or(Refusal::UnknownWitness(job));
        };
        match batch.witness(job.position).filter(|(blob, _)| *blob == named) {
            Some((_, Witness::Awaited(votes))) => Ok(Some(votes)),
            Some((_, Witness::Safe(_))) => Ok(None),
            None => Err(Refusal::UnknownWitness(job)),
        }
    }

    pub(super) fn count_witness_vote(
        &mut self,
        voter: (Address, BootId),
        job: JobId,
        witness: Blob,
    ) -> Result<Counted, Refusal> {
        let Some(mut votes) = self.votes_on_witness(job, witness)?.cloned() else {
            return Ok(Counted::Only);
        };
        votes.add(voter, (), &self.clock, |(), ()| true);
        let holds = |member| votes.has(member, &self.clock, |()| true);
        let batch = self.rollups.batch_mut(job.batch);
        if !self.clock.quorum().is_met(holds) {
            batch.set_witness(job.position, Witness::Awaited(votes));
            return Ok(Counted::Only);
        }
        batch.set_witness(job.position, Witness::Safe(self.membership.holders_among(holds)));
        self.scheduler.unblock_leaf(job);
        self.events.push(Event::WitnessStored(job));
        Ok(Counted::Decisive(Receipt::Applied))
    }
}
