//! The timeouts of elections and of calls between replicas, and how they relate.
//!
//! The election timeout is measured, by [`crate::election`], within the bounds given here. No other
//! timeout is derived from it. None of them bears on safety, since no read relies on a lease.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

// The network that these values are chosen for.

/// The longest round trip between two members. Longer ones work once they have been measured.
const LONGEST_ROUND_TRIP: Duration = millis(200);
/// TCP resends a lost segment this long after its acknowledgement was due (Linux's `TCP_RTO_MIN`).
pub(crate) const RETRANSMISSION_DELAY: Duration = millis(200);
/// A call on the longest link that loses one segment.
const CALL_WITH_ONE_LOSS: Duration =
    LONGEST_ROUND_TRIP.saturating_mul(2).saturating_add(RETRANSMISSION_DELAY);

// Failure detection.

/// The least time between heartbeats. Only one is in flight, so a longer round trip sets the pace.
pub(crate) const HEARTBEAT_INTERVAL: Duration = millis(40);
/// The step in which a leader's silence is counted.
pub(crate) const TICK: Duration = millis(10);
/// The mean heartbeat gap that is assumed of a new leader, until measurements replace it.
pub(crate) const INITIAL_HEARTBEAT_GAP: Duration = millis(250);
/// How fast the longest heartbeat gap is forgotten. Stalls of a starved machine recur within this.
pub(crate) const PEAK_GAP_HALF_LIFE: Duration = millis(20_000);
/// The most that the election timeout grows to. A longer gap is an outage, and is not a sample.
pub const MAX_ELECTION_TIMEOUT: Duration = millis(1_200);
/// A leader that no majority has acknowledged for this long takes no writes, and tells its followers.
pub(crate) const QUORUM_TIMEOUT: Duration = millis(1_000);

// Elections.

/// The pause between pre-votes to one voter. It is an eighth of the time spent asking, within these.
pub(crate) const MIN_PRE_VOTE_PAUSE: Duration = millis(10);
pub(crate) const MAX_PRE_VOTE_PAUSE: Duration = millis(160);
/// A candidate gets one election timeout to win, doubled after each failed term, up to this.
pub(crate) const MAX_CAMPAIGN_TIMEOUT: Duration = millis(2_400);
/// How long [`Replica::suspect_leader`](crate::Replica::suspect_leader) lasts after its last call.
pub const SUSPICION: Duration = millis(30_000);
/// After this long with no leader, a node votes for or follows even a suspect, which may have the only full log.
pub(crate) const SUSPICION_WAIVER: Duration = millis(3_000);

// Proposals and reads.

/// The longest that a proposal or a read is kept waiting.
pub(crate) const REQUEST_TIMEOUT: Duration = millis(5_000);
/// One attempt at the leader. A request that is lost on a healthy link gets a second.
pub(crate) const ATTEMPT_TIMEOUT: Duration = millis(2_500);
/// After this long with no leader in the status, callers are refused at once, to try another node.
pub(crate) const NO_LEADER_TIMEOUT: Duration = millis(1_500);
/// The pause after a refusal, before the same leader is asked again.
pub(crate) const RETRY_PAUSE: Duration = millis(20);
/// The least time between two bundles grows by this much for each that is in flight.
pub(crate) const GAP_PER_BUNDLE_IN_FLIGHT: Duration = millis(6);
/// The unhurried wait for twice as long as the last bundle took, which on a quiet log is next to
/// nothing, and never for longer than this.
pub(crate) const LONGEST_LINGER: Duration = millis(40);

// Other calls between replicas.

