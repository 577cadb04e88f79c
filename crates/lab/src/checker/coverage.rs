//! A finalized proof covers exactly its batch's transactions, and no bad proof is accepted.
//! A span lies in its batch's tree, and a crown wins only over accepted proofs.

use std::collections::BTreeMap;

use coppice_market::LeaseOutcome;
use coppice_proof::{BatchId, Digest};

use super::{Findings, Promise};
use crate::history::story::{JobStory, Story};
use crate::history::{Fact, Observation};

#[derive(Default)]
pub(super) struct Coverage {
    /// Each checked final proof, with its digest if it passed.
    proofs: BTreeMap<BatchId, Option<Digest>>,
}

impl Promise for Coverage {
    fn observe(&mut self, observation: &Observation, _: &Story, found: &mut Findings) {
        let Fact::ProofChecked { batch, result } = &observation.fact else { return };
        let earlier = self.proofs.insert(*batch, result.as_ref().ok().copied());
        match (result, earlier.flatten()) {
            (Err(reason), _) => found.add(format!("{batch}'s final proof fails: {reason}")),
            (Ok(digest), Some(earlier)) if *digest != earlier => {
                found.add(format!("{batch} has two final proofs, {earlier} and {digest}"));
            }
            _ => {}
        }
    }

    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        for input in &job.unproved_inputs {
            found.add(format!("a crown won {}, though its input {input} was never proved", job.id));
        }
        for lease in &job.leases {
            let span = lease.span();
            if !span.is_single() && !span.fits(story.tree(job.id.batch)) {
                found.add(format!("{} covers {span}, which does not fit its tree", lease.id));
            }
            let accepted =
                lease.won_at().is_some() || lease.outcome() == Some(LeaseOutcome::Discharged);
            if accepted && lease.forgery_sent.is_some() && lease.valid_proof_sent.is_none() {
                found.add(format!("the forgery under {} was accepted", lease.id));
            }
        }
    }

    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        for (id, batch) in &story.batches {
            let (Some((_, submitted)), Some(record)) = (&batch.accepted, batch.record) else {
                continue;
            };
            if record.data.digest != submitted.data {
                found.add(format!("{id} holds other transactions than its operator sent"));
            }
            if batch.seen_final.is_some() && !self.proofs.contains_key(id) {
                found.add(format!("{id} is final, but no reader could get its proof"));
            }
        }
    }
}
