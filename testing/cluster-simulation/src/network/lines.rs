//! Lines that fill. A rack's line has one queue each way, in which the log waits behind proofs.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Link, Network, Place};

/// The lines that are thin. All others carry any amount at once.
#[derive(Default)]
pub(super) struct Lines(BTreeMap<Place, Line>);

struct Line {
    bytes_per_second: u32,
    /// When it widens, and empties its queues.
    until: Duration,
    /// When each queue will be empty: outwards, and inwards.
    free_at: [Duration; 2],
}

impl Lines {
    /// For how long so many `bytes` that are sent `now` are on the thin lines of their `link`.
    pub(super) fn cross(&mut self, (from, to): Link, bytes: usize, now: Duration) -> Duration {
        let racks = [from.rack(), to.rack()];
        let mut sent_at = now;
        for (way, rack) in racks.iter().enumerate().filter(|_| racks[0] != racks[1]) {
            if let Some(line) = self.0.get_mut(rack) {
                let time = Duration::from_secs(bytes as u64) / line.bytes_per_second;
                line.free_at[way] = (line.free_at[way].max(now) + time).min(line.until);
                sent_at = sent_at.max(line.free_at[way]);
            }
        }
        sent_at - now
    }
}

impl Network {
    /// Has the lines of these `racks` carry only so much, for this `length` of time.
    pub(crate) fn thin(&self, racks: &[Place], bytes_per_second: u32, length: Duration) {
        let mut wires = self.0.lock();
        let until = wires.horizon + length;
        for &rack in racks {
            wires
                .lines
                .0
                .insert(rack, Line { bytes_per_second, until, free_at: Default::default() });
        }
    }
}
