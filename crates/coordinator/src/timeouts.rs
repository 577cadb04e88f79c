//! How long a coordinator waits for things. The market's own times are in its `Rules`.

use std::time::Duration;

use coppice_protocol::{MAX_SLOWDOWN, PULSE};

const fn is_less(short: Duration, long: Duration) -> bool {
    short.as_nanos() < long.as_nanos()
}

// Uploads.

/// A vote that is ready within this time needs no receipt before it.
pub(crate) const RECEIPT_DELAY: Duration = Duration::from_millis(50);
/// How long after a proof's arrival its holder expects a majority's receipts in the log.
pub(crate) const RECEIPTS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after its own vote a holder expects the decision, plus twice the time that its vote took.
pub(crate) const DECISION_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause before a vote is offered again to a stream whose queue is full.
pub(crate) const VOTE_RETRY: Duration = Duration::from_millis(100);
/// The first pause before a holder asks for votes again, or repeats a check that failed. It doubles.
pub(crate) const UPLOAD_RETRY: Duration = Duration::from_secs(1);
pub(crate) const LONGEST_UPLOAD_RETRY: Duration = Duration::from_secs(8);
/// Short copies for one peer leave in groups, at most this often.
pub(crate) const COPY_GROUP_INTERVAL: Duration = Duration::from_millis(2);
/// A peer that takes longer than this over a copy of a proof is asked last for a while.
pub(crate) const SLOW_COPY: Duration = Duration::from_millis(400);
/// That while.
pub(crate) const SUSPICION: Duration = Duration::from_secs(1);
/// How long a coordinator that is behind holds a peer's copies while it catches up.
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a peer is given to answer for a copy. A batch's answer follows its check and its vote.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the other peers are given once a majority has answered without agreeing.
pub(crate) const LAST_ANSWERS_TIMEOUT: Duration = Duration::from_secs(5);

const _: () = assert!(is_less(RECEIPT_DELAY, DECISION_TIMEOUT));
const _: () = assert!(is_less(SLOW_COPY, DECISION_TIMEOUT));
const _: () = assert!(is_less(CATCH_UP_TIMEOUT, LAST_ANSWERS_TIMEOUT));
const _: () = assert!(is_less(LAST_ANSWERS_TIMEOUT, COPY_TIMEOUT));

// Workers.

/// How often each member is asked for its workers.
pub(crate) const DIRECTORY_INTERVAL: Duration = Duration::from_millis(500);
/// A worker that takes longer than this over a sweep is taken to hold what it last said.
pub(crate) const SWEEP_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the list of revoked workers is read again, for each link.
pub(crate) const REVOCATION_INTERVAL: Duration = Duration::from_secs(1);

// The stream, and censorship.

/// Between two proposals of the same segment.
pub(crate) const PROPOSAL_RETRY: Duration = Duration::from_millis(20);
/// How often the watchdog looks at what is unlogged.
pub(crate) const WATCHDOG_TICK: Duration = Duration::from_millis(250);
/// A segment that is unlogged for this long is sent to every member, and again at this interval.
/// An election usually takes less.
pub(crate) const BROADCAST_AFTER: Duration = Duration::from_secs(1);
/// A member waits this long before it proposes another's segment. Every member does so, and a log
/// that is only slow would otherwise carry each segment once for each of them.
pub(crate) const RELAY_AFTER: Duration = Duration::from_secs(2);
/// A member complains about a leader that leaves its proposal unlogged for this long.
pub(crate) const COMPLAIN_AFTER: Duration = Duration::from_secs(6);
/// The log is slow at this node if an entry takes longer than this from being written to being applied.
pub(crate) const SLOW_LOG: Duration = Duration::from_secs(1);
/// While the log is slow, the three times from `BROADCAST_AFTER` on are this many times longer.
pub(crate) const SLOW_LOG_FACTOR: u32 = 10;
/// A censor is deposed within this time: see `docs/guarantees.md`.
const CENSOR_DEPOSED_WITHIN: Duration = Duration::from_secs(15);

const _: () = {
    assert!(WATCHDOG_TICK.as_millis() * 2 <= BROADCAST_AFTER.as_millis());
    assert!(SLOW_LOG.as_millis() * 4 <= COMPLAIN_AFTER.as_millis());
    assert!(is_less(
        coppice_consensus::MAX_ELECTION_TIMEOUT,
        BROADCAST_AFTER.saturating_add(RELAY_AFTER)
    ));
    // One broadcast may be lost, and 4 s are left for an election that takes a second try.
    let complaint =
        2 * BROADCAST_AFTER.as_millis() + RELAY_AFTER.as_millis() + COMPLAIN_AFTER.as_millis();
    assert!(complaint + 4_000 < CENSOR_DEPOSED_WITHIN.as_millis());
};

