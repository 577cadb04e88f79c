//! A reading's `cleared_until`. In stream processing this is a watermark (Akidau and others, 2015).
//!
//! It says: every proof that was sent to this node by this lease time has its receipt earlier in
//! this node's stream. A slash for expiry waits for a majority's cleared times. So the cleared time stays
//! behind the lease clock whenever a proof may be on its way here through no fault of its prover.
//! No input is anything that one prover can slow by itself, such as its own upload or check.

use coppice_market::{LeaseTime, Rules, Span};

/// How many times longer than the median request the unluckiest upload may wait. In an overload
/// that slashed honest provers it was 28 s against 2 to 3: see `journal/congestion.md`.
const TAIL_FACTOR: u64 = 20;
/// The lag for queues is at most this many slash delays.
const MAX_LAG_FACTOR: u64 = 30;
/// It shrinks by one part in this many of the time that passes, since a stuck proof arrives last.
const LAG_DECAY_DIVISOR: u64 = 2;

/// What may be keeping proofs or receipts back.
#[derive(Clone, Copy, Default)]
pub(super) struct Condition {
    pub(super) is_in_service: bool,
    /// How long a request now waits for this node's threads or its log.
    pub(super) queue_delay: Span,
    /// Since when another member's segment, which may hold a receipt, is known to be unlogged.
    pub(super) unlogged_since: Option<LeaseTime>,
}

#[derive(Default)]
pub(super) struct ClearedTime {
    cleared_until: LeaseTime,
    last_reading: LeaseTime,
    /// After an absence it stands still until then, which gives holders and provers time to resend.
    frozen_until: LeaseTime,
    lag: Span,
}

impl ClearedTime {
    /// The cleared time for a reading that is made at `now`. It never goes back during one boot.
    pub(super) fn advance(
        &mut self,
        now: LeaseTime,
        condition: Condition,
        rules: &Rules,
    ) -> LeaseTime {
        let Condition { is_in_service, queue_delay, unlogged_since } = condition;
        let elapsed = now - std::mem::replace(&mut self.last_reading, now);
        // A pause, or a leader that kept the log from this node, shows as a jump of the lease clock.
        let usual_step = rules.reading_interval + rules.lease_clock_step;
        if !is_in_service || elapsed > usual_step.max(rules.slash_delay.scaled(1, 2)) {
            self.frozen_until = now + rules.slash_delay;
        }
        let needed =
            queue_delay.scaled(TAIL_FACTOR, 1).min(rules.slash_delay.scaled(MAX_LAG_FACTOR, 1));
        self.lag = needed.max(self.lag - elapsed.scaled(1, LAG_DECAY_DIVISOR));
        if now >= self.frozen_until {
            let cleared =
                LeaseTime(now.0.saturating_sub(self.lag.0)).min(unlogged_since.unwrap_or(now));
            self.cleared_until = self.cleared_until.max(cleared);
        }
        self.cleared_until
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    const SOUND: Condition =
        Condition { is_in_service: true, queue_delay: Span::ZERO, unlogged_since: None };

    /// Makes a reading at each of these `seconds`, and gives the last one's cleared time in seconds.
    fn read(cleared: &mut ClearedTime, seconds: RangeInclusive<u64>, condition: Condition) -> u64 {
        let read = |it| cleared.advance(LeaseTime(it * 1_000), condition, &Rules::default());
        seconds.map(read).fold(0, |_, cleared| cleared.0 / 1_000)
    }

    #[test]
    fn it_stands_still_for_a_slash_delay_after_any_absence() {
        let it = &mut ClearedTime::default();
        assert_eq!(read(it, 100..=109, SOUND), 0, "it has just booted");
        assert_eq!(read(it, 110..=120, SOUND), 120);
        assert_eq!(read(it, 121..=122, Condition { is_in_service: false, ..SOUND }), 120);
        assert_eq!(read(it, 123..=131, SOUND), 120);
        assert_eq!(read(it, 132..=132, SOUND), 132);
        assert_eq!(read(it, 140..=149, SOUND), 132, "it was paused");
        assert_eq!(read(it, 150..=150, SOUND), 150);
    }

    #[test]
    fn it_waits_for_another_s_unlogged_segment_and_lags_with_long_queues() {
        let it = &mut ClearedTime::default();
        let unlogged_since = Some(LeaseTime(5_000));
        assert_eq!(read(it, 1..=100, Condition { unlogged_since, ..SOUND }), 5);
        assert_eq!(read(it, 101..=200, Condition { queue_delay: Span::seconds(2), ..SOUND }), 160);
        assert_eq!(read(it, 201..=240, SOUND), 220);
        assert_eq!(read(it, 241..=280, SOUND), 280);
    }
}