/// A heartbeat, a vote or a probe.
pub(crate) const CONTROL_TIMEOUT: Duration = millis(1_000);
/// An append with entries, which waits for the follower's disk.
pub(crate) const APPEND_TIMEOUT: Duration = millis(3_000);
/// How long an append waits for an earlier one that it has overtaken.
pub(crate) const REORDER_TIMEOUT: Duration = millis(500);
/// One piece of a snapshot.
pub(crate) const SNAPSHOT_PIECE_TIMEOUT: Duration = millis(5_000);
/// What each piece adds to the time for saving and decoding the whole: as little as 10 MB a second.
pub(crate) const SNAPSHOT_INSTALL_PER_PIECE: Duration = millis(100);
/// A new member's catching up, which may take a large snapshot.
pub(crate) const CATCH_UP_TIMEOUT: Duration = millis(120_000);
/// The pause between the boot gate's rounds of probes.
pub(crate) const PROBE_PAUSE: Duration = millis(50);
/// The same once Raft runs, where a round may interrupt an election.
pub(crate) const RESURVEY_PAUSE: Duration = millis(300);

// Forks.

/// How long a fork is reported after its last message: long enough for an alert to reach a person.
pub(crate) const FORK_REPORTED_FOR: Duration = millis(600_000);
/// How long its sender is neither followed nor voted for. Its heartbeats may show no contradiction,
/// and would keep the others from electing a leader. A fork that goes on renews this.
pub(crate) const FORK_SHUT_OUT_FOR: Duration = millis(10_000);

// The disk.

/// Just long enough to take in the writes that queued during the last sync. With no time at all,
/// raft-log syncs each by itself, so a slow disk falls ever further behind and then blocks Raft.
pub(crate) const SYNC_BATCH_DELAY: Duration = Duration::from_micros(50);
/// Between closing two deleted log files, which is when their space is freed.
pub(crate) const FILE_FREEING_PAUSE: Duration = millis(100);
/// How often a snapshot is taken, unless the log grows fast enough to need one sooner.
pub(crate) const SNAPSHOT_INTERVAL: Duration = millis(10_000);

// The status.

/// Raft's figures change with every entry, so they are read at most this often.
pub(crate) const STATUS_PAUSE: Duration = millis(10);
/// A leader's silence changes nothing in Raft's figures, so they are read at least this often.
pub(crate) const STATUS_REFRESH: Duration = millis(100);

const fn is_less(short: Duration, long: Duration) -> bool {
    short.as_nanos() < long.as_nanos()
}

const _: () = {
    assert!(is_less(TICK.saturating_mul(2), HEARTBEAT_INTERVAL));
    assert!(is_less(LONGEST_ROUND_TRIP, INITIAL_HEARTBEAT_GAP));
    // One lost segment fails no call, and costs no leader its followers.
    assert!(is_less(CALL_WITH_ONE_LOSS, CONTROL_TIMEOUT));
    assert!(is_less(CALL_WITH_ONE_LOSS, MAX_ELECTION_TIMEOUT));
    // An acknowledgement dates from when its heartbeat was sent, one round trip before the next.
    assert!(is_less(CALL_WITH_ONE_LOSS.saturating_add(LONGEST_ROUND_TRIP), QUORUM_TIMEOUT));
    // A suspect is not voted for while the first campaign against it may still succeed.
    assert!(is_less(MAX_ELECTION_TIMEOUT.saturating_mul(2), SUSPICION_WAIVER));
    assert!(is_less(SUSPICION_WAIVER, SUSPICION));
    // Callers are held through an election: a pre-vote, a vote and a heartbeat.
    assert!(is_less(LONGEST_ROUND_TRIP.saturating_mul(3), NO_LEADER_TIMEOUT));
    assert!(is_less(MAX_ELECTION_TIMEOUT.saturating_add(NO_LEADER_TIMEOUT), REQUEST_TIMEOUT));
    assert!(!is_less(REQUEST_TIMEOUT, ATTEMPT_TIMEOUT.saturating_mul(2)));
    // The others can elect a leader while the sender of a fork is shut out.
    assert!(is_less(MAX_ELECTION_TIMEOUT.saturating_add(MAX_CAMPAIGN_TIMEOUT), FORK_SHUT_OUT_FOR));
    assert!(is_less(FORK_SHUT_OUT_FOR, FORK_REPORTED_FOR));
    assert!(is_less(GAP_PER_BUNDLE_IN_FLIGHT, LONGEST_LINGER));
    assert!(is_less(REORDER_TIMEOUT, APPEND_TIMEOUT));
};
