//! Every fixed time that the daemon goes by. A lease's own times come with its offer.

use std::time::Duration;

const fn is_less(short: Duration, long: Duration) -> bool {
    short.as_nanos() < long.as_nanos()
}

// Leases.

/// The time that a give-back is allowed for reaching the log: a round trip, a commit and a resend.
pub(crate) const TIME_TO_COMMIT: Duration = Duration::from_millis(500);
/// The last report is sent this long before expiry, or a tenth of the lease if that is less. It
/// outlasts an election, and a proof that is finished later would hardly be checked in time.
pub(crate) const MAX_EXPIRY_MARGIN: Duration = Duration::from_secs(3);
/// The least time between two confirmations of ended leases. It doubles while they get no answer.
pub(crate) const MIN_CONFIRMATION_PAUSE: Duration = Duration::from_secs(1);
pub(crate) const MAX_CONFIRMATION_PAUSE: Duration = Duration::from_secs(16);
/// For how long the daemon takes no offers after it has declined one. It doubles until it accepts one.
pub(crate) const MIN_REST: Duration = Duration::from_secs(10);
pub(crate) const MAX_REST: Duration = Duration::from_mins(10);

// Backends.

/// A machine that needs longer for the least of jobs is of no use.
pub(crate) const CALIBRATION_TIMEOUT: Duration = Duration::from_mins(5);
/// How often a backend is looked at, to see whether it has gone or come back.
pub(crate) const BACKEND_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For how long the circuit breaker first stays open. It is about one job's time, so that two
/// unprovable jobs in a row cost a sound backend little.
pub(crate) const MIN_BREAKER_OPEN: Duration = Duration::from_secs(10);
/// A broken backend then risks six bonds an hour for each slot.
pub(crate) const MAX_BREAKER_OPEN: Duration = Duration::from_mins(10);

// The account.

/// How often a prover that is short of its stake target looks for money that was sent to it, and
/// one machine of a farm for slashes of the others.
pub(crate) const FUNDS_INTERVAL: Duration = Duration::from_secs(10);
/// How long leaving may be held up by saying so. If the market never hears, one offer lapses.
pub(crate) const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

const _: () = {
    // The last report may be lost once, and still reach the log before expiry.
    assert!(is_less(TIME_TO_COMMIT.saturating_mul(2), MAX_EXPIRY_MARGIN));
    assert!(is_less(TIME_TO_COMMIT, LEAVE_TIMEOUT));
    assert!(is_less(MIN_CONFIRMATION_PAUSE, MAX_CONFIRMATION_PAUSE));
    assert!(is_less(MIN_REST, MAX_REST));
    assert!(is_less(BACKEND_POLL_INTERVAL, MIN_BREAKER_OPEN));
    assert!(is_less(MIN_BREAKER_OPEN, MAX_BREAKER_OPEN));
};
