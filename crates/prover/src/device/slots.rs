//! How many jobs a device has room for. There is no I/O here.
//!
//! As in congestion control, the limit falls when jobs fail or are late for each other's sake, and is
//! raised again to see whether it still must be so low. A raise that fails is undone, and doubles the wait
//! for the next.

use std::time::Duration;

use tokio::time::Instant;

/// A few jobs' time, so that one accident costs little.
const SHORTEST_WAIT: Duration = Duration::from_secs(30);
/// A device that stays too small then wastes two tries an hour.
const LONGEST_WAIT: Duration = Duration::from_mins(30);

/// `1 <= limit <= configured`
#[derive(Debug)]
pub(super) struct Slots {
    configured: usize,
    limit: usize,
    changed_at: Option<Instant>,
    /// The limit before the latest change, if that was a raise.
    raised_from: Option<usize>,
    /// From a change to the next raise.
    wait: Duration,
}

impl Slots {
    pub(super) fn new(configured: usize) -> Self {
        let configured = configured.max(1);
        Self {
            configured,
            limit: configured,
            changed_at: None,
            raised_from: None,
            wait: SHORTEST_WAIT,
        }
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    pub(super) fn configured(&self) -> usize {
        self.configured
    }

    /// A job has failed since so many ran `at_once`.
    pub(super) fn crowded(&mut self, at_once: usize, now: Instant) {
        self.lower(at_once, at_once - at_once.div_ceil(4), "fail", now);
    }

    /// A job has taken twice its time, and most of its lease, since so many ran `at_once`.
    pub(super) fn slowed(&mut self, at_once: usize, now: Instant) {
        self.lower(at_once, at_once / 2, "hold each other up", now);
    }

    fn lower(&mut self, at_once: usize, limit: usize, symptom: &str, now: Instant) {
        // Jobs that failed together count once.
        if at_once <= 1 || at_once > self.limit {
            return;
        }
        if self.raised_from.is_some() {
            let has_held = self.changed_at.is_some_and(|at| now > at + 2 * self.wait);
            self.wait = if has_held { SHORTEST_WAIT } else { LONGEST_WAIT.min(2 * self.wait) };
        }
        let undone = self.raised_from.filter(|&before| before < at_once);
        self.change(undone.unwrap_or(limit), now);
        tracing::warn!(
            "jobs {symptom} when {at_once} run at once, so only {} of {} slots are used for now",
            self.limit,
            self.configured
        );
    }

    /// A job was proved while so many ran `at_once`.
    pub(super) fn proved(&mut self, at_once: usize, now: Instant) {
        let is_due = self.changed_at.is_some_and(|at| now >= at + self.wait);
        if is_due && at_once >= self.limit && self.limit < self.configured {
            if self.raised_from.is_some() {
                self.wait = SHORTEST_WAIT;
            }
            self.change(self.configured.min(self.limit + (self.limit / 3).max(1)), now);
            tracing::info!("{} of {} slots are used again", self.limit, self.configured);
        }
    }

    fn change(&mut self, limit: usize, now: Instant) {
        self.raised_from = Some(self.limit).filter(|&before| before < limit);
        (self.limit, self.changed_at) = (limit, Some(now));
    }

    /// The failures had another cause than lack of room.
    pub(super) fn restore(&mut self) {
        *self = Self::new(self.configured);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs jobs of 10 s for an hour on a device with so much `room`. Gives how many rounds failed.
    fn run(slots: &mut Slots, room: usize, now: &mut Instant) -> usize {
        let mut failures = 0;
        for _ in 0..360 {
            *now += Duration::from_secs(10);
            let at_once = slots.limit();
            if at_once > room {
                (0..at_once).for_each(|_| slots.crowded(at_once, *now));
                failures += 1;
            } else {
                slots.proved(at_once, *now);
            }
        }
        failures
    }

    #[test]
    fn the_limit_finds_the_room_with_ever_fewer_failures_and_recovers_when_the_room_does() {
        for (configured, room) in [(2, 1), (8, 3), (8, 6), (64, 4), (64, 40)] {
            let (mut slots, mut now) = (Slots::new(configured), Instant::now());
            assert!(run(&mut slots, room, &mut now) <= 16);
            assert!(run(&mut slots, room, &mut now) <= 3);
            assert!((room - room / 4..=room).contains(&slots.limit()), "{slots:?} for {room}");
            assert_eq!((run(&mut slots, usize::MAX, &mut now), slots.limit()), (0, configured));
        }
    }
}
