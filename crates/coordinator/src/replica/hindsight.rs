//! What the lease clock showed a moment ago, as far as this node can tell now.
//!
//! A request is dated by this node's copy of the market. After a stall that copy is behind, and would
//! make a late request seem punctual. The node cannot tell at once, since it may as well have been an
//! outage, in which the lease clock stands still. It can tell when it has caught up: a coordinator's
//! readings are an interval apart, so their number shows how long ago an entry was committed at least.
//!
//! The result is never later than the truth. So it makes no punctual request late. A request's age
//! is less sure, since a suspended machine's clock stands still. So no date is moved further than this
//! node can have been behind when the request came.

use std::collections::VecDeque;
use std::time::Duration;

use coppice_market::{LeaseTime, Market};
use coppice_proof::Address;

/// One for each interval. A node that was behind for longer has been out of service.
const MOST_SAMPLES: usize = 256;
/// Of a coordinator's readings after an entry, the first may have been signed before it, and the
/// second just after.
const READINGS_OF_NO_AGE: u64 = 2;

#[derive(Default)]
pub(crate) struct Hindsight {
    samples: VecDeque<Sample>,
}

struct Sample {
    lease_time: LeaseTime,
    /// How many readings each member had.
    serials: Vec<(Address, u64)>,
}

/// The least that the lease clock showed so long ago, oldest first.
pub(crate) struct Past(Vec<(Duration, LeaseTime)>);

impl Hindsight {
    /// Call it after each entry.
    pub(super) fn note(&mut self, market: &Market) {
        let (lease_time, interval) = (market.lease_time(), market.rules().reading_interval);
        if self.samples.back().is_none_or(|last| last.lease_time + interval <= lease_time) {
            let members = market.membership().quorum().members().into_iter();
            let serials = members.map(|member| (member, serial(market, member))).collect();
            self.samples.push_back(Sample { lease_time, serials });
            self.samples.drain(..self.samples.len().saturating_sub(MOST_SAMPLES));
        }
    }

    pub(crate) fn past(&self, market: &Market) -> Past {
        let (quorum, interval) = (market.membership().quorum(), market.rules().reading_interval);
        let date = |sample: &Sample| {
            let since = |member| {
                let then = sample.serials.iter().find(|it| it.0 == member);
                then.map_or(0, |it| serial(market, member).saturating_sub(it.1))
            };
            let intervals = quorum.reached(since).checked_sub(READINGS_OF_NO_AGE)?;
            Some((interval.scaled(intervals, 1).into(), sample.lease_time))
        };
        Past(self.samples.iter().filter_map(date).collect())
    }
}

impl Past {
    /// A time that the lease clock had surely reached so long `ago`.
    pub(super) fn reached(&self, ago: Duration) -> Option<LeaseTime> {
        self.0.iter().rfind(|(age, _)| *age >= ago).map(|&(_, lease_time)| lease_time)
    }
}

fn serial(market: &Market, member: Address) -> u64 {
    market.coordinator(member).unwrap_or_default().next_serial
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::CheckState;

    #[tokio::test(start_paused = true)]
    async fn a_request_is_not_dated_late_because_the_machine_was_suspended_after_it_came() {
        // Twenty seconds have passed, and this machine has counted one.
        let sample = |second: u64| (Duration::from_secs(20 - second), LeaseTime(1_000 * second));
        let past = Past((0..20).map(sample).collect());
        for reckoned in [100, 2_000] {
            let check_state = CheckState::default();
            check_state.reckon(Some(LeaseTime(reckoned)));
            check_state.receive(LeaseTime(0));
            tokio::time::advance(Duration::from_secs(1)).await;
            assert_eq!(check_state.correct(&past), Some(LeaseTime(reckoned)));
        }
    }
}
