//! What all uploads of one client share: how many bytes may be on their way, and whose turn it is.
//!
//! A coordinator drops an upload that is too slow, so a rollup keeps only a *window* of bytes on their way.
//! It is what the line has been seen to carry in [`QUEUE`], however many witnesses that is. A wait inside
//! the network is no wait on the line, and narrows the window only once an upload takes [`LONGEST_UPLOAD`] in all.
//!
//! A rollup's batches become final in order. So on a full line, a batch's witnesses are sent only
//! while no earlier batch of that rollup has any left to send. Other rollups never wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_proof::{BatchId, RollupName};
use tokio::sync::watch;
use tokio::time::Instant;

/// How long an upload may take on a full line. A coordinator waits 10 s for any upload, however slow.
pub(crate) const QUEUE: Duration = Duration::from_secs(3);
/// How long an upload may take with its wait in a busy network. After 8 s a copy would go to another coordinator.
const LONGEST_UPLOAD: Duration = Duration::from_secs(6);
/// A worker has room for 1 GiB of uploads. Each takes about six round trips, so at 150 ms this carries nearly
/// 900 MB a second, and a third of that if each takes 2.7 s.
const WIDEST_BYTES: u64 = 768 << 20;
/// A gateway with no worker has room for 256 MiB of one account's, and a busy client uses two.
const WIDEST_WITHOUT_WORKERS_BYTES: u64 = 512 << 20;
/// What the shortest upload counts as, which bounds the number of calls as well.
const LEAST_BYTES: u64 = 256 << 10;
/// The most by which the window is multiplied while one window's uploads end.
const FASTEST_GROWTH: f64 = 8.0;
/// A batch that must be final within this has no time to find out how wide the line is, so it starts with so many bytes.
pub(crate) const SHORT_DEADLINE: Duration = Duration::from_secs(30);
const HURRIED_BYTES: u64 = 64 << 20;

/// The state of a client's uploads.
#[derive(Debug, Default)]
pub(crate) struct UploadLine(watch::Sender<State>);

#[derive(Debug, Default)]
struct State {
    /// In bytes. A rollup with nothing on its way may send one witness of any size.
    window: u64,
    /// Whether an upload has ended. From then on, only uploads set the window.
    is_tried: bool,
    on_their_way: BTreeMap<RollupName, u64>,
    /// The batches that have witnesses left to send.
    queue: BTreeSet<BatchId>,
}

/// A batch's place in the queue. Dropping it lets the next batch send.
pub(crate) struct Place<'a> {
    line: &'a UploadLine,
    batch: BatchId,
}

/// One upload's part of the window, until it is dropped.
pub(crate) struct Room<'a> {
    line: &'a UploadLine,
    rollup: RollupName,
    bytes: u64,
    taken_at: Instant,
    /// The most that the window may grow to on this upload's word, which tried only so much of it.
    ceiling: u64,
}

impl UploadLine {
    pub(crate) fn join(&self, batch: BatchId) -> Place<'_> {
        self.0.send_modify(|state| _ = state.queue.insert(batch));
        Place { line: self, batch }
    }

    /// Takes an untried line for a wide one, if a batch has only a short `time` to become final.
    pub(crate) fn prepare_for(&self, time: Duration) {
        if time <= SHORT_DEADLINE && !self.0.borrow().is_tried {
            self.0.send_modify(|state| state.window = HURRIED_BYTES);
        }
    }

    /// Starts from one upload again, after a failure.
    pub(crate) fn narrow(&self) {
        self.0.send_modify(|state| state.window = 0);
    }
}

impl State {
    fn admits(&self, batch: BatchId, bytes: u64) -> bool {
        let previous = self.queue.range(..batch).next_back();
        previous.is_none_or(|previous| previous.rollup != batch.rollup)
            && self.on_their_way.get(&batch.rollup).is_none_or(|sent| sent + bytes <= self.window)
    }
}

impl<'a> Place<'a> {
    /// Waits until the batch may send a witness of this `size`.
    pub(crate) async fn room_for(&self, size: u64) -> Room<'a> {
        let (line, batch, bytes) = (self.line, self.batch, size.max(LEAST_BYTES));
        _ = line.0.subscribe().wait_for(|state| state.admits(batch, bytes)).await;
        let mut ceiling = 0;
        line.0.send_if_modified(|state| {
            let sent = state.on_their_way.entry(batch.rollup).or_default();
            *sent += bytes;
            ceiling = *sent * FASTEST_GROWTH as u64;
            false
        });
        Room { line, rollup: batch.rollup, bytes, taken_at: Instant::now(), ceiling }
    }
}

