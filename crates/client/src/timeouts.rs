//! Every fixed time that the SDK goes by. `transport/waits.rs` scales some by measured latency.

use std::time::Duration;

use coppice_protocol::PULSE;

const fn is_less(short: Duration, long: Duration) -> bool {
    short.as_nanos() < long.as_nanos()
}

// Hedged requests.

/// The bounds on how long a call waits before it is copied to another coordinator.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// The lower bound for the first copy of a cheap read that somebody is watching.
pub(crate) const MIN_EAGER_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// What is added for a call on which no bond depends, while its coordinator reports an overload.
pub(crate) const OVERLOAD_HEDGE_DELAY: Duration = Duration::from_secs(15);
/// What is added for a prover's first stream. A fleet tends to start all at once, so handshakes are
/// slow, and a prover has measured nothing yet.
pub(crate) const START_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// A timer that fires later than this shows that the client itself is short of CPU.
pub(crate) const TIMER_TOLERANCE: Duration = Duration::from_millis(25);
/// The least wait before a question for several coordinators goes to one more. It doubles.
pub(crate) const SECOND_OPINION_DELAY: Duration = Duration::from_secs(2);

// Retries.

/// The bounds on the pause after every coordinator has failed, or one has said that it is busy.
pub(crate) const MIN_RETRY_PAUSE: Duration = Duration::from_millis(25);
pub(crate) const MAX_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// One attempt at one coordinator is given at least this long.
pub(crate) const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a call keeps trying, unless its caller says otherwise.
pub(crate) const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one coordinator's own status is waited for.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

// Streams and connections.

/// A stream whose pulse is this late has missed two, and is opened elsewhere too.
pub(crate) const MIN_PULSE_LATENESS: Duration = PULSE.saturating_add(Duration::from_millis(200));
/// A coordinator's streams all break together. This spreads their return.
pub(crate) const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// How often, at the least, a client that has failed over asks whether its home is ready again.
pub(crate) const FAILBACK_INTERVAL: Duration = Duration::from_secs(30);
/// For TCP alone. A coordinator that thousands reach at once may take much longer to get round to
/// the TLS handshake, and to start again would be to join the back of its queue.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(8);
/// For TCP, TLS and HTTP/2 together.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// Pings only clear away dead connections; hedging and pulses notice trouble much sooner. They are
/// slow because a ping can queue behind a whole batch on a thin link.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(15);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// The bounds on the time between two looks at the membership.
pub(crate) const MIN_MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(1);
/// The longest and the shortest that a client goes between two looks at the membership.
pub(crate) const MAX_MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(60);

const _: () = {
    assert!(is_less(MIN_EAGER_HEDGE_DELAY, MIN_HEDGE_DELAY));
    assert!(is_less(TIMER_TOLERANCE.saturating_mul(4), MIN_HEDGE_DELAY));
    assert!(is_less(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY));
    // A copy leaves while the first attempt still runs, and the call outlasts several attempts.
    assert!(is_less(MAX_HEDGE_DELAY, MIN_ATTEMPT_TIMEOUT));
    assert!(is_less(SECOND_OPINION_DELAY, MIN_ATTEMPT_TIMEOUT));
    assert!(is_less(MIN_ATTEMPT_TIMEOUT.saturating_mul(3), DEFAULT_CALL_TIMEOUT));
    assert!(is_less(MAX_HEDGE_DELAY.saturating_add(OVERLOAD_HEDGE_DELAY), DEFAULT_CALL_TIMEOUT));
    // A busy coordinator holds a call up for no longer than a frozen one may.
    assert!(is_less(MIN_RETRY_PAUSE, MAX_RETRY_PAUSE) && is_less(MAX_RETRY_PAUSE, MAX_HEDGE_DELAY));
    assert!(is_less(RECONNECT_PAUSE, MIN_PULSE_LATENESS));
    assert!(is_less(DIAL_TIMEOUT, MIN_ATTEMPT_TIMEOUT) && is_less(DIAL_TIMEOUT, CONNECT_TIMEOUT));
    assert!(is_less(STATUS_TIMEOUT.saturating_mul(2), FAILBACK_INTERVAL));
    assert!(is_less(MIN_MEMBERSHIP_INTERVAL, MAX_MEMBERSHIP_INTERVAL));
};

// Workers.

/// How much longer than its siblings a copy may take to reach its holder.
pub(crate) const SLOW_HOLDER: Duration = Duration::from_millis(500);
/// How long after one holder's answer a further holder is asked for a second answer.
pub(crate) const SECOND_ANSWER: Duration = Duration::from_secs(2);
/// A worker that says nothing for this long has failed. It speaks every [`PULSE`] while it is well.
pub(crate) const SILENT_WORKER: Duration = Duration::from_secs(8);
/// For how long a worker that failed or was slow is avoided. A lost one leaves the directory sooner.
pub(crate) const SUSPICION: Duration = Duration::from_secs(5);
/// For how long a client without a work stream goes by the directory that it was given.
pub(crate) const DIRECTORY_LIFETIME: Duration = Duration::from_secs(2);
/// A connection to a worker is closed after so long without a use.
pub(crate) const IDLE_WORKER_CONNECTION: Duration = Duration::from_secs(60);

const _: () = assert!(SILENT_WORKER.as_millis() > 4 * PULSE.as_millis());
const _: () = assert!(SLOW_HOLDER.as_millis() < SECOND_ANSWER.as_millis());
const _: () = assert!(DIRECTORY_LIFETIME.as_millis() < SUSPICION.as_millis());

/// How long the first copy of an upload may take, with so many `bytes` on their way at 1 MB/s.
pub(crate) fn first_copy(bytes: usize) -> Duration {
    Duration::from_secs(2) + Duration::from_micros(bytes as u64)
}

/// How long a holder is given before another is asked, with so many `bytes` on their way at 2 MB/s.
pub(crate) fn read(bytes: usize) -> Duration {
    SLOW_HOLDER + Duration::from_micros(bytes as u64 / 2)
}
