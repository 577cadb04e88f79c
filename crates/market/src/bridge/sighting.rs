//! What one member has seen of the contract, and for which moments its word counts.
//!
//! A member's word counts from its logging until the member last read the same again, and never after
//! that. So a member that was misled, and has since been mended, stopped or cut off, adds nothing to
//! one that is misled later. A *moment* is a place in the log: the number of sightings before it.
//!
//! ```text
//!  north   says ●━━━━━━━━━━● reads it again
//!  east          says ●━━━━━━━━━━● reads it again        two of three at once: it counts
//!  south                               says ●━━━━━● …    alone
//! ```

use std::collections::VecDeque;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use super::{BalanceSheet, Inflow};

/// A member's signed word on the contract's state, at one block that its Ethereum node calls finalized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Who signed.
    pub coordinator: Address,
    /// Counts its sightings from 0, so that none can be logged again. The block's time would not do:
    /// a member that was once told one from the future could never correct it.
    pub serial: u64,
    /// The [moment](crate::Bridge::moment) before this read began, if the member has watched the chain
    /// without a break since its last sighting. With none, all that it said before is taken back.
    pub read_after: Option<u64>,
    /// The block's time.
    pub time: u64,
    /// The next inflows that the market has not credited, in order.
    pub inflows: VecDeque<Inflow>,
    /// The contract's latest sheet.
    pub posted: PostedSheet,
    /// Whether the contract is frozen.
    pub is_frozen: bool,
}

/// What the contract stores of its latest sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedSheet {
    /// Its `checkpointCount`.
    pub number: u64,
    /// See [`BalanceSheet::short_hash`].
    pub short_hash: [u8; 27],
    /// Its `checkpointTime`, below which it takes no sheet. For sheet 0 that is the time of deployment.
    pub time: u64,
}

/// The contract at one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContractState {
    /// The block's time.
    pub time: u64,
    /// Its latest sheet.
    pub posted: PostedSheet,
    /// Whether it is frozen.
    pub is_frozen: bool,
}

impl PostedSheet {
    /// Whether the next sheet is due at this `time`.
    pub(super) fn is_outdated_at(self, time: u64) -> bool {
        time.saturating_sub(self.time) >= BalanceSheet::INTERVAL
    }
}

impl Sighting {
    /// The most inflows in one sighting, and so the most that one command credits.
    pub const MAX_INFLOWS: usize = 256;

    /// Whether the market would do the same by either, inflows aside.
    fn has_state_of(&self, other: &Sighting) -> bool {
        let state = |it: &Sighting| (it.posted, it.is_frozen, it.posted.is_outdated_at(it.time));
        state(self) == state(other)
    }
}

/// A member's latest sighting, and since when it has said each part of that without a break.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    /// Without the inflows whose numbers have been credited.
    pub latest: Sighting,
    state_since: u64,
    /// The earliest block's time since then. Each new block has another, so only this one has been repeated.
    least_time: u64,
    /// One for each of the inflows.
    inflows_since: VecDeque<u64>,
}

/// A value that a member has seen at every read around these moments. Both ends are included.
#[derive(Clone, Copy)]
pub(super) struct Held<T> {
    pub value: T,
    pub since: u64,
    until: u64,
}

impl Run {
    /// The member's run once `latest` has been logged, which leads to the moment `now`.
    pub(super) fn after(before: Option<&Run>, latest: Sighting, now: u64) -> Run {
        let before = before.filter(|_| latest.read_after.is_some());
        let since = |(place, inflow)| {
            let same = before.filter(|it| it.latest.inflows.get(place) == Some(inflow));
            same.map_or(now, |it| it.inflows_since[place])
        };
        let inflows_since = latest.inflows.iter().enumerate().map(since).collect();
        let (state_since, least_time) = match before.filter(|it| it.latest.has_state_of(&latest)) {
            Some(it) => (it.state_since, it.least_time.min(latest.time)),
            None => (now, latest.time),
        };
        Run { latest, state_since, least_time, inflows_since }
    }

    pub(super) fn state(&self) -> Option<Held<(PostedSheet, bool)>> {
        self.held((self.latest.posted, self.latest.is_frozen), self.state_since)
    }

    pub(super) fn time(&self) -> Option<Held<u64>> {
        self.held(self.least_time, self.state_since)
    }

    pub(super) fn next_inflow(&self) -> Option<Held<Inflow>> {
        self.held(*self.latest.inflows.front()?, self.inflows_since[0])
    }

    pub(super) fn note_credit(&mut self, number: u64) {
        if self.latest.inflows.pop_front_if(|it| it.number == number).is_some() {
            self.inflows_since.pop_front();
        }
    }

    fn held<T>(&self, value: T, since: u64) -> Option<Held<T>> {
        Some(Held { value, since, until: self.latest.read_after? })
    }
}

impl<T> Held<T> {
    pub(super) fn at(self, moment: u64) -> Option<T> {
        (self.since..=self.until).contains(&moment).then_some(self.value)
    }
}
