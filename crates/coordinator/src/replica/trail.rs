//! The digests that a replica leaves behind it.
//!
//! Every log entry extends a running digest with its records, their receipts and their events. That
//! costs little, and no answer leaves until a majority has the same. A state can also differ in
//! silence, as after a bad snapshot, so every few seconds of lease time the whole of it is digested too.

use std::collections::BTreeMap;
use std::fmt;

use coppice_market::{LeaseTime, Market, Span};
use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

const CHECKPOINT_INTERVAL: Span = Span::seconds(5);
/// Several seconds' worth at the highest rate of entries.
const ENTRIES_KEPT: usize = 8_192;
const CHECKPOINTS_KEPT: usize = 16;

/// A place in the trail, by the index of a log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    Events(u64),
    State(u64),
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

#[derive(Default)]
pub(crate) struct Trail {
    events: BTreeMap<u64, Digest>,
    states: BTreeMap<u64, Digest>,
    /// A copy of the market, waiting to be digested where that holds up nobody.
    checkpoint: Option<(u64, Market)>,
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
    pub(crate) fn resume(&mut self, index: u64, running: Digest, is_own: bool) {
        (self.events, self.states) = ([(index, running)].into(), BTreeMap::new());
        (self.checkpoint, self.resumed_at) = (None, index);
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

    /// Commits to every record and event since genesis.
    pub(crate) fn running(&self) -> Digest {
        self.latest_events().map_or(Digest::ZERO, |(_, digest)| digest)
    }

    /// Notes the entry at `index`, which moved the time on from `before`. Its `deeds` are its records
    /// and all that came of them.
    pub(crate) fn extend(
        &mut self,
        index: u64,
        before: LeaseTime,
        market: &Market,
        deeds: impl Serialize,
    ) {
        // With the time in it, replicas that agree here also agree where the checkpoints fall.
        let step = (self.running(), index, market.now(), market.lease_time(), deeds);
        keep(&mut self.events, ENTRIES_KEPT, index, Digest::of_value("events", &step));
        let period = |time: LeaseTime| time.0 / CHECKPOINT_INTERVAL.0;
        if period(before) != period(market.lease_time()) {
            self.checkpoint = Some((index, market.clone()));
        }
    }

    pub(crate) fn take_checkpoint(&mut self) -> Option<(u64, Market)> {
        self.checkpoint.take()
    }

    pub(crate) fn note_state(&mut self, index: u64, digest: Digest) {
        keep(&mut self.states, CHECKPOINTS_KEPT, index, digest);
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

fn keep(digests: &mut BTreeMap<u64, Digest>, most: usize, index: u64, digest: Digest) {
    digests.insert(index, digest);
    if digests.len() > most {
        digests.pop_first();
    }
}