impl Room<'_> {
    /// Its upload is stored, and a worker may have said for how long it `held` all the bytes. They are replaced
    /// by as many as would have taken [`QUEUE`] on the line, or [`LONGEST_UPLOAD`] in all, at their pace.
    pub(crate) fn note_stored(self, held: Option<Duration>) {
        let took = self.taken_at.elapsed();
        let on_the_line = took.saturating_sub(held.unwrap_or_default());
        let growth = QUEUE
            .div_duration_f64(on_the_line)
            .min(LONGEST_UPLOAD.div_duration_f64(took))
            .min(FASTEST_GROWTH);
        let widest = if held.is_some() { WIDEST_BYTES } else { WIDEST_WITHOUT_WORKERS_BYTES };
        self.line.0.send_modify(|State { window, .. }| {
            let grown = window.saturating_sub(self.bytes) + (self.bytes as f64 * growth) as u64;
            tracing::debug!(rollup = %self.rollup, window, ?took, ?held, "stored a witness");
            *window = grown.min(self.ceiling.min(widest).max(*window));
        });
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.line.0.send_modify(|State { on_their_way, is_tried, .. }| {
            *is_tried = true;
            let left = on_their_way.remove(&self.rollup).unwrap_or(0) - self.bytes;
            on_their_way.extend((left > 0).then_some((self.rollup, left)));
        });
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.0.send_modify(|state| _ = state.queue.remove(&self.batch));
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::Sequence;
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::time::sleep_until;

    use super::*;

    /// What storing a witness takes at round trips of 150 ms, besides the time for its bytes.
    const LATENCY: Duration = Duration::from_millis(720);

    /// Sends so many witnesses of this `size` down a line of so many bytes a second. Gives the seconds for
    /// all of them, and for the slowest.
    async fn send(line: &UploadLine, count: usize, size: u64, rate: f64) -> (f64, f64) {
        send_held(line, (count, size), rate, None).await
    }

    /// The same, if a worker says that it has `held` each for so long.
    async fn send_held(
        line: &UploadLine,
        (count, size): (usize, u64),
        rate: f64,
        held: Option<Duration>,
    ) -> (f64, f64) {
        let place = line.join(BatchId::new("giant".parse().unwrap(), Sequence(0)));
        let (began, mut free_at, mut slowest) = (Instant::now(), Instant::now(), 0.0_f64);
        let (mut unsent, mut running) = (count, FuturesUnordered::new());
        while unsent > 0 || !running.is_empty() {
            tokio::select! {
                biased;
                Some(took) = running.next() => slowest = slowest.max(took),
                room = place.room_for(size), if unsent > 0 => {
                    unsent -= 1;
                    free_at = free_at.max(Instant::now()) + Duration::from_secs_f64(size as f64 / rate);
                    running.push(async move {
                        sleep_until(free_at + LATENCY + held.unwrap_or_default()).await;
                        let took = room.taken_at.elapsed().as_secs_f64();
                        room.note_stored(held);
                        took
                    });
                }
            }
        }
        (began.elapsed().as_secs_f64(), slowest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_line_is_filled_whatever_the_size_of_the_witnesses() {
        for (size, a_second) in [(1_000_000, 400), (50_000, 1_500), (16_000_000, 25)] {
            let (seconds, _) = send(&UploadLine::default(), a_second * 60, size, 5e8).await;
            assert!(seconds < 60.0, "a minute's witnesses of {size} bytes took {seconds} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_inside_the_network_does_not_close_the_window_or_overfill_a_thin_line() {
        for (held, a_second) in [(1, 400), (2, 250), (4, 100)] {
            let held = Some(Duration::from_secs(held));
            let (seconds, _) =
                send_held(&UploadLine::default(), (a_second * 600, 1_000_000), 1e9, held).await;
            assert!(seconds < 600.0, "{a_second} a second took {seconds} s, if {held:?}");
            let (_, slowest) = send_held(&UploadLine::default(), (400, 1_000_000), 2e6, held).await;
            assert!(slowest < 10.0, "{slowest} s for one, if {held:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_batch_with_a_short_deadline_goes_at_once_unless_the_line_has_failed() {
        let line = UploadLine::default();
        line.prepare_for(Duration::from_secs(10));
        assert!(send(&line, 64, 1_000_000, 5e8).await.0 < 1.0);
        line.narrow();
        line.prepare_for(Duration::from_secs(10));
        assert!(send(&line, 64, 1_000_000, 5e8).await.0 > 2.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_thin_line_is_kept_busy_and_no_upload_waits_long_even_after_many_small_batches() {
        let line = UploadLine::default();
        for _ in 0..100 {
            send(&line, 1, 1_000_000, 2e6).await;
        }
        let (seconds, slowest) = send(&line, 400, 1_000_000, 2e6).await;
        assert!(seconds < 205.0 && slowest < 10.0, "{seconds} s, and {slowest} s for one");
    }
}
