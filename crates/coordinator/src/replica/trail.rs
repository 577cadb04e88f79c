//! The digests that a replica leaves behind it.
//!
//! Every log entry extends a running digest with the events that it caused, which costs little and
//! shows any difference that a client could have seen. A state can also differ in silence, as after
//! a bad snapshot, so every few seconds of lease time the whole of it is digested too.
//!
//! Every record is signed, so one that was damaged on its way here is skipped as garbage, or has too
//! few verdicts. After that, or after a peer's snapshot, a replica is in *doubt* until a majority has
//! shown the same digest.

use std::collections::BTreeMap;
use std::fmt;

use coppice_market::{Event, LeaseTime, Market, Span};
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

#[derive(Default)]
pub(crate) struct Trail {
    events: BTreeMap<u64, Digest>,
    states: BTreeMap<u64, Digest>,
    /// A copy of the market, waiting to be digested where that holds up nobody.
    checkpoint: Option<(u64, Market)>,
    /// The last entry of each kind of digest that is in doubt, and the last that a majority shares.
    doubted: Places,
    confirmed: Places,
    /// Whether a peer has offered a snapshot. Until then, any that is taken up is this node's own.
    has_been_offered: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Places {
    events: u64,
    state: u64,
}

impl Places {
    fn covers(self, mark: Mark) -> bool {
        match mark {
            Mark::Events(index) => self.events >= index,
            Mark::State(index) => self.state >= index,
        }
    }

    fn raise(&mut self, mark: Mark) {
        match mark {
            Mark::Events(index) => self.events = self.events.max(index),
            Mark::State(index) => self.state = self.state.max(index),
        }
    }
}

impl Trail {
    /// Notes that a peer has offered a snapshot. That raises no doubt, as it may never be taken up.
    pub(crate) fn note_offer(&mut self) {
        self.has_been_offered = true;
    }

    /// Goes on from a snapshot, and doubts it if it is a peer's.
    pub(crate) fn resume(&mut self, index: u64, running: Digest) {
        (self.events, self.states) = ([(index, running)].into(), BTreeMap::new());
        self.checkpoint = None;
        if self.has_been_offered {
            self.doubt(Mark::State(index));
        }
    }

    pub(crate) fn doubt(&mut self, mark: Mark) {
        self.doubted.raise(mark);
    }

    /// Notes that a majority has the same digest at `mark`.
    pub(crate) fn confirm(&mut self, mark: Mark) {
        self.confirmed.raise(mark);
    }

    pub(crate) fn doubted(&self) -> Places {
        self.doubted
    }

    pub(crate) fn has_confirmed(&self, places: Places) -> bool {
        self.confirmed.events >= places.events && self.confirmed.state >= places.state
    }

    /// The newest digests that are of a kind in doubt, and have yet to be confirmed.
    pub(crate) fn unconfirmed(&self) -> Vec<(Mark, Digest)> {
        let is_in_doubt = |mark| match mark {
            Mark::Events(_) => self.confirmed.events < self.doubted.events,
            Mark::State(_) => self.confirmed.state < self.doubted.state,
        };
        let mut latest = self.latest();
        latest.retain(|&(mark, _)| is_in_doubt(mark) && !self.confirmed.covers(mark));
        latest
    }

    /// Commits to every event since genesis.
    pub(crate) fn running(&self) -> Digest {
        self.events.values().next_back().copied().unwrap_or(Digest::ZERO)
    }

    /// Notes the entry at `index`, which caused `events` and moved the time on from `before`. Its
    /// records at the places `skipped` were garbage.
    pub(crate) fn extend(
        &mut self,
        index: u64,
        before: LeaseTime,
        market: &Market,
        events: &[Event],
        skipped: &[usize],
    ) {
        // With the time in it, replicas that agree here also agree where the checkpoints fall.
        let step = (self.running(), index, market.now(), market.lease_time(), events, skipped);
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

    /// The newest digest of each kind.
    pub(crate) fn latest(&self) -> Vec<(Mark, Digest)> {
        let events = self.events.last_key_value().map(|(&at, &digest)| (Mark::Events(at), digest));
        let state = self.states.last_key_value().map(|(&at, &digest)| (Mark::State(at), digest));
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
