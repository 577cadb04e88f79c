//! What a volume or a group has records on, so that a read passes over all the others.
//!
//! Every topic belongs to a *subject*, such as one account's entries or one rollup's leases. Within a
//! subject it has a *place*: a serial, a cursor, a nonce or a batch's number. Places grow with time, so
//! a subject's first and last say nearly all. A summary grows with the accounts, and not with history.

use std::{collections::BTreeMap, ops::RangeInclusive};

use coppice_market::LeaseId;
use coppice_proof::{BatchId, Digest, JobId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::{artifact::Artifact, history::keys::Topic};

/// Some places in one subject. Two subjects with the same number only cost needless reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Places {
    #[serde(with = "postcard::fixint::be")]
    subject: u64,
    first: u64,
    last: u64,
}

impl Places {
    pub(super) fn of_topic(topic: Topic, positions: RangeInclusive<u64>) -> Self {
        let of_batch = |kind, it: BatchId| Self::one(kind, &it.rollup, it.sequence.0);
        let of_lease = |kind, LeaseId { job: JobId { batch, .. }, .. }| of_batch(kind, batch);
        // These words are part of the format.
        match topic {
            Topic::Ledger | Topic::Account(_) | Topic::Rollup(_) | Topic::Slashes(_) => {
                Self { last: *positions.end(), ..Self::one("series", &topic, *positions.start()) }
            }
            Topic::Order(account, nonce) => Self::one("order", &account, nonce),
            Topic::Lease(lease) => of_lease("lease", lease),
            Topic::Slash(lease) => of_lease("slash", lease),
            Topic::Verdicts(lease) => of_lease("verdicts", lease),
            Topic::LaterLeases(job) => of_batch("later leases", job.batch),
            Topic::Unfinished(batch) => of_batch("unfinished", batch),
            Topic::Proofs(batch) => of_batch("proofs", batch),
            Topic::Finality(rollup, sequence) => Self::one("finality", &rollup, sequence.0),
            Topic::Abandoned(rollup, sequence) => Self::one("abandoned", &rollup, sequence.0),
            Topic::EndOfEpoch(rollup, epoch) => Self::one("epoch", &rollup, epoch.0.into()),
        }
    }

    pub(super) fn of_artifact(artifact: Artifact) -> Self {
        match artifact {
            Artifact::FinalProof(batch) => Self::of_topic(Topic::Proofs(batch), 0..=0),
            Artifact::Forgery(proof) => Self::one("forgery", &proof.digest, 0),
        }
    }

    /// Only a volume that lacks an artifact has this subject.
    pub(super) fn of_omissions() -> Self {
        Self::one("omissions", &(), 0)
    }

    fn one(kind: &str, owner: &impl Serialize, place: u64) -> Self {
        let digest = Digest::of_value(kind, owner);
        let subject = u64::from_be_bytes(*digest.0.first_chunk().expect("a digest is longer"));
        Self { subject, first: place, last: place }
    }

    fn checksum(self) -> u32 {
        xxh3_64([self.subject, self.first, self.last].map(u64::to_le_bytes).as_flattened()) as u32
    }
}

/// Ordered by subject. It rests in memory for months, so each item has a checksum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summary(Vec<(Places, u32)>);

impl Summary {
    /// It says no only if intact items show that there is nothing in `wanted`.
    pub(super) fn may_have(&self, wanted: Places) -> bool {
        let next = self.0.partition_point(|(places, _)| places.subject < wanted.subject);
        let mut around = self.0.iter().take(next + 1).skip(next.saturating_sub(1));
        around.any(|(places, checksum)| {
            let overlaps = places.first <= wanted.last && wanted.first <= places.last;
            (places.subject == wanted.subject && overlaps) || places.checksum() != *checksum
        })
    }

    /// The summary of all that `parts` summarize, unless one of them is damaged.
    pub(super) fn join<'a>(parts: impl Iterator<Item = &'a Summary>) -> Option<Summary> {
        let items = parts.flat_map(|summary| &summary.0);
        items
            .map(|(places, checksum)| (places.checksum() == *checksum).then_some(*places))
            .collect()
    }
}

impl FromIterator<Places> for Summary {
    fn from_iter<I: IntoIterator<Item = Places>>(all: I) -> Self {
        let mut subjects = BTreeMap::new();
        for places in all {
            let known = subjects.entry(places.subject).or_insert(places);
            (known.first, known.last) =
                (known.first.min(places.first), known.last.max(places.last));
        }
        Self(subjects.into_values().map(|places| (places, places.checksum())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_hides_a_subject() {
        let all = Vec::from_iter((0..20_u64).map(|owner| Places::one("order", &owner, 5)));
        let intact = Summary::from_iter(all.clone());
        assert!(!intact.may_have(Places::one("order", &3_u64, 6)));
        assert!(!intact.may_have(Places::one("order", &20_u64, 5)));
        for (item, field, bit) in itertools::iproduct!(0..all.len(), 0..3, 0..64) {
            let mut summary = intact.clone();
            let Places { subject, first, last } = &mut summary.0[item].0;
            *[subject, first, last][field] ^= 1 << bit;
            assert!(all.iter().all(|places| summary.may_have(*places)));
            assert!(Summary::join([&summary].into_iter()).is_none());
        }
    }
}
