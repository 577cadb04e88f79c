//! Keeps the log for a follower whose bytes are still on their way.
//!
//! Otherwise a snapshot that takes longer to send than the log is kept would be followed by another,
//! for ever.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::LogId;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// This bridges the gap between two slow calls, with a few that fail between them.
const LAPSES_AFTER: Duration = Duration::from_secs(15);
/// How far the log may grow in one reprieve, so that a follower that never gains on it fills no disk.
const MOST_GROWTH_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Reprieve(Mutex<State>);

#[derive(Default)]
struct State {
    until: Option<Instant>,
    growth_bytes: usize,
    /// The last entry that Raft has been told to drop.
    let_go: Option<LogId>,
}

impl Reprieve {
    /// Keeps the log after `entry` for as long as this is awaited. Returns if it is let go even so.
    pub(super) async fn keep_after(&self, entry: Option<LogId>) {
        while self.0.lock().let_go <= entry {
            self.0.lock().until = Some(Instant::now() + LAPSES_AFTER);
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    pub(super) fn note_applied(&self, weight: usize) {
        let mut state = self.0.lock();
        if state.until.is_some() {
            state.growth_bytes += weight;
        }
    }

    /// Whether the log may be dropped `through` that entry. If so, the caller must drop it.
    pub(crate) fn claim_purge(&self, through: LogId) -> bool {
        let mut state = self.0.lock();
        let is_over = state.until < Some(Instant::now()) || state.growth_bytes > MOST_GROWTH_BYTES;
        if is_over {
            *state = State { let_go: Some(through), ..State::default() };
        }
        is_over
    }
}
