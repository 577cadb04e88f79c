//! How long a client waits before it tries elsewhere, tries again, or gives an attempt up.

use std::{pin::pin, time::Duration};

use coppice_protocol::PULSE;
use tokio::time::{Instant, timeout, timeout_at};

const EAGER_HEDGE: Duration = Duration::from_millis(10);
const QUICKEST_HEDGE: Duration = Duration::from_millis(500);
const SLOWEST_HEDGE: Duration = Duration::from_secs(5);
/// So a majority has a copy of an urgent call within 3 s, and the shortest usual lease is 10 s.
const SLOWEST_URGENT_HEDGE: Duration = Duration::from_secs(1);
/// How much longer a call waits for another copy once a majority of the coordinators have one.
const RELUCTANCE: u32 = 4;
/// Two missed pulses mean that a coordinator is frozen or out of reach, unless all are as slow.
const QUICKEST_DESERTION: Duration = PULSE.saturating_add(Duration::from_millis(200));
const LEISURE: Duration = Duration::from_secs(15);
const PUNCTUAL: Duration = Duration::from_millis(25);
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const SHORTEST_ATTEMPT: Duration = Duration::from_secs(10);
/// Far more than the largest answer needs on the thinnest link.
const LONGEST_DOWNLOAD: Duration = Duration::from_hours(1);

/// A copy of a longer call costs a network more in bytes than in CPU time.
const LONG_CALL_BYTES: usize = 64 << 10;
/// The rate at which a well network gets bytes to a majority's disks, at the least.
const USUAL_BYTES_PER_SECOND: f64 = 4e6;
/// The rate of the thinnest link that still has to work.
const THIN_BYTES_PER_SECOND: f64 = 1e5;
/// The slowest upload that a coordinator waits for.
const SLOWEST_BYTES_PER_SECOND: f64 = 16e3;

/// How soon a call is tried elsewhere too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Haste {
    /// Its first copy leaves early. This is for a cheap read that somebody is watching, which would
    /// otherwise be as slow as the unluckiest coordinator.
    Eager,
    Usual,
    /// A bond depends on it. Slow answers in the past may have been an outage, so they hold its
    /// copies back only a little. A coordinator that says that the network is overloaded may be
    /// lying, so its word holds back the first copy alone.
    Urgent,
    /// It is urgent, and each attempt sees to its own end.
    Download,
    /// It waits for something to happen, and each attempt sees to its own end.
    Wait,
    /// Each attempt is given this much longer.
    Leisurely(Duration),
}

impl Haste {
    pub(crate) fn leisure(self) -> Duration {
        if let Haste::Leisurely(leisure) = self { leisure } else { Duration::ZERO }
    }

    /// How long an attempt that starts `elapsed` into its call may take.
    pub(super) fn attempt_limit(self, size: usize, elapsed: Duration) -> Duration {
        match self {
            Haste::Download | Haste::Wait => LONGEST_DOWNLOAD,
            _ => attempt_limit(size, elapsed) + self.leisure() * 4,
        }
    }
}

/// How long answers have lately taken.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Latency {
    usual: Duration,
    /// The same for calls of more than [`LONG_CALL_BYTES`], which wait for other queues.
    usual_when_long: Duration,
    /// Whether a stream's coordinator last said that it is overloaded.
    is_overloaded: bool,
}

impl Latency {
    /// Learns from an attempt that moved `size` bytes and was answered.
    pub(super) fn note(&mut self, took: Duration, size: usize) {
        let took = took.saturating_sub(time_for(size, USUAL_BYTES_PER_SECOND));
        self.usual = (self.usual * 7 + took) / 8;
        if size > LONG_CALL_BYTES {
            self.usual_when_long = (self.usual_when_long * 3 + took.min(SLOWEST_HEDGE)) / 4;
        }
    }

    /// Learns from an answer that was slow although others were asked too. Those copies were a
    /// waste, and a prover makes too few calls to find that out by averaging.
    pub(super) fn note_in_vain(&mut self, took: Duration, size: usize) {
        self.note(took, size);
        let took = took.saturating_sub(time_for(size, USUAL_BYTES_PER_SECOND));
        if took >= QUICKEST_HEDGE {
            self.usual = self.usual.max(took.min(SLOWEST_HEDGE) / 2);
        }
    }

    /// Learns from a stream's message, which is all that an idle client has to go by. It says less
    /// than an answer does, as it has not been through the log.
    pub(super) fn note_pulse(&mut self, late: Duration) {
        self.usual = (self.usual * 31 + late) / 32;
    }

