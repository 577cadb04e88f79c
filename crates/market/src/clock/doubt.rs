//! The *doubt* about the time at the end of an outage.
//!
//! The time takes three rounds of readings to step, so for that long it is still that of before the outage. The
//! first of those readings already shows as much: it has leapt. From then on nothing may be decided by the time.
//! No batch becomes final, and the lease clock stands still, so no slash or amendment falls due.
//!
//! One reading cannot tell an outage from a wrong clock, so a doubt always ends within a few rounds.

use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use super::wall::{ROUNDS_TO_STEP, WallTime};
use crate::{MonotonicTime, Quorum, Span, Timestamp};

/// A shorter break in the readings leaves the time as right as it is promised to be.
pub const LEAST_OUTAGE: Span = Span::seconds(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubt {
    /// The least that the time is, if the reading that leapt is right.
    least_time: Timestamp,
    /// The lease clock has followed the monotonic clocks up to here.
    pub(super) since: MonotonicTime,
    /// How many readings each member has had since then. Its first may have been signed before the outage.
    readings: BTreeMap<Address, u64>,
}

impl Doubt {
    pub(super) fn new(least_time: Timestamp, since: MonotonicTime) -> Doubt {
        Doubt { least_time, since, readings: BTreeMap::new() }
    }

    pub(super) fn note_reading(&mut self, member: Address) {
        *self.readings.entry(member).or_default() += 1;
    }

    /// Whether the time has caught up, or a majority has borne it out, or it has had every chance to step.
    pub(super) fn is_settled(&self, wall: &WallTime, quorum: &Quorum) -> bool {
        let fresh_readings = |member| self.readings.get(&member).map_or(0, |all| all - 1);
        wall.now >= self.least_time
            || quorum.is_met(|member| fresh_readings(member) > 0 && wall.is_level(member))
            || quorum.reached(fresh_readings) >= ROUNDS_TO_STEP
    }
}
