//! How a connection waits for a part of a room, and gives that part back.

use std::sync::Arc;

use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::{TIMEOUT, Ticket};
use crate::{Class, Visitor};

/// What one long read by a stranger counts as, of those.
const STRANGER_READ_WEIGHT: u32 = 16;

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
    async fn take(visitor: &Arc<Visitor>, bytes: u64) -> Share {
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
            backlog.due_at = Instant::now() + TIMEOUT;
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

impl Visitor {
    /// Waits until it may do a read whose answer takes so many `bytes`. Such a read can only be
    /// charged afterwards, so few run at once.
    pub async fn turn_to_read(self: &Arc<Self>, bytes: u64) -> Turn {
        let is_stranger = self.class() == Class::Stranger;
        let weight = if is_stranger { STRANGER_READ_WEIGHT } else { 1 };
        let own = self.long_reads.clone().acquire_many_owned(weight).await.ok();
        self.charge(0).await;
        let share = Share::take(self, bytes).await;
        let common = match is_stranger {
            true => self.port.long_reads.clone().acquire_owned().await.ok(),
            false => None,
        };
        Turn { share, _permits: [own, common] }
    }
}

/// The right to do one long read.
pub struct Turn {
    share: Share,
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl Turn {
    /// Lets the next read begin, and keeps the room for an answer of so many `bytes`.
    pub fn end(mut self, bytes: u64) -> Share {
        self.share.fill(bytes);
        self.share
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, poll};
    use tokio::time::advance;

    use super::*;
    use crate::{Limits, Port};

    /// A port whose strangers have a room of 1,000 bytes.
    fn strangers<const COUNT: usize>() -> (Arc<Port>, [Arc<Visitor>; COUNT]) {
        let port = Port::new(Limits { stranger_memory: 2_000, ..Limits::default() });
        let enter = |_| port.table.lock().enter(&port, [10, 0, 0, 1].into()).unwrap();
        let visitors = std::array::from_fn(enter);
        (port, visitors)
    }

    fn answer(visitor: &Arc<Visitor>, bytes: u64) -> Share {
        let mut share = Share::take(visitor, bytes).now_or_never().expect("there is room");
        share.fill(bytes);
        share
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_answer_waits_for_room_and_a_short_one_passes_it() {
        let (_port, [first, second, third]) = strangers();
        let unread = answer(&first, 400);
        let mut long = Box::pin(Share::take(&second, 400));
        assert!(poll!(&mut long).is_pending());
        let _short = answer(&third, 100);
        drop(unread);
        assert!(poll!(&mut long).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_longer_than_the_room_keeps_out_only_its_like() {
        let (_port, [first, second, third]) = strangers();
        let _unread = answer(&first, 1_500);
        assert!(Share::take(&second, 1_500).now_or_never().is_none());
        answer(&third, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stalls_is_dismissed_once_another_waits_and_a_steady_one_never() {
        let (port, [steady, trickling, late]) = strangers();
        let _calls = [&steady, &trickling, &late].map(|visitor| visitor.hold(1));
        let _answers = [answer(&steady, 320), answer(&trickling, 320)];
        let pass = async |seconds| {
            for _ in 0..seconds {
                steady.note_sent(6);
                trickling.note_sent(1);
                advance(Duration::from_secs(1)).await;
                port.sweep();
            }
            [&steady, &trickling, &late].map(|visitor| visitor.dismissal.is_cancelled())
        };
        assert_eq!(pass(30).await, [false; 3]);
        let mut waiting = Box::pin(Share::take(&late, 500));
        assert!(poll!(&mut waiting).is_pending());
        assert_eq!(pass(30).await, [false, true, false]);
    }
}
