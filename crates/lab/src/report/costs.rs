//! What the final batches cost the network and its provers.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::BatchId;
use serde::Serialize;

use crate::history::story::{JobStory, LeaseStory, Story};
use crate::history::{Fact, Observation};

/// Means over the batches that a reader saw final, or over their leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Costs {
    /// A batch's accepted proofs.
    pub proofs_stored: f64,
    /// For how long a batch's offers and leases held slots, each until its end or its expiry.
    pub slot_seconds: f64,
    /// The bytes on all links, if anybody counted them.
    pub bytes_per_leaf: Option<u64>,
    /// The real CPU time of coordinators and workers. Only a drill has it.
    pub network_cpu_s_per_leaf: Option<f64>,
}

#[derive(Default)]
pub(super) struct Meter {
    /// Each batch's accepted proofs, and its time in slots.
    batches: BTreeMap<BatchId, (u64, Duration)>,
    bytes: Option<u64>,
    network_cpu: Duration,
}

impl Meter {
    pub(super) fn observe(&mut self, observation: &Observation) {
        if let Fact::Spent { bytes, network_cpu } = observation.fact {
            *self.bytes.get_or_insert(0) += bytes;
            self.network_cpu += network_cpu;
        }
    }

    pub(super) fn review(&mut self, job: &JobStory, story: &Story) {
        let (proofs, slot_time) = self.batches.entry(job.id.batch).or_default();
        *proofs += u64::from(job.rewarded().is_some());
        *slot_time += job.leases.iter().filter_map(|it| time_in_slots(it, story)).sum::<Duration>();
    }

    pub(super) fn finish(self, story: &Story) -> Costs {
        let finals = story.batches.iter().filter(|(_, batch)| batch.seen_final.is_some());
        let (mut batches, mut leaves, mut proofs, mut slot_time) = (0_u64, 0, 0, Duration::ZERO);
        for (id, _) in finals {
            let own = self.batches.get(id).copied().unwrap_or_default();
            (batches, leaves) = (batches + 1, leaves + u64::from(story.tree(*id).leaves()));
            (proofs, slot_time) = (proofs + own.0, slot_time + own.1);
        }
        let has_cpu = leaves > 0 && !self.network_cpu.is_zero();
        Costs {
            proofs_stored: proofs as f64 / batches.max(1) as f64,
            slot_seconds: slot_time.as_secs_f64() / batches.max(1) as f64,
            bytes_per_leaf: self.bytes.and_then(|bytes| bytes.checked_div(leaves)),
            network_cpu_s_per_leaf: has_cpu.then(|| self.network_cpu.as_secs_f64() / leaves as f64),
        }
    }
}

/// From the offer until its prover knew that it was over, times its slots. An offer that was never claimed counts for nothing.
pub(super) fn time_in_slots(lease: &LeaseStory, story: &Story) -> Option<Duration> {
    let offered = lease.offered?;
    let allowed = story.run.timeline.length(lease.time_allowed?);
    let expiry = lease.claim_sent.or(lease.valid_proof_sent)?.max(offered) + allowed;
    let ends = [lease.ended.map(|it| it.0), lease.declined, lease.give_back_acknowledged];
    let end = ends.into_iter().flatten().fold(expiry, Duration::min);
    Some(end.saturating_sub(offered) * lease.extent.slots)
}
