//! A proved batch is final only once a majority has its whole final proof.
//!
//! Its parts may lie on workers, and each on another majority. So when every batch before it is proved
//! too, it *awaits custody*: each member assembles the final proof, syncs it on its own disk, and gives a
//! verdict that names its digest. Until a majority's verdicts agree the batch is open, and can be abandoned.
//! Where the final proof is the root's proof, a member gives that verdict along with its verdict on the root.
//! It counts if the root wins and the batch's turn has come, and the batch is then final in the same entry.
//! A member that cannot get the parts says so, which is a report of the root's
//! [missing inputs](super::missing_inputs).

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, BatchId, JobId, RollupName};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::{BatchRecord, Blob, Command, Market, ProvedBatch, Receipt, Refusal, Verdict};

/// A coordinator's signed word on the final proof of a batch that awaits custody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    /// The batch.
    pub batch: BatchId,
    /// What it has synced on its own disk, or nothing if it cannot put the proof together.
    pub final_proof: Option<Blob>,
    /// Whose word it is, since when, and for how long.
    pub verdict: Verdict,
}

/// Each member's latest verdict on one batch's final proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Custodians(BTreeMap<Address, (Blob, Verdict)>);

impl Custodians {
    /// The final proof that a majority has, by verdicts that still count.
    pub(crate) fn agreed(&self, clock: &Clock) -> Option<Blob> {
        let verdicts_on = |proof| self.0.values().filter(move |it| it.0 == proof).map(|it| &it.1);
        let mut proofs = self.0.values().map(|(proof, _)| *proof);
        proofs.find(|proof| clock.check_majority(verdicts_on(*proof)).is_ok())
    }
}

impl Market {
    /// The batches that await custody, and on which `member` has no verdict with half its life left.
    pub fn custody_owed_by(&self, member: Address) -> impl Iterator<Item = BatchId> {
        let boot = self.clock.coordinator(member).boot;
        let soon = self.lease_time() + self.rules.verdict_lifetime.scaled(1, 2);
        let lasts = move |(_, it): &(Blob, Verdict)| Some(it.boot) == boot && it.expires_at > soon;
        let owed =
            self.custodians.iter().filter(move |(_, it)| !it.0.get(&member).is_some_and(lasts));
        owed.map(|(batch, _)| *batch)
    }

    /// Whether the batch is open only because it, or one before it, has no majority's custody yet.
    pub fn awaits_custody(&self, batch: BatchId) -> bool {
        self.custodians.contains_key(&batch)
    }

    /// Whether the proof that wins this `job` will be the final proof of its open batch.
    pub fn awaits_final_proof(&self, job: JobId) -> bool {
        self.rollups.find_batch(job.batch).is_some_and(|batch| {
            job.position == batch.tree().root()
                && batch.needs_proof(job.position)
                && self.span_systems.contains(&batch.profile.system)
        })
    }

    /// The latest batch of its rollup that awaits custody, if `job` is the root of one that does.
    pub fn last_batch_called_by(&self, job: JobId) -> Option<BatchId> {
        let batch = self.awaits_custody(job.batch).then(|| self.rollups.batch(job.batch))?;
        (job.position == batch.tree().root()).then_some(())?;
        let later = self.rollups.get(job.batch.rollup).batches.range(job.batch.sequence..);
        later.map(|(_, it)| it.id()).take_while(|it| self.awaits_custody(*it)).last()
    }

    /// What the final proof of a batch that awaits custody is made from.
    pub fn proved_batch(&self, id: BatchId) -> Option<(ProvedBatch, BatchRecord)> {
        let batch = self.awaits_custody(id).then(|| self.rollups.batch(id))?;
        Some((batch.proved_batch(None), batch.record))
    }

    /// What members would say that all had every final proof at once, with each root standing for its
    /// batch's. It is for models of a network, which move no bytes.
    pub fn ideal_custody(&self) -> Vec<Command> {
        let received_at = self.lease_time();
        let expires_at = received_at + self.rules.verdict_lifetime;
        let mut commands = Vec::new();
        for (&batch, _) in self.custodians.iter() {
            let proved = self.rollups.batch(batch);
            let final_proof = proved.proof(proved.tree().root()).map(|root| root.blob);
            for coordinator in self.clock.quorum().members() {
                let Some(boot) = self.clock.coordinator(coordinator).boot else { continue };
                let verdict = Verdict { coordinator, boot, expires_at, received_at };
                commands.push(Command::Custody(Custody { batch, final_proof, verdict }));
            }
        }
        commands
    }

    /// Calls for the custody of the rollup's oldest open batches, for as long as their roots are proved
    /// and their proof systems are not suspended.
    pub(crate) fn call_for_custody(&mut self, name: RollupName) {
        let rollup = self.rollups.get(name);
        for (_, batch) in rollup.batches.range(rollup.next_final..) {
            if batch.jobs_left > 0 || self.governance.is_suspended(batch.profile.system) {
                return;
            }
            if !self.custodians.contains_key(&batch.id()) {
                self.custodians.insert(batch.id(), Custodians::default());
            }
        }
    }

    /// Finalizes what a new quorum, or the end of a doubt about the time, now allows.
    pub(crate) fn recount_custody(&mut self) {
        for rollup in BTreeSet::from_iter(self.custodians.keys().map(|batch| batch.rollup)) {
            self.finalize_agreed(rollup);
        }
    }

    pub(crate) fn note_custody(&mut self, custody: Custody) -> Result<Receipt, Refusal> {
        let Custody { batch, final_proof, verdict } = custody;
        let boot = self.check_enrolled(verdict.coordinator)?.boot;
        // The quicker members have mostly made it final by the time that the others speak.
        let Some(Custodians(verdicts)) = self.custodians.get_mut(&batch) else {
            return Ok(Receipt::Applied);
        };
        let Some(final_proof) = final_proof else {
            let root = batch.job(self.rollups.batch(batch).tree().root());
            self.note_missing_inputs(verdict.coordinator, verdict.received_at, root);
            return Ok(Receipt::Applied);
        };
        // A member may have taken custody of a root that a rival has beaten.
        let proved = self.rollups.batch(batch);
        let root = proved.proof(proved.tree().root()).map(|it| it.blob);
        if self.span_systems.contains(&proved.profile.system) && root != Some(final_proof) {
            return Ok(Receipt::Applied);
        }
        // A replay takes no later verdict's place.
        let outlasts = |(_, it): &(Blob, Verdict)| {
            it.boot == verdict.boot && it.expires_at >= verdict.expires_at
        };
        if Some(verdict.boot) == boot && !verdicts.get(&verdict.coordinator).is_some_and(outlasts) {
            verdicts.insert(verdict.coordinator, (final_proof, verdict));
            self.finalize_agreed(batch.rollup);
        }
        Ok(Receipt::Applied)
    }
}
