//! The memory for answers, which is taken before the read and kept until the answer has left.
//!
//! Each class has one [`Room`]. Whoever asks for least goes first, and nobody takes more than half of
//! what is free, so long answers leave space for short ones. While anybody waits, the sweep dismisses
//! the connections that do not take their answers away.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{Class, Visitor};

/// How long a connection may fall behind with its answers, while others wait for their room.
const PATIENCE: Duration = Duration::from_secs(2);
/// It keeps up if it would take them all in this time: a MiB a second, for the largest leaf.
const TIME_TO_TAKE: Duration = Duration::from_secs(64);

/// A place in the queue: all that the connection asks for, and the order of coming.
type Ticket = (u64, u64);

pub(crate) struct Room {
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

impl Room {
    /// Half of a class's `memory`. The rest is for its calls and uploads.
    pub(crate) fn within(memory: u64) -> Room {
        Room { size: memory / 2, state: Mutex::default() }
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
            self.due_at = (self.due_at.max(now) + earned).min(now + PATIENCE);
        }
    }
}

/// One answer's part of a room, until this is dropped.
pub struct Share {
    visitor: Arc<Visitor>,
    class: Class,
    bytes: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued(Ticket),
    Reading,
    Made,
}

impl Share {
    /// Waits for so many `bytes`.
    pub(crate) async fn take(visitor: &Arc<Visitor>, bytes: u64) -> Share {
        let (class, call) = (visitor.class(), Arc::new(Notify::new()));
        let room = visitor.room(class);
        let ticket = {
            let (mut backlog, mut state) = (visitor.backlog.lock(), room.state.lock());
            backlog.asked += bytes;
            state.wanted += room.weight(bytes);
            state.tickets += 1;
            let ticket = (backlog.asked, state.tickets);
            state.queue.insert(ticket, call.clone());
            ticket
        };
        let stage = Stage::Queued(ticket);
        let mut share = Share { visitor: visitor.clone(), class, bytes, stage };
        while !share.enter(ticket) {
            call.notified().await;
        }
        share
    }

    fn enter(&mut self, ticket: Ticket) -> bool {
        let room = self.visitor.room(self.class);
        let mut state = room.state.lock();
        let weight = room.weight(self.bytes);
        let fits = state.taken + 2 * weight <= room.size;
        let may_enter = fits && state.queue.keys().next() == Some(&ticket);
        if may_enter {
            state.queue.remove(&ticket);
            state.wanted -= weight;
            state.taken += weight;
            state.wake_first();
            self.stage = Stage::Reading;
        }
        may_enter
    }

    /// Notes that the answer has been made, and takes so many `bytes`. Now it is the client's move.
    pub fn fill(&mut self, bytes: u64) {
        let mut backlog = self.visitor.backlog.lock();
        if backlog.made() == 0 {
            backlog.due_at = Instant::now() + PATIENCE;
        }
        let counted = if self.stage == Stage::Made { self.bytes } else { 0 };
        let made = &mut backlog.made[self.class as usize];
        *made = *made - counted + bytes;
        backlog.asked = backlog.asked - self.bytes + bytes;
        let room = self.visitor.room(self.class);
        let mut state = room.state.lock();
        state.taken = state.taken - room.weight(self.bytes) + room.weight(bytes);
        state.wake_first();
        (self.bytes, self.stage) = (bytes, Stage::Made);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut backlog = self.visitor.backlog.lock();
        backlog.asked -= self.bytes;
        if self.stage == Stage::Made {
            backlog.made[self.class as usize] -= self.bytes;
        }
        let room = self.visitor.room(self.class);
        let mut state = room.state.lock();
        if let Stage::Queued(ticket) = self.stage {
            state.queue.remove(&ticket);
            state.wanted -= room.weight(self.bytes);
        } else {
            state.taken -= room.weight(self.bytes);
        }
        state.wake_first();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};
    use tokio::time::advance;

    use super::super::Door;
    use super::*;
    use crate::Limits;

    /// A door whose strangers have a room of 1,000 bytes.
    fn strangers<const COUNT: usize>() -> (Arc<Door>, [Arc<Visitor>; COUNT]) {
        let door = Door::new(Limits { stranger_memory: 2_000, ..Limits::default() });
        let enter = |_| door.lobby.lock().enter(&door, [10, 0, 0, 1].into()).unwrap();
        let visitors = std::array::from_fn(enter);
        (door, visitors)
    }

    fn answer(visitor: &Arc<Visitor>, bytes: u64) -> Share {
        let mut share = Share::take(visitor, bytes).now_or_never().expect("there is room");
        share.fill(bytes);
        share
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_answer_waits_for_room_and_a_short_one_passes_it() {
        let (_door, [first, second, third]) = strangers();
        let unread = answer(&first, 400);
        let mut long = Box::pin(Share::take(&second, 400));
        assert!(poll!(&mut long).is_pending());
        let _short = answer(&third, 100);
        drop(unread);
        assert!(poll!(&mut long).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_longer_than_the_room_keeps_out_only_its_like() {
        let (_door, [first, second, third]) = strangers();
        let _unread = answer(&first, 1_500);
        assert!(Share::take(&second, 1_500).now_or_never().is_none());
        answer(&third, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_is_dismissed_once_another_waits_and_a_steady_one_never() {
        let (door, [steady, trickling, late]) = strangers();
        let _calls = [&steady, &trickling, &late].map(|visitor| visitor.hold(1));
        let _answers = [answer(&steady, 320), answer(&trickling, 320)];
        let pass = async |seconds| {
            for _ in 0..seconds {
                steady.note_sent(6);
                trickling.note_sent(1);
                advance(Duration::from_secs(1)).await;
                door.sweep();
            }
            [&steady, &trickling, &late].map(|visitor| visitor.dismissal.is_cancelled())
        };
        assert_eq!(pass(30).await, [false; 3]);
        let mut waiting = Box::pin(Share::take(&late, 500));
        assert!(poll!(&mut waiting).is_pending());
        assert_eq!(pass(30).await, [false, true, false]);
    }
}
