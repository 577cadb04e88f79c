//! The entries after which the whole market is digested, on a copy and off the log's thread.
//!
//! Which entries those are depends only on the log, so all replicas digest the same states.

use std::sync::Arc;

use coppice_market::{Command, LeaseTime, Market, Span};
use coppice_pages::Page;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Replica;
use crate::machine::ThreadPool;

/// On the lease clock. It bounds how long damage stays unnoticed in a page that nobody reads.
const PERIOD: Span = Span::seconds(5);
/// A node that needs a peer's snapshot has been silent for longer, since the log keeps 10 s of entries.
const LONG_SILENCE: Span = Span::seconds(2);

/// Why an entry is a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    Periodic,
    /// A member may have loaded a snapshot, and answers nothing until it has compared a checkpoint.
    Return,
}

impl Occasion {
    /// For an entry that has moved the lease clock from `before` to `now`.
    pub(super) fn of(before: LeaseTime, now: LeaseTime, has_return: bool) -> Option<Occasion> {
        let is_periodic = before.0 / PERIOD.0 != now.0 / PERIOD.0;
        is_periodic.then_some(Occasion::Periodic).or(has_return.then_some(Occasion::Return))
    }
}

/// Whether `command` would be a member's first reading after its start, or after a long silence.
pub(super) fn is_return(command: &Command, market: &Market) -> bool {
    let Command::Reading(reading) = command else { return false };
    market.coordinator(reading.coordinator).is_some_and(|last| {
        last.next_serial == reading.serial
            && (last.boot != Some(reading.boot)
                || market.silence(reading.coordinator) > LONG_SILENCE)
    })
}

struct Checkpoint {
    index: u64,
    occasion: Occasion,
    market: Page<Market>,
}

/// The checkpoints that have yet to be digested.
#[derive(Default)]
pub(super) struct Checkpoints {
    /// Oldest first, and at most one for each occasion. A replica that is catching up skips the others.
    waiting: Mutex<Vec<Checkpoint>>,
    added: Notify,
}

impl Checkpoints {
    pub(super) fn add(&self, index: u64, occasion: Occasion, market: Page<Market>) {
        let mut waiting = self.waiting.lock();
        waiting.retain(|it| it.occasion == Occasion::Periodic && occasion == Occasion::Return);
        waiting.push(Checkpoint { index, occasion, market });
        self.added.notify_one();
    }

    fn take_oldest(&self) -> Option<Checkpoint> {
        let mut waiting = self.waiting.lock();
        (!waiting.is_empty()).then(|| waiting.remove(0))
    }
}

impl Replica {
    /// Digests checkpoints for ever, one at a time. That also checks every page.
    pub(crate) async fn digest_checkpoints(self: Arc<Self>, pool: ThreadPool) {
        loop {
            while let Some(Checkpoint { index, occasion, market }) = self.checkpoints.take_oldest()
            {
                let replica = self.clone();
                let digest = pool.run(move || replica.checked(&market).digest()).await;
                self.trail.lock().note_state(index, occasion, digest);
                self.checkpoint.send_replace(index);
                self.states.want(index);
            }
            self.checkpoints.added.notified().await;
        }
    }
}