// Readings of the clock, and service.

/// How long a reading may stay uncommitted before clients are sent elsewhere. An election and the
/// backlog behind it fit with room to spare, or the loss of a leader would hang up on every prover.
pub(crate) const MIN_SERVICE_TIMEOUT: Duration = Duration::from_millis(2_500);
/// The most that this grows to while the log is slow.
pub(crate) const MAX_SERVICE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node whose next reading is this overdue, by a majority's time, sends its readers elsewhere.
pub(crate) const MAX_READER_LAG: Duration = Duration::from_millis(600);
/// The pause after a reading that the market refused.
pub(crate) const READING_RETRY: Duration = Duration::from_millis(20);
/// After an outage the market's time takes three rounds of readings to step. A node waits up to this
/// long for that before it serves again, so that no overdue batch is final without its late mark.
pub(crate) const CLOCK_STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// What a busy machine may add to a heartbeat's journey, however fast the market's time runs.
pub(crate) const HEARTBEAT_SLACK: Duration = Duration::from_millis(100);
/// How often replicas compare digests.
pub(crate) const DIGEST_INTERVAL: Duration = Duration::from_millis(500);
/// How long a peer's digest is waited for.
pub(crate) const DIGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a leader that is stopping tries to pass the lead on.
pub(crate) const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);

const _: () = {
    assert!(is_less(
        coppice_consensus::MAX_ELECTION_TIMEOUT.saturating_mul(2),
        MIN_SERVICE_TIMEOUT
    ));
    assert!(is_less(MAX_READER_LAG, MIN_SERVICE_TIMEOUT));
    assert!(is_less(MIN_SERVICE_TIMEOUT, MAX_SERVICE_TIMEOUT));
    assert!(is_less(CLOCK_STEP_TIMEOUT, MIN_SERVICE_TIMEOUT));
};

// Overload.

/// The queue delay to settle at. Above it, a node asks for fewer offers.
pub(crate) const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// If claims take this long though the queues here are short, it is the provers that lack CPU.
pub(crate) const SLOW_CLAIM: Duration = Duration::from_secs(2);
/// How often the wait for a turn on a runtime's threads is measured.
pub(crate) const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// For how long the quickest commit is taken for what the network and the disks need anyway.
pub(crate) const COMMIT_BASELINE_WINDOW: Duration = Duration::from_secs(30);
/// The least time between two warnings of an overload.
pub(crate) const OVERLOAD_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Heartbeats slow down once the queues have been long for this long. A hiccup is not worth a minute
/// of slower failovers.
pub(crate) const SLOWDOWN_ONSET: Duration = Duration::from_secs(2);
/// For how long the queues must then stay short. It is the slowdown itself that shortens them.
pub(crate) const SLOWDOWN_HOLD: Duration = Duration::from_secs(60);
/// By when every prover has heard of a quicker tempo, and has sent a heartbeat at it.
pub(crate) const SLOWDOWN_NOTICE: Duration = PULSE.saturating_mul(2 * MAX_SLOWDOWN);

const _: () = {
    assert!(is_less(QUEUE_SAMPLE_INTERVAL, TARGET_QUEUE_DELAY));
    // Offers slow down well before a slow log makes holders ask for more copies, or members relay.
    assert!(is_less(TARGET_QUEUE_DELAY, DECISION_TIMEOUT));
    assert!(is_less(TARGET_QUEUE_DELAY.saturating_mul(3), BROADCAST_AFTER));
    assert!(is_less(SLOWDOWN_NOTICE, SLOWDOWN_HOLD));
};

// Clients.

/// How long a stream may take to say who it is from.
pub(crate) const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an upload may stay silent while it holds memory.
pub(crate) const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a member may take to receive and sync the largest program, and to have its vote logged.
pub(crate) const PROGRAM_VOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a peer may take to vote on a declaration: a backend's deadline, and a round trip.
pub(crate) const DECLARATION_VOTE_TIMEOUT: Duration = Duration::from_secs(11);
/// How long a batch waits for the market's time to step to its seal. That is thirty rounds of readings.
/// If the time has not stepped by then, this node's clock is the wrong one.
pub(crate) const SEAL_TIME_TIMEOUT: Duration = Duration::from_secs(3);
/// How often it looks meanwhile.
pub(crate) const SEAL_TIME_POLL: Duration = Duration::from_millis(20);
/// How long a stream with no news stays silent. Thousands are idle at once, so not much less than
/// is promised.
pub(crate) const WORK_PULSE_INTERVAL: Duration = PULSE.saturating_sub(Duration::from_millis(200));
/// How often a stream looks at its tree.
pub(crate) const TREE_POLL_INTERVAL: Duration = PULSE.checked_div(4).expect("four is not zero");
/// A reader that finds nothing for itself looks again no sooner than this.
pub(crate) const READER_REST: Duration = Duration::from_millis(2);
/// Many readers rest longer, so that all of them together look only 5,000 times a second.
pub(crate) const REST_PER_READER: Duration = Duration::from_micros(200);
/// For how long the members' statuses are reused.
pub(crate) const STATUS_CACHE_LIFETIME: Duration = Duration::from_millis(500);
/// How long a member's status is waited for.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

