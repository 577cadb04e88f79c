//! The fixed times of supervising a backend. Its calls have [`Deadlines`](crate::Deadlines), which a caller may set.

use std::time::Duration;

const fn is_less(short: Duration, long: Duration) -> bool {
    short.as_nanos() < long.as_nanos()
}

// The main process.

/// How often deadlines and cancellations are looked at.
pub(crate) const TICK: Duration = Duration::from_millis(25);
/// How often a process with nothing to do is asked whether it is still there.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a process is started again. It doubles for as long as none has served a call.
pub(crate) const MIN_RESTART_PAUSE: Duration = Duration::from_millis(100);
pub(crate) const MAX_RESTART_PAUSE: Duration = Duration::from_secs(10);

// The quarantine.

/// How long a sender is suspected after its latest failure.
pub(crate) const SUSPICION: Duration = Duration::from_mins(30);
/// For how long a sender is refused after its call has made the second process fail. It doubles.
pub(crate) const MIN_SUSPECT_PAUSE: Duration = Duration::from_millis(500);
pub(crate) const MAX_SUSPECT_PAUSE: Duration = Duration::from_mins(1);
/// How long a call waits for its turn, and then for the process. Its sender will try again.
pub(crate) const QUARANTINE_TIMEOUT: Duration = Duration::from_secs(2);

const _: () = {
    assert!(is_less(TICK.saturating_mul(2), PING_INTERVAL));
    assert!(is_less(MIN_RESTART_PAUSE, MAX_RESTART_PAUSE));
    // A call that finds the second process just killed can wait for its first restart.
    assert!(is_less(MIN_RESTART_PAUSE, QUARANTINE_TIMEOUT));
    assert!(is_less(MIN_SUSPECT_PAUSE, MAX_SUSPECT_PAUSE));
    // A poisoner that waits out its pause is still a suspect.
    assert!(is_less(MAX_SUSPECT_PAUSE, SUSPICION));
};
