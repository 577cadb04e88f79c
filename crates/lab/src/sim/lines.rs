//! What long messages wait for: the hosts' lines, and TCP's slow start.
//!
//! A line sends one message after another, each way. A coordinator and its workers count as one host
//! with a line for each worker. Short messages pass the queue, as they do on connections of their own.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::hosts::Host;
use crate::scenario::{Scenario, Tcp};

/// TCP's first window, which doubles in each round trip.
const FIRST_WINDOW_BYTES: u64 = 14_600;
/// With stock settings, the window halves in each pause that is this much longer than a round trip.
const IDLE_MARGIN: Duration = Duration::from_millis(200);

pub(super) struct Lines {
    /// What a client's line carries in a second, if it has a limit.
    bytes_per_second: Option<f64>,
    lines_per_node: f64,
    tcp: Option<Tcp>,
    /// When each host's line will be free: out, and in.
    free_at: FxHashMap<Host, [Duration; 2]>,
    /// Each connection's window, and when it last sent.
    windows: FxHashMap<(Host, Host), (u64, Duration)>,
}

impl Lines {
    pub(super) fn new(Scenario { network, workers, .. }: &Scenario) -> Self {
        Self {
            bytes_per_second: network.mbit.map(|mbit| f64::from(mbit) * 1e6 / 8.0),
            lines_per_node: (*workers).max(1).into(),
            // A drill can fill a line only with real TCP.
            tcp: network.tcp.or(network.mbit.map(|_| Tcp::Stock)),
            free_at: FxHashMap::default(),
            windows: FxHashMap::default(),
        }
    }

    /// How much longer than a short message these `bytes` take, if they are sent `now`.
    pub(super) fn carry(
        &mut self,
        now: Duration,
        ends: [Host; 2],
        bytes: u64,
        rtt: Duration,
    ) -> Duration {
        let queued = self.queue(now, ends[0], 0, bytes).max(self.queue(now, ends[1], 1, bytes));
        let Some(tcp) = self.tcp else { return queued };
        let (window, last_sent) = self.windows.entry((ends[0], ends[1])).or_insert((0, now));
        if tcp == Tcp::Stock {
            let pauses = now.saturating_sub(*last_sent).div_duration_f64(rtt + IDLE_MARGIN);
            *window = window.unbounded_shr(pauses as u32);
        }
        *window = (*window).max(FIRST_WINDOW_BYTES);
        let (mut sent, mut waited) = (*window, Duration::ZERO);
        while sent < bytes {
            *window *= 2;
            (sent, waited) = (sent + *window, waited + rtt);
        }
        *window = (*window).max(bytes);
        *last_sent = now + waited.max(queued);
        waited.max(queued)
    }

    /// Puts `bytes` on one side of a line, and says when they will have passed.
    fn queue(&mut self, now: Duration, host: Host, side: usize, bytes: u64) -> Duration {
        let Some(rate) = self.bytes_per_second else { return Duration::ZERO };
        let lines = if matches!(host, Host::Node(_)) { self.lines_per_node } else { 1.0 };
        let free_at = &mut self.free_at.entry(host).or_default()[side];
        let (wait, alone) =
            (free_at.saturating_sub(now), Duration::from_secs_f64(bytes as f64 / rate));
        *free_at = now + wait + alone.div_f64(lines);
        wait + alone
    }

    /// How long the latest message on a connection still takes, beyond a short one's time.
    pub(super) fn busy_for(&self, now: Duration, [from, to]: [Host; 2]) -> Duration {
        self.windows.get(&(from, to)).map_or(Duration::ZERO, |it| it.1.saturating_sub(now))
    }

    /// The most that one connection has on its way: its socket's buffer.
    pub(super) fn socket_bytes(&self) -> f64 {
        if self.tcp == Some(Tcp::Tuned) { 32e6 } else { 4e6 }
    }
}
