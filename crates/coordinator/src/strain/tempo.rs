//! Spaces out pulses and heartbeats while a node is overloaded.
//!
//! They let a prover notice a dead coordinator, and the market a dead prover, within a second or
//! two. But they grow with the fleet and not with the work, so holding back offers does not help: a
//! large fleet can keep a small machine fully busy with them alone.

use std::time::Duration;

use coppice_market::Rules;
use coppice_protocol::MAX_SLOWDOWN;
use tokio::time::Instant;

use crate::timeouts::{SLOWDOWN_HOLD, SLOWDOWN_NOTICE, SLOWDOWN_ONSET};

/// How many provers an overloaded node keeps at the full tempo. It shares that much among them all.
const PROVERS_AT_FULL_TEMPO: usize = 256;

/// How many provers at the usual heartbeat would cost as much as these `provers` under `rules`.
pub(super) fn crowd(provers: usize, rules: &Rules) -> usize {
    let haste = Rules::default().heartbeat_interval.0 / rules.heartbeat_interval.0.max(1);
    provers * haste.max(1) as usize
}

#[derive(Default)]
pub(super) struct Tempo {
    long_since: Option<Instant>,
    /// The slowdown, and when the queues were last long.
    slowed: Option<(u32, Instant)>,
}

impl Tempo {
    /// The slowdown from `now` on. It only grows until the overload is over.
    pub(super) fn slowdown(&mut self, is_jammed: bool, crowd: usize, now: Instant) -> u32 {
        self.long_since = is_jammed.then(|| self.long_since.unwrap_or(now));
        if self.long_since.is_some_and(|since| since + SLOWDOWN_ONSET <= now) {
            let wanted = (crowd / PROVERS_AT_FULL_TEMPO).min(MAX_SLOWDOWN as usize) as u32;
            self.slowed = Some((wanted.max(self.in_force(now)), now));
        }
        self.lasting(SLOWDOWN_HOLD, now)
    }

    pub(super) fn in_force(&self, now: Instant) -> u32 {
        self.lasting(SLOWDOWN_HOLD + SLOWDOWN_NOTICE, now)
    }

    fn lasting(&self, span: Duration, now: Instant) -> u32 {
        self.slowed.filter(|(_, at)| now < *at + span).map_or(1, |(slowdown, _)| slowdown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowded_node_with_long_queues_slows_down_and_only_for_a_while() {
        let (mut tempo, first) = (Tempo::default(), Instant::now());
        assert_eq!(tempo.slowdown(true, 20_000, first), 1, "it may be a hiccup");
        let start = first + SLOWDOWN_ONSET;
        assert_eq!(tempo.slowdown(true, 300, start), 1);
        assert_eq!(tempo.slowdown(true, 20_000, start), MAX_SLOWDOWN);
        assert_eq!(tempo.slowdown(false, 20_000, start + SLOWDOWN_HOLD), 1);
        assert_eq!(
            tempo.in_force(start + SLOWDOWN_HOLD),
            MAX_SLOWDOWN,
            "not every prover knows yet"
        );
        assert_eq!(tempo.in_force(start + SLOWDOWN_HOLD + SLOWDOWN_NOTICE), 1);
    }

    #[test]
    fn quicker_heartbeats_make_a_crowd_of_fewer_provers() {
        assert_eq!(crowd(120, &Rules::default()), 120);
        assert_eq!(crowd(120, &Rules::default().sped_up(10)), 1_200);
    }
}
