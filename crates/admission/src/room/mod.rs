//! The memory for answers, which is taken before the read and kept until the answer has left.
//!
//! Each class has one [`MemoryBudget`]. Whoever asks for least goes first, and nobody takes more than half of
//! what is free, so long answers leave space for short ones. While anybody waits, the sweep dismisses
//! the connections that do not take their answers away.

pub(crate) mod share;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Class;

/// How long a connection may fall behind with its answers, while others wait for their room.
const TIMEOUT: Duration = Duration::from_secs(2);
/// It keeps up if it would take them all in this time: a MiB a second, for the largest leaf.
const TIME_TO_TAKE: Duration = Duration::from_secs(64);

/// A place in the queue: all that the connection asks for, and the order of coming.
type Ticket = (u64, u64);

pub(crate) struct MemoryBudget {
    size: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    taken: u64,
    /// What those in the queue ask for.
    wanted: u64,
    tickets: u64,
    queue: BTreeMap<Ticket, Arc<Notify>>,
}

impl State {
    fn wake_first(&self) {
        self.queue.values().take(1).for_each(|waiter| waiter.notify_one());
    }
}

impl MemoryBudget {
    /// Half of a class's `memory`. The rest is for its calls and uploads.
    pub(crate) fn within(memory: u64) -> MemoryBudget {
        MemoryBudget { size: memory / 2, state: Mutex::default() }
    }

    /// What an answer of so many `bytes` counts as. One that is too long for the room thus leaves
    /// space for short ones, and none for another of its kind.
    fn weight(&self, bytes: u64) -> u64 {
        bytes.min(self.size / 5 * 2)
    }

    /// How much would have to be given back for the whole queue to be served.
    pub(crate) fn shortage(&self) -> u64 {
        let State { taken, wanted, .. } = *self.state.lock();
        (taken + 2 * wanted).saturating_sub(self.size).min(2 * wanted)
    }
}

/// What one connection has in the rooms, and how well it keeps up.
pub(crate) struct Backlog {
    /// What it has or waits for.
    asked: u64,
    /// The part of that whose answers have been made, in each room: a connection may change class.
    made: [u64; 2],
    due_at: Instant,
}

impl Backlog {
    pub(crate) fn new() -> Backlog {
        Backlog { asked: 0, made: [0; 2], due_at: Instant::now() }
    }

    pub(crate) fn made(&self) -> u64 {
        self.made.iter().sum()
    }

    /// What it has in the room of `class`, if it has anything there and has fallen behind.
    pub(crate) fn overdue(&self, class: Class, now: Instant) -> Option<u64> {
        Some(self.made[class as usize]).filter(|made| *made > 0 && self.due_at < now)
    }

    pub(crate) fn note_sent(&mut self, bytes: u64) {
        if self.made() > 0 {
            let earned = TIME_TO_TAKE.mul_f64(bytes as f64 / self.made() as f64);
            let now = Instant::now();
            self.due_at = (self.due_at.max(now) + earned).min(now + TIMEOUT);
        }
    }
}
