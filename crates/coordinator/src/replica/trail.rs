//! The digests that a replica leaves behind it.
//!
//! There are two running digests. Every log entry extends the first with its records, their receipts
//! and their events. A state can also differ in silence, so a *checkpoint* extends the second with the
//! whole market. Every entry is a checkpoint as far as a budget allows, which is the same on all replicas.
//! A reader may have the latest one made again, to see that memory has not changed since.

use std::collections::BTreeMap;
use std::fmt;

use coppice_market::{LeaseTime, Market};
use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

/// The budget for checkpoints, which takes a few hundredths of a core. It also grows with each
/// entry, so that no read depends on a lease clock that stands still.
const BYTES_PER_MILLISECOND: u64 = 8_000;
const BYTES_PER_ENTRY: u64 = 1_000;
/// So much can be spent at once. It is what comes between two readings of one coordinator's clock.
const BURST_BYTES: u64 = 100 * BYTES_PER_MILLISECOND;
/// Several seconds' worth at the highest rate of entries.
const DIGESTS_KEPT: usize = 8_192;

/// A place in the trail, by the index of a log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    Events(u64),
    State(u64),
}

impl Mark {
    pub(crate) fn index(self) -> u64 {
        let (Mark::Events(index) | Mark::State(index)) = self;
        index
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mark::Events(index) => write!(formatter, "the events up to log entry {index}"),
            Mark::State(index) => write!(formatter, "the state after log entry {index}"),
        }
    }
}

/// On whose word a replica has its state. A *borrowed* state comes from one peer's snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// It has been worked out here, or others have confirmed it.
    #[default]
    Own,
    /// It is borrowed, and nothing is answered from it.
    Doubted,
    /// It is borrowed. A majority has the same, and the members that could tell more are silent.
    Unopposed,
}

/// Where a trail has come to. A snapshot carries it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TrailEnd {
    events: Digest,
    states: Digest,
    /// What checkpoints have spent beyond their budget.
    owed_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Trail {
    events: BTreeMap<u64, Digest>,
    states: BTreeMap<u64, Digest>,
    /// The last of `states`, or what a snapshot has said of it.
    last_state: Option<Digest>,
    /// What [`Market::digest`] gave, if the last entry was a checkpoint.
    last_market: Option<(Digest, u64)>,
    owed_bytes: u64,
    /// Readers have a budget of their own, on this node alone.
    owed_by_readers: u64,
    provenance: Provenance,
    /// The index of the last snapshot that was taken up.
    resumed_at: u64,
    /// Whether a peer has offered a snapshot. Until then, any that is taken up is from this disk.
    has_been_offered: bool,
}

impl Trail {
    /// Notes that a peer has offered a snapshot. That raises no doubt, as it may never be taken up.
    pub(crate) fn note_offer(&mut self) {
        self.has_been_offered = true;
    }

    /// Goes on from a snapshot, and doubts it unless it says that it `is_own` and no peer can have sent it.
    pub(crate) fn resume(&mut self, index: u64, end: TrailEnd, is_own: bool) {
        (self.events, self.states) = ([(index, end.events)].into(), BTreeMap::new());
        (self.last_state, self.owed_bytes) = (Some(end.states), end.owed_bytes);
        (self.last_market, self.resumed_at) = (None, index);
        if self.has_been_offered || !is_own {
            self.provenance = Provenance::Doubted;
        }
    }

    pub(crate) fn provenance(&self) -> Provenance {
        self.provenance
    }

    /// Notes what came of comparing the state at `index`, unless a snapshot has replaced it since.
    pub(crate) fn judge(&mut self, index: u64, provenance: Provenance) {
        if index > self.resumed_at {
            self.provenance = provenance;
        }
    }

    pub(crate) fn end(&self) -> TrailEnd {
        TrailEnd {
            events: self.latest_events().map_or(Digest::ZERO, |(_, digest)| digest),
            states: self.last_state.unwrap_or(Digest::ZERO),
            owed_bytes: self.owed_bytes,
        }
    }

    /// Notes the entry at `index`, which moved the time on from `before`, and says whether it is a
    /// checkpoint. Its `deeds` are its records and all that came of them.
    pub(crate) fn extend(
        &mut self,
        index: u64,
        before: LeaseTime,
        market: &Market,
        deeds: impl Serialize,
    ) -> bool {
        let elapsed = market.lease_time().0.saturating_sub(before.0);
        let earned = elapsed.saturating_mul(BYTES_PER_MILLISECOND).saturating_add(BYTES_PER_ENTRY);
        self.owed_bytes = self.owed_bytes.saturating_sub(earned);
        self.owed_by_readers = self.owed_by_readers.saturating_sub(earned);
        self.last_market = None;
        // Replicas that agree here also agree where the checkpoints fall.
        let times = (market.now(), market.lease_time(), self.owed_bytes);
        let digest = Digest::of_value("events", &(self.end().events, index, times, deeds));
        keep(&mut self.events, index, digest);
        self.owed_bytes < BURST_BYTES
    }

    /// Notes a checkpoint. A state that has differed at one will differ at all that follow, so no
    /// answer is let go because its damage has been overwritten since.
    pub(crate) fn note_state(&mut self, index: u64, (market, bytes): (Digest, u64)) {
        let digest = Digest::of_value("states", &(self.end().states, market));
        keep(&mut self.states, index, digest);
        (self.last_state, self.last_market) = (Some(digest), Some((market, bytes)));
        // A large market shares its cost between the readers, who wait, and the log.
        self.owed_bytes += bytes.min(bytes.saturating_mul(BURST_BYTES).isqrt());
    }

    /// What the market's digest should still be, if that is known and a reader may work it out again.
    pub(crate) fn allow_second_look(&mut self) -> Option<(Digest, u64)> {
        let known = self.last_market.filter(|_| self.owed_by_readers < BURST_BYTES)?;
        self.owed_by_readers += known.1;
        Some(known)
    }

    /// The latest checkpoint. A snapshot may have been made of damaged memory, so after one it is
    /// the least that the next can be.
    pub(crate) fn last_checkpoint(&self) -> u64 {
        self.latest_state().map_or(self.resumed_at + 1, |(index, _)| index)
    }

    pub(crate) fn latest_events(&self) -> Option<(u64, Digest)> {
        self.events.last_key_value().map(|(&at, &digest)| (at, digest))
    }

    pub(crate) fn latest_state(&self) -> Option<(u64, Digest)> {
        self.states.last_key_value().map(|(&at, &digest)| (at, digest))
    }

    /// The newest digest of each kind.
    pub(crate) fn latest(&self) -> Vec<(Mark, Digest)> {
        let events = self.latest_events().map(|(at, digest)| (Mark::Events(at), digest));
        let state = self.latest_state().map(|(at, digest)| (Mark::State(at), digest));
        events.into_iter().chain(state).collect()
    }

    pub(crate) fn at(&self, mark: Mark) -> Option<Digest> {
        match mark {
            Mark::Events(index) => self.events.get(&index).copied(),
            Mark::State(index) => self.states.get(&index).copied(),
        }
    }
}

fn keep(digests: &mut BTreeMap<u64, Digest>, index: u64, digest: Digest) {
    digests.insert(index, digest);
    if digests.len() > DIGESTS_KEPT {
        digests.pop_first();
    }
}
