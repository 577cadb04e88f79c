//! Placement: which workers should hold a job's proof or witness.
//!
//! Coordinators, and then each one's workers, are ranked by weighted rendezvous hashing (Thaler and
//! Ravishankar, 1998; the weights are Schindelhauer and Schomaker's, 2005). Everyone with the same
//! [`Directory`] gets the same ranking, and a worker that comes or goes changes it only for its own
//! share of the jobs. The key is the *parent* job, so a merge finds both children in one place.
//!
//! Placement is advice. It changes who does the work, and never the outcome.

use std::cmp::Reverse;

use coppice_market::{Blob, Child, Inputs, Market};
use coppice_proof::{Address, Digest, JobId, MachineName, Position, Task};

/// The most workers that one coordinator lists.
pub const MAX_WORKERS: usize = 64;

/// The coordinators and their workers, as one coordinator last heard of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// One for each member.
    pub holders: Vec<Holder>,
}

/// One coordinator, as a holder of bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    /// Its address.
    pub coordinator: Address,
    /// Its own URL.
    pub url: String,
    /// Whether the market has heard from it lately.
    pub in_service: bool,
    /// The workers that take new bytes.
    pub workers: Vec<WorkerAddress>,
}

/// One worker.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct WorkerAddress {
    /// The name in its certificate.
    pub name: MachineName,
    /// Its `host:port`. The built-in worker has none, and is served at its coordinator's URL.
    pub address: Option<String>,
    /// Its capacity, relative to other workers'.
    pub weight: u32,
}

/// A blob, and the coordinators whose workers hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldBlob {
    /// Its name.
    pub blob: Blob,
    /// Their addresses.
    pub holders: Vec<Address>,
}

/// An accepted proof, without its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldProof {
    /// What it proves.
    pub task: Task,
    /// Where it is.
    pub proof: HeldBlob,
}

/// Where the inputs of an offered job are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locations {
    /// The job.
    pub job: JobId,
    /// Its inputs.
    pub inputs: InputLocations,
}

/// Inputs that are too long to come with their offer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InputLocations {
    /// Those of a leaf that has a witness.
    Leaf {
        /// The batch's data, which every coordinator has.
        data: Blob,
        /// Where the leaf's bytes start within it.
        start: u64,
        /// Where they end.
        end: u64,
        /// Its witness.
        witness: HeldBlob,
    },
    /// Those of a merge of long proofs.
    Merge {
        /// The left child.
        left: Box<HeldProof>,
        /// The right child.
        right: Box<HeldProof>,
    },
}

impl InputLocations {
    /// Where `market` says that `inputs` are, unless every coordinator has them.
    pub fn of(inputs: &Inputs, market: &Market) -> Option<InputLocations> {
        let held = |blob, holders| HeldBlob { blob, holders: market.holders(holders) };
        match inputs {
            Inputs::Leaf { data, range, witness } => {
                let (blob, holders) = witness.filter(|(blob, _)| !blob.is_short())?;
                let (start, end) = (range.start as u64, range.end as u64);
                Some(InputLocations::Leaf { data: *data, start, end, witness: held(blob, holders) })
            }
            Inputs::Merge(children) => {
                children.iter().find(|child| !child.blob.is_short())?;
                let [left, right] =
                    children.clone().map(|Child { task, blob, holders, .. }| {
                        Box::new(HeldProof { task, proof: held(blob, holders) })
                    });
                Some(InputLocations::Merge { left, right })
            }
        }
    }
}

impl Directory {
    /// The holders, best first, for the proof or witness of `job`. No weight counts for more than
    /// the median, so a minority cannot draw more than its share of the uploads.
    pub fn rank(&self, job: JobId) -> Vec<&Holder> {
        let mut weights: Vec<u64> = self.holders.iter().map(Holder::weight).collect();
        weights.sort_unstable();
        let median = weights.get(weights.len() / 2).copied().unwrap_or_default();
        let (key, mut holders) = (PlacementKey::of(job), Vec::from_iter(&self.holders));
        holders.sort_by_cached_key(|it| {
            let score = key.score(it.coordinator.as_bytes(), it.weight().min(median));
            Reverse((it.in_service, score))
        });
        holders
    }
}

impl Holder {
    /// Its workers, best first, for the proof or witness of `job`.
    pub fn rank(&self, job: JobId) -> Vec<&WorkerAddress> {
        let (key, mut workers) = (PlacementKey::of(job), Vec::from_iter(&self.workers));
        workers.sort_by_cached_key(|it| {
            Reverse(key.score(it.name.as_str().as_bytes(), it.weight.into()))
        });
        workers
    }

    fn weight(&self) -> u64 {
        self.workers.iter().map(|worker| u64::from(worker.weight)).sum()
    }
}

/// What the placement of a job's proof or witness depends on.
#[derive(Clone, Copy, Debug)]
pub struct PlacementKey(Digest);

impl PlacementKey {
    /// The hash of the parent job's id as text, such as `kestrel/7/3.12`.
    pub fn of(job: JobId) -> PlacementKey {
        let Position { level, index } = job.position.parent();
        PlacementKey(Digest::of(format!("{}/{level}.{index}", job.batch).as_bytes()))
    }

    /// `weight / -ln(u)`, where `u` in (0, 1) is a hash of the key and `name`. The highest wins.
    pub fn score(self, name: &[u8], weight: u64) -> u64 {
        let hash = Digest::of(&[self.0.as_bytes(), name].concat());
        let drawn = u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        let uniform = (f64::from(drawn) + 0.5) / 2f64.powi(32);
        // Floats that are not negative have the order of their bits.
        (weight as f64 / -uniform.ln()).to_bits()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(number: u8, weights: &[u32]) -> Holder {
        let worker = |(place, &weight)| {
            let name = format!("{number}-{place}").parse().unwrap();
            WorkerAddress { name, address: None, weight }
        };
        let workers = weights.iter().enumerate().map(worker).collect();
        Holder { coordinator: Address([number; 20]), url: String::new(), in_service: true, workers }
    }

    fn jobs() -> impl Iterator<Item = JobId> {
        (0..4_000).map(|sequence| job(&format!("{sequence}/0.0")))
    }

    fn job(text: &str) -> JobId {
        format!("kestrel/{text}/0").parse::<coppice_proof::LeaseId>().unwrap().job
    }

    #[test]
    fn workers_get_jobs_by_weight_and_keep_them_when_another_leaves() {
        let (all, fewer) = (holder(0, &[8, 16, 8]), holder(0, &[8, 16]));
        let at_the_largest = jobs().filter(|&job| all.rank(job)[0].weight == 16).count();
        assert!((1_900..2_100).contains(&at_the_largest), "{at_the_largest}");
        let stays =
            |job| all.rank(job)[0].name.as_str() == "0-2" || all.rank(job)[0] == fewer.rank(job)[0];
        assert!(jobs().all(stays));
    }

    #[test]
    fn siblings_lie_together_and_no_claim_of_capacity_draws_more_than_a_share() {
        let holders = vec![holder(0, &[u32::MAX]), holder(1, &[8]), holder(2, &[8])];
        let mut directory = Directory { holders };
        let [left, right] = ["0/2.4", "0/2.5"].map(job);
        assert_eq!(directory.rank(left), directory.rank(right));

        let is_first = |directory: &Directory, job| directory.rank(job)[0] == &directory.holders[0];
        assert!(jobs().filter(|&job| is_first(&directory, job)).count() < 1_450);
        directory.holders[0].in_service = false;
        assert!(!jobs().any(|job| is_first(&directory, job)));
    }
}
