//! Every length of time that a public port goes by.

use std::time::Duration;

/// How often idle connections, and those that hold too much memory, are closed.
pub(crate) const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// How long to leave the listener alone when the process is out of files or memory.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// How long a connection may take over its handshakes and the start of its first call.
pub(crate) const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An upload that falls this far behind the slowest rate is given up. A quick start buys no more.
pub(crate) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// HTTP/2's keep-alive, which finds a peer that has vanished in the middle of a call.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(20);
/// How long a connection may stay open with no call.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

// The sweep enforces these two, and must be precise to a tenth of them.
const _: () = assert!(10 * SWEEP_INTERVAL.as_millis() <= FIRST_CALL_TIMEOUT.as_millis());
const _: () = assert!(FIRST_CALL_TIMEOUT.as_millis() < IDLE_TIMEOUT.as_millis());
// A dead peer is found by a ping and its reply's timeout, sooner than by being idle.
const _: () = assert!(2 * PING_INTERVAL.as_millis() < IDLE_TIMEOUT.as_millis());
