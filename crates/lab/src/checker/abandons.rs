//! Only its operator abandons a batch, and only one that nobody can prove. An abandon that was
//! acknowledged has happened, one that was refused has not, and no lease is granted after it.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{AbandonReceipt, BatchChange, RefusalCode};
use coppice_proof::{BatchId, Epoch, RollupName, Sequence};

use super::{Findings, Promise};
use crate::history::story::{BatchStory, JobStory, Story};
use crate::history::{Fact, Observation};

#[derive(Default)]
pub(super) struct Abandons {
    /// Each request that was sent, by the name that [`Fact::Abandoning`] gives it, and its answer.
    requests: BTreeMap<BatchId, Option<Result<AbandonReceipt, String>>>,
    /// The batches that readers saw abandoned, by the epoch that this ended.
    cuts: BTreeMap<(RollupName, Epoch), BTreeSet<Sequence>>,
}

impl Promise for Abandons {
    fn observe(&mut self, observation: &Observation, story: &Story, found: &mut Findings) {
        match &observation.fact {
            &Fact::Abandoning { from } => {
                self.requests.insert(from, None);
                if let Some((id, batch)) = latest_accepted(from, story)
                    && batch.accepted.as_ref().is_some_and(|(_, it)| !it.is_poisoned)
                {
                    found.add(format!("{id} has no poisoned leaf, and its operator abandoned it"));
                }
            }
            Fact::Abandoned { from, answer } => {
                self.requests.insert(*from, Some((**answer).clone()));
            }
            Fact::Event { event, .. } if event.change == BatchChange::Abandoned => {
                let batch = event.batch.admission.batch;
                let next_epoch = event.batch.abandonment.map_or(0, |it| it.next_epoch.0);
                let epoch = Epoch(next_epoch.wrapping_sub(1));
                let covers = |from: &BatchId| {
                    (from.rollup, from.epoch) == (batch.rollup, epoch)
                        && from.sequence <= batch.sequence
                };
                if !self.requests.keys().any(covers) {
                    found.add(format!("{batch} was abandoned, and its operator had not asked"));
                }
                self.cuts.entry((batch.rollup, epoch)).or_default().insert(batch.sequence);
            }
            _ => {}
        }
    }

    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        let abandoned = story.batches.get(&job.id.batch).and_then(|batch| batch.seen_abandoned);
        for lease in job.leases.iter().filter(|lease| lease.granted.is_some()) {
            if abandoned.zip(lease.claim_sent).is_some_and(|(seen, sent)| seen < sent) {
                found.add(format!("{} was granted after its batch was abandoned", lease.id));
            }
        }
    }

    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        for (&from, answer) in &self.requests {
            let cut = self.cuts.get(&(from.rollup, from.epoch));
            let count = cut.filter(|cut| cut.first() == Some(&from.sequence));
            let count = count.map_or(0, BTreeSet::len);
            let is_final = latest_accepted(from, story).is_some_and(|it| it.1.seen_final.is_some());
            match answer {
                Some(Ok(receipt)) if receipt.count as usize != count => found.add(format!(
                    "{} batches were abandoned from {from}, but readers saw {count}",
                    receipt.count
                )),
                Some(Err(code))
                    if count > 0 || !is_final || code.parse() != Ok(RefusalCode::AlreadyFinal) =>
                {
                    found.add(format!("abandoning from {from} was wrongly refused: {code}"));
                }
                _ => {}
            }
        }
    }
}

/// The batch that had the number of `from` in its epoch.
fn latest_accepted(from: BatchId, story: &Story) -> Option<(&BatchId, &BatchStory)> {
    let mut batches = story.batches.range(BatchId { epoch: Epoch::FIRST, ..from }..=from);
    batches.rfind(|(_, batch)| batch.accepted.is_some())
}
