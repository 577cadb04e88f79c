//! Every length of time that a worker, and either end of its link, goes by.

use std::time::Duration;

use coppice_market::Span;

/// Each end of a link sends something this often. From the worker it is a status.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A coordinator drops a worker after this much silence. Both timeouts are counted in the listener's
/// own heartbeats, so time for which it was starved of CPU, or paused, does not count.
pub(crate) const WORKER_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker dials again after this much silence.
pub(crate) const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read waits to hear whether its client has stake. The coordinator may just have died,
/// and this may be the nearest copy. A client asks another holder after twice as long.
pub(crate) const RECOGNITION_TIMEOUT: Duration = Duration::from_millis(250);
/// For TCP and TLS together.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a link has ended, or could not be made.
pub(crate) const REDIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A draining worker stays at least this long, so that uploads which it has admitted can finish and
/// appear in a sweep. It also waits this long for a link that is down.
pub(crate) const DRAIN_GRACE: Duration = Duration::from_secs(3);
/// How often the wait for a thread of the public port is measured, and a drain is looked at.
pub(crate) const SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// How often free space is measured. Blobs are counted as they are written, so only the log, history
/// and other programs can surprise a node between two measurements.
pub(crate) const DISK_MEASURE_INTERVAL: Duration = Duration::from_millis(200);
/// When an idle disk thread ends. They take work in turn, so under tokio's ten seconds a trickle
/// keeps them all, and their heaps.
pub(crate) const IDLE_DISK_THREAD: Duration = Duration::from_millis(500);
/// A segment is sealed at this age, however short it is, since space comes back a segment at a time.
pub(crate) const SEGMENT_AGE: Duration = Duration::from_secs(30);
/// Most blobs are written, used and pruned within this time, and are never worth reading back.
pub(crate) const SCRUB_AGE: Duration = Duration::from_secs(30);
/// How long the file of a removed segment waits to be written over. Sweeps free them in bursts.
pub(crate) const SPARE_LIFETIME: Duration = Duration::from_secs(10);
/// How long the holes of a segment wait for the rest of it to die, so that it can be recycled.
pub(crate) const HOLE_DELAY: Duration = Duration::from_secs(20);
/// After a restart, a worker keeps all that it finds on its disk for this long on the lease clock,
/// from its first sweep. Its coordinator may just have restarted too.
pub(crate) const RETENTION_AFTER_RESTART: Span = Span::seconds(10);

// Several heartbeats in a row must be lost.
const _: () = assert!(WORKER_TIMEOUT.as_millis() >= 8 * HEARTBEAT_INTERVAL.as_millis());
// A coordinator takes one link for each name, so it must drop a dead one before the worker redials.
const _: () = assert!(COORDINATOR_TIMEOUT.as_millis() > 2 * WORKER_TIMEOUT.as_millis());
// A drain outlasts one failed attempt to dial.
const _: () =
    assert!(DRAIN_GRACE.as_millis() > CONNECT_TIMEOUT.as_millis() + REDIAL_INTERVAL.as_millis());
