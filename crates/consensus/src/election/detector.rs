//! The failure detector: how long the leader has been silent, and how long is too long. No I/O.
//!
//! ```text
//! timeout = min(MAX_ELECTION_TIMEOUT, max(2 × mean + RETRANSMISSION_DELAY, 2 × peak))
//! ```
//!
//! - `mean` is the gap between heartbeats, smoothed as RFC 6298 smooths a round trip. A leader has
//!   one heartbeat in flight, so the gap is at least a round trip. The first term is therefore one
//!   gap and one TCP retransmission timeout.
//! - `peak` is the longest recent gap. A starved process stalls rarely and for long, which RFC 6298's
//!   variance would forget within a second. So the timeout grows past each gap that proved harmless,
//!   as in Chandra and Toueg's eventually perfect detector (1996), and then decays.
//!
//! Silence is counted in ticks, as etcd counts it. While this process is itself stalled, heartbeats
//! may be waiting in its sockets, and that time does not count.

use std::time::Duration;

use tokio::time::Instant;

use crate::raft::LeaderId;
use crate::timeouts::{
    HEARTBEAT_INTERVAL, INITIAL_HEARTBEAT_GAP, MAX_ELECTION_TIMEOUT, PEAK_GAP_HALF_LIFE,
    RETRANSMISSION_DELAY, TICK,
};

pub(super) struct Detector {
    /// The latest leader that has been heard since this process started.
    pub(super) leader: Option<LeaderId>,
    pub(super) heard_at: Instant,
    pub(super) silence: Duration,
    ticked_at: Instant,
    /// The last heartbeats of the present leader and of the one before it.
    heartbeats: [Option<(LeaderId, Instant)>; 2],
    mean: Duration,
    peak: Duration,
}

impl Detector {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            leader: None,
            heard_at: now,
            silence: Duration::ZERO,
            ticked_at: now,
            heartbeats: [None; 2],
            mean: INITIAL_HEARTBEAT_GAP,
            peak: Duration::ZERO,
        }
    }

    pub(super) fn timeout(&self) -> Duration {
        (2 * self.mean + RETRANSMISSION_DELAY).max(2 * self.peak).min(MAX_ELECTION_TIMEOUT)
    }

    pub(super) fn has_timed_out(&self) -> bool {
        self.silence >= self.timeout()
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.silence += (now - self.ticked_at.max(self.heard_at)).min(2 * TICK);
        let half_lives = (now - self.ticked_at).div_duration_f64(PEAK_GAP_HALF_LIFE);
        self.peak = self.peak.div_f64(1.0 + half_lives * std::f64::consts::LN_2);
        self.ticked_at = now;
    }

    /// Takes note of any message from a leader, and says whether that is the latest leader.
    pub(super) fn hear(&mut self, leader: LeaderId, now: Instant) -> bool {
        if self.leader < Some(leader) {
            (self.leader, self.mean) = (Some(leader), INITIAL_HEARTBEAT_GAP);
            self.heartbeats = [None, self.heartbeats[0]];
        }
        let is_latest = self.leader == Some(leader);
        if is_latest {
            (self.heard_at, self.silence) = (now, Duration::ZERO);
        }
        is_latest
    }

    /// Takes a sample. A late heartbeat from the last leader shows that replacing it was a mistake.
    pub(super) fn time_heartbeat(&mut self, leader: LeaderId, now: Instant) {
        let is_latest = self.leader == Some(leader);
        let slot = &mut self.heartbeats[usize::from(!is_latest)];
        let gap = slot.filter(|(sender, _)| *sender == leader).map(|(_, last)| now - last);
        if is_latest || gap.is_some() {
            *slot = Some((leader, now));
        }
        if let Some(gap) = gap.filter(|gap| *gap < MAX_ELECTION_TIMEOUT) {
            self.peak = self.peak.max(gap);
            if is_latest {
                // Reads add heartbeats, which may stop at any moment.
                self.mean = (7 * self.mean + gap.max(HEARTBEAT_INTERVAL)) / 8;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    struct Follower(Detector, Instant);

    impl Follower {
        fn new() -> Self {
            let now = Instant::now();
            Self(Detector::new(now), now)
        }

        /// Hears `count` heartbeats of the leader of `term`. Gaps and the timeout are in milliseconds.
        fn timeout_after(&mut self, term: u64, count: usize, gap: u64) -> u128 {
            let (Self(detector, now), leader) = (self, LeaderId { term, node_id: NodeId(term) });
            for _ in 0..count {
                *now += Duration::from_millis(gap);
                detector.tick(*now);
                detector.hear(leader, *now);
                detector.time_heartbeat(leader, *now);
            }
            detector.timeout().as_millis()
        }
    }

    #[test]
    fn the_timeout_is_one_gap_and_one_retransmission_and_starts_long_for_each_leader() {
        let mut follower = Follower::new();
        assert_eq!(follower.timeout_after(1, 100, 5), 280);
        assert_eq!(follower.timeout_after(2, 1, 5), 700);
        assert_eq!(follower.timeout_after(2, 100, 200), 600);
    }

    #[test]
    fn a_stall_raises_the_timeout_for_a_while_and_an_outage_does_not() {
        let mut follower = Follower::new();
        follower.timeout_after(1, 100, 40);
        assert_eq!(follower.timeout_after(1, 1, 4_000), 280);
        assert_eq!(follower.timeout_after(1, 1, 400), 800);
        assert_eq!(follower.timeout_after(1, 500, 40), 400);
    }

    #[test]
    fn a_late_heartbeat_of_a_replaced_leader_raises_the_timeout() {
        let mut follower = Follower::new();
        follower.timeout_after(1, 100, 40);
        follower.timeout_after(2, 1, 400);
        assert_eq!(follower.timeout_after(1, 1, 100), 1_000);
    }

    #[test]
    fn a_stall_of_this_process_is_not_the_leaders_silence() {
        let Follower(mut detector, now) = Follower::new();
        detector.tick(now + Duration::from_secs(5));
        assert!(!detector.has_timed_out());
    }
}
