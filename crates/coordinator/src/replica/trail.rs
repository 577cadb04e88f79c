//! The digests that a replica leaves behind it.
//!
//! Every log entry extends a running digest with its records, their outcomes and events, and the
//! change in the checksums of the market's pages. A state from a snapshot, or one that a liar has made
//! up, can differ without that showing. So the whole market has a digest of its own at each
//! [checkpoint](super::checkpoints).

use std::collections::BTreeMap;
use std::fmt;

use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

use super::checkpoints::Occasion;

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
}

#[derive(Default)]
pub(crate) struct Trail {
    events: BTreeMap<u64, Digest>,
    states: BTreeMap<u64, Digest>,
    /// The last two periodic checkpoints among `states`, the older first. Zero where there is none.
    periodic: [u64; 2],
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
        self.resumed_at = index;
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
        TrailEnd { events: self.latest_events().map_or(Digest::ZERO, |(_, digest)| digest) }
    }

    /// Notes the entry at `index`. Its `deeds` are its records and all that came of them.
    pub(crate) fn extend(&mut self, index: u64, deeds: impl Serialize) {
        let digest = Digest::of_value("events", &(self.end().events, index, deeds));
        keep(&mut self.events, index, digest);
    }

    /// Notes the `digest` of the market at a checkpoint, unless a snapshot has replaced that market.
    pub(super) fn note_state(&mut self, index: u64, occasion: Occasion, digest: Digest) {
        if index > self.resumed_at {
            keep(&mut self.states, index, digest);
            if occasion == Occasion::Periodic {
                self.periodic = [self.periodic[1], index];
            }
        }
    }

    /// No answer leaves until a majority has confirmed a checkpoint at this index or after it. That is one
    /// since the last snapshot, and since the last periodic checkpoint but one. So the others have had
    /// a whole period to digest it.
    pub(crate) fn required_checkpoint(&self) -> u64 {
        self.periodic[0].max(self.resumed_at + 1)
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
