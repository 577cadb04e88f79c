//! What long blobs wait for between workers on separate machines, if the scenario has `[pushes]`.
//!
//! Two workers have one connection for each lane, which sends in order. A push waits for the bytes that
//! are ahead of it there, and the busier the workers are, the longer each byte takes:
//!
//! ```text
//! wait  = ahead × per_megabyte × (1 + all bytes a second for each worker / doubling_mbit)
//! ahead = its batch's earlier witnesses + a draw, whose mean is backlog × the lane's bytes a second for each connection
//! ```
//!
//! A group has a draw for each worker of a member, and is as late as the slowest. It is stored once a majority has it. So losing
//! sites costs three times over: fewer workers, fewer connections, and no slow member to do without.
//!
//! The witnesses of loose batches load the workers, but get no wait: nobody has measured theirs.
//! This is a fit, and no queue: it limits no throughput. `journal/waits-between-workers.md` says how far it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Blob, is_long};
use coppice_proof::Digest;
use coppice_worker::Lane;
use rand::Rng;
use rand_distr::Exp1;

use super::World;
use crate::cast::{Draws, Seed};

/// A rate is taken over about so long.
const RATE_MEMORY: Duration = Duration::from_secs(5);

/// Blobs that go to the other members together.
#[derive(Clone, Copy)]
pub(super) struct Push {
    /// Whether their batch is tight. If it is not, they are proofs.
    pub(super) is_tight: bool,
    pub(super) blobs: u64,
    /// The size of each.
    pub(super) bytes: u64,
    /// How many more of that size their sender has on their way.
    pub(super) behind: u64,
}

impl Push {
    pub(super) fn of_proof(bytes: u64, is_tight: bool) -> Self {
        Self { is_tight, blobs: 1, bytes, behind: 0 }
    }

    /// As in the worker's `Cargo::lane`.
    fn lane(self) -> Lane {
        if self.is_tight { Lane::Tight } else { Lane::Proofs }
    }

    /// Short blobs travel in the coordinators' own parcels.
    fn is_needed(self) -> bool {
        is_long(Blob { digest: Digest::ZERO, size: self.bytes })
    }
}

/// Bytes a second, of which the older count for less and less.
#[derive(Default)]
struct Meter {
    rate: f64,
    at: Duration,
}

impl Meter {
    fn rate(&self, now: Duration) -> f64 {
        self.rate * (-(now - self.at).div_duration_f64(RATE_MEMORY)).exp()
    }

    fn add(&mut self, now: Duration, bytes: u64) {
        *self = Self { rate: self.rate(now) + bytes as f64 / RATE_MEMORY.as_secs_f64(), at: now };
    }
}

/// The bytes of proofs and witnesses that have crossed a link, once for each link.
pub(super) struct Traffic {
    pub(super) total_bytes: u64,
    all: Meter,
    lanes: BTreeMap<Lane, Meter>,
    /// Apart from the network's, so that `[pushes]` changes no other draw.
    draws: Draws,
}

impl Traffic {
    pub(super) fn new(seed: Seed) -> Self {
        let draws = seed.draws("pushes", 0);
        Self { total_bytes: 0, all: Meter::default(), lanes: BTreeMap::new(), draws }
    }
}

impl World<'_> {
    /// Counts `bytes` that cross one link.
    pub(super) fn note_moved(&mut self, bytes: u64) {
        self.traffic.total_bytes += bytes;
        self.traffic.all.add(self.now, bytes);
    }

    /// Sends so many `copies`, and says how much longer than on free connections a majority waits for them.
    pub(super) fn push(&mut self, push: Push, copies: usize) -> Duration {
        let bytes = push.blobs * push.bytes * copies as u64;
        self.note_moved(bytes);
        let mut waits = Vec::from_iter((0..copies).map(|_| self.wait_at_one_member(push)));
        if push.is_needed() {
            self.traffic.lanes.entry(push.lane()).or_default().add(self.now, bytes);
        }
        waits.sort_unstable();
        let last_needed = (self.scenario.coordinators / 2).checked_sub(1);
        last_needed.map_or(Duration::ZERO, |it| waits[it])
    }

    /// Draws how long the slowest of these blobs waits on its way to one member.
    pub(super) fn wait_at_one_member(&mut self, push: Push) -> Duration {
        let Some(costs) = self.scenario.pushes.filter(|_| push.is_needed()) else {
            return Duration::ZERO;
        };
        let members = self.cluster.serving.len().max(2) as u64;
        let workers = u64::from(self.cluster.quorum_workers());
        let between_two = workers * workers;
        let lane_rate = self.traffic.lanes.get(&push.lane()).map_or(0.0, |it| it.rate(self.now));
        let connections = members * (members - 1) * between_two;
        let mean = lane_rate / connections as f64 * costs.backlog.as_secs_f64();
        let draws = (0..push.blobs.min(workers)).map(|_| self.traffic.draws.sample(Exp1));
        let others = mean * draws.fold(0.0, f64::max);
        let own = (push.behind + push.blobs - 1) / between_two * push.bytes;
        self.under_load(costs.per_megabyte, costs.doubling_mbit, own as f64 + others)
    }

    /// How much longer than on a free connection a prover waits for the `bytes` with which it starts.
    pub(super) fn wait_for_inputs(&self, bytes: u64) -> Duration {
        self.scenario.pushes.map_or(Duration::ZERO, |it| {
            self.under_load(it.per_fetched_megabyte, it.doubling_mbit, bytes as f64)
        })
    }

    fn under_load(&self, per_megabyte: Duration, doubling_mbit: u32, bytes: f64) -> Duration {
        let workers = self.cluster.serving.len().max(1) as u32 * self.cluster.quorum_workers();
        let mbit = self.traffic.all.rate(self.now) * 8.0 / 1e6 / f64::from(workers);
        per_megabyte.mul_f64(bytes / 1e6 * (1.0 + mbit / f64::from(doubling_mbit)))
    }
}