    /// How long a stream may be silent that has promised to speak every `pulse`. A slow pulse says
    /// that the network is overloaded, which spares this client from finding it out with copies.
    pub(super) fn silence_after(&mut self, pulse: Duration) -> Duration {
        self.is_overloaded = pulse > PULSE;
        if self.is_overloaded {
            self.usual = self.usual.max(QUICKEST_HEDGE * 2);
        }
        pulse + self.slow_answer().max(QUICKEST_DESERTION)
    }

    /// That of a call on which no bond depends.
    pub(super) fn haste(self) -> Haste {
        if self.is_overloaded { Haste::Leisurely(LEISURE) } else { Haste::Usual }
    }

    /// Whether the network has no time for connections that can be done without.
    pub(super) fn is_strained(self) -> bool {
        self.usual >= QUICKEST_HEDGE
    }

    /// How long a call waits without progress before it adds to the attempts that it has `running`.
    ///
    /// When every coordinator is slow, copies only add to their load. So the wait follows the usual
    /// answer, and grows with each copy. A majority of the `coordinators` is sure to include one
    /// that is well, so a further copy helps only a client whose own links are bad.
    pub(super) fn hedge_after(
        self,
        size: usize,
        haste: Haste,
        running: usize,
        coordinators: usize,
    ) -> Duration {
        if haste == Haste::Eager && running <= 1 {
            return (self.usual * 4).clamp(EAGER_HEDGE, SLOWEST_HEDGE);
        }
        let reluctance = if running > coordinators / 2 { RELUCTANCE } else { 1 };
        let is_urgent = matches!(haste, Haste::Urgent | Haste::Download)
            && (!self.is_overloaded || running > 1);
        let slowest =
            if is_urgent && reluctance == 1 { SLOWEST_URGENT_HEDGE } else { SLOWEST_HEDGE };
        // If lines are full, a copy of every long call would keep them full for ever.
        let is_dear = size > LONG_CALL_BYTES && running <= 1;
        let quickest = (self.usual_when_long * 3).min(SLOWEST_HEDGE) * u32::from(is_dear);
        let wait = self.slow_answer().min(slowest).max(quickest)
            + haste.leisure()
            + time_for(size, USUAL_BYTES_PER_SECOND);
        wait * running.max(1) as u32 * reluctance
    }

    /// How late a coordinator may be without standing out.
    pub(super) fn slow_answer(self) -> Duration {
        (self.usual * 4).clamp(QUICKEST_HEDGE, SLOWEST_HEDGE)
    }
}

/// Adds to a call's `grace` when one of its timers was noticed `late`.
///
/// A late timer means that this process is short of CPU, and the answer is probably in its own
/// queue. An answer needs several turns of that queue, and a hedge would only lengthen it.
pub(super) fn grace(grace: Duration, late: Duration) -> Duration {
    if late < PUNCTUAL { grace } else { (grace + late * 4).min(SLOWEST_HEDGE) }
}

/// Waits for `answer` until `limit`, and some more if this process was too busy to have seen it.
pub(super) async fn within<T>(limit: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let (due, mut answer) = (Instant::now() + limit, pin!(answer));
    let outcome = timeout_at(due, &mut answer).await.ok();
    let grace = grace(Duration::ZERO, due.elapsed());
    if outcome.is_some() || grace.is_zero() { outcome } else { timeout(grace, answer).await.ok() }
}

/// How long to rest once every coordinator has failed, `elapsed` into a call. Being a share of the
/// outage so far, it adds little to a short one and sends little during a long one.
pub(super) fn pause(elapsed: Duration) -> Duration {
    (elapsed / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// How long to rest when a coordinator has `asked` for that long. It speaks only for itself, and
/// must not be able to keep a proof from the others until the lease has expired.
pub(super) fn requested_pause(asked: Duration) -> Duration {
    asked.min(LONGEST_PAUSE)
}

/// How long an attempt may take. It grows as the call ages, in case the answer is merely huge.
pub(super) fn attempt_limit(size: usize, elapsed: Duration) -> Duration {
    SHORTEST_ATTEMPT + time_for(size, THIN_BYTES_PER_SECOND) + elapsed
}

/// How long so many bytes may take to upload, on a line that they have to themselves.
pub(crate) fn longest_upload(size: usize) -> Duration {
    time_for(size, SLOWEST_BYTES_PER_SECOND)
}

fn time_for(size: usize, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(size as f64 / bytes_per_second)
}