const _: () = {
    assert!(is_less(CLOCK_STEP_TIMEOUT, SEAL_TIME_TIMEOUT));
    assert!(is_less(WORK_PULSE_INTERVAL, PULSE));
};

// Peers and membership.

/// For TCP and TLS together, which take a round trip each.
pub(crate) const PEER_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a connection to a peer is pinged.
pub(crate) const OUTGOING_PING_INTERVAL: Duration = Duration::from_secs(1);
/// How long its answer may take, in each lane. A ping queues behind the lane's data.
pub(crate) const LOG_PING_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const PROOFS_PING_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const BULK_PING_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a peer's connection to this node is pinged, so that a dead one is closed.
pub(crate) const INCOMING_PING_INTERVAL: Duration = Duration::from_secs(30);
/// How often each task of a change of members looks at the market.
pub(crate) const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a peer's word on the membership is waited for, and the pause between rounds once an era is confirmed.
pub(crate) const STANDING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between rounds while the boot gate waits for them.
pub(crate) const STANDING_RETRY: Duration = Duration::from_millis(100);
/// The market soon forgets that a node was ready, so it is told again and again.
pub(crate) const READINESS_INTERVAL: Duration = Duration::from_millis(500);
/// A cold start waits for every learner, so a newcomer that is silent for this long stops being one
/// until it is heard again.
pub(crate) const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a removed member stays up. A client that knows no other needs a moment to ask for its successors.
pub(crate) const RETIREMENT_DELAY: Duration = Duration::from_secs(3);

const _: () = {
    assert!(is_less(OUTGOING_PING_INTERVAL, INCOMING_PING_INTERVAL));
    // A dead connection is replaced while a copy can still be sent again.
    assert!(is_less(OUTGOING_PING_INTERVAL.saturating_add(BULK_PING_TIMEOUT), COPY_TIMEOUT));
    assert!(is_less(MEMBERSHIP_POLL_INTERVAL, READINESS_INTERVAL));
    assert!(is_less(STANDING_RETRY, STANDING_INTERVAL));
    assert!(is_less(PEER_CONNECT_TIMEOUT.saturating_add(STANDING_INTERVAL), NEWCOMER_TIMEOUT));
};

// Storage and repair.

/// A peer that has not answered a short request by now may be frozen, so another is asked as well.
pub(crate) const STORAGE_HEDGE_AFTER: Duration = Duration::from_millis(100);
/// How long peers' copies of one piece of history are waited for.
pub(crate) const CORROBORATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a peer is given to say that it has synced history. A slow disk needs that long.
pub(crate) const HISTORY_SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before it is asked again.
pub(crate) const HISTORY_SYNC_RETRY: Duration = Duration::from_millis(200);
/// How often the archive looks for what it lacks.
pub(crate) const ARCHIVE_INTERVAL: Duration = Duration::from_millis(250);
/// How long the archive waits for its peers' answers.
pub(crate) const ARCHIVE_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often gaps in history are fetched from peers.
pub(crate) const RECONCILE_INTERVAL: Duration = Duration::from_millis(500);
/// How often a node counts what it lacks.
pub(crate) const HISTORY_SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// The pause between two passes over the blobs, which are read at 4 MB a second at most.
pub(crate) const BLOB_SCRUB_PAUSE: Duration = Duration::from_secs(30);
/// The pause between two steps of a pass over history.
pub(crate) const HISTORY_SCRUB_STEP: Duration = Duration::from_millis(100);
/// The pause between two such passes.
pub(crate) const HISTORY_SCRUB_PAUSE: Duration = Duration::from_secs(600);
/// The least time between two flushes of an idle history store.
pub(crate) const IDLE_FLUSH_AFTER: Duration = Duration::from_secs(5);
/// How often free memory is given back to the system.
pub(crate) const TRIM_INTERVAL: Duration = Duration::from_secs(5);
/// Tokio cannot be asked for a particular thread. One that lingers leaves the next task to another.
pub(crate) const TRIM_LINGER: Duration = Duration::from_millis(2);

const _: () = {
    assert!(is_less(STORAGE_HEDGE_AFTER, CORROBORATION_TIMEOUT));
    assert!(is_less(HISTORY_SYNC_RETRY, HISTORY_SYNC_TIMEOUT));
};
