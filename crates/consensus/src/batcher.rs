//! Gathers requests into batches, and keeps few of them in flight.
//!
//! A batch leaves at once when none is in flight. Otherwise it waits a little for each one that
//! is. On a fast network that means one batch at a time; on a slow one, batches spread evenly
//! over the round trip instead of leaving in a burst and then stalling.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const MAX_IN_FLIGHT: usize = 16;
const GAP_PER_BATCH_IN_FLIGHT: Duration = Duration::from_millis(6);

/// A batch is closed by the request that takes it to this weight.
pub(crate) const FULL_WEIGHT: usize = 256 << 10;

/// Runs until the queue closes.
pub(crate) async fn run<T, Sent: Future<Output = ()>>(
    mut queue: mpsc::Receiver<T>,
    weigh: impl Fn(&T) -> usize,
    mut send: impl FnMut(Vec<T>) -> Sent,
) {
    let mut in_flight = FuturesUnordered::new();
    let (mut batch, mut weight) = (Vec::new(), 0);
    let mut last_sent = Instant::now();
    loop {
        while weight < FULL_WEIGHT
            && let Ok(request) = queue.try_recv()
        {
            weight += weigh(&request);
            batch.push(request);
        }
        let could_leave = !batch.is_empty() && in_flight.len() < MAX_IN_FLIGHT;
        let due = last_sent + GAP_PER_BATCH_IN_FLIGHT * in_flight.len() as u32;
        if could_leave && (weight >= FULL_WEIGHT || due <= Instant::now()) {
            in_flight.push(send(std::mem::take(&mut batch)));
            (weight, last_sent) = (0, Instant::now());
            continue;
        }
        tokio::select! {
            biased;
            Some(()) = in_flight.next() => {}
            () = sleep_until(due), if could_leave => {}
            request = queue.recv(), if batch.is_empty() => {
                let Some(request) = request else { return };
                weight = weigh(&request);
                batch.push(request);
            }
        }
    }
}
