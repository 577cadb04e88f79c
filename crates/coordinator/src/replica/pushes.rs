//! The inputs that wait to be pushed to a machine.

use std::collections::VecDeque;
use std::time::Duration;

use coppice_market::{Assignment, Inputs};
use coppice_proof::JobId;
use coppice_protocol::{ApiError, MAX_PUSHED_BYTES};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// After this long the prover has fetched the inputs itself.
const SHELF_LIFE: Duration = Duration::from_secs(2);
/// The most jobs in one machine's queue. The inputs of any more are fetched.
const MAX_QUEUED: usize = 256;

/// Where the inputs of one job are, and its notice if it has had no offer.
pub(crate) struct Push {
    pub(crate) job: JobId,
    pub(crate) inputs: Inputs,
    pub(crate) notice: Option<Box<Assignment>>,
}

/// What waits for one work stream's machine.
pub(crate) struct PushQueue {
    waiting: Mutex<VecDeque<(Instant, Push)>>,
    /// Has a permit for each that waits, and is closed with the work stream.
    count: Semaphore,
}

impl Default for PushQueue {
    fn default() -> PushQueue {
        PushQueue { waiting: Mutex::default(), count: Semaphore::new(0) }
    }
}

impl PushQueue {
    /// Says whether the inputs will be pushed. They are not if the machine has stopped taking them.
    pub(super) fn add(&self, offer: &Assignment, inputs: &Inputs, is_notice: bool) -> bool {
        let mut waiting = self.waiting.lock();
        let is_taken = offer.input_bytes <= Some(MAX_PUSHED_BYTES)
            && waiting.len() < MAX_QUEUED
            && waiting.front().is_none_or(|(since, _)| since.elapsed() < SHELF_LIFE);
        if is_taken {
            let notice = is_notice.then(|| Box::new(offer.clone()));
            let push = Push { job: offer.lease.job, inputs: inputs.clone(), notice };
            waiting.push_back((Instant::now(), push));
            self.count.add_permits(1);
        }
        is_taken
    }

    /// Waits for the next. It is safe to cancel.
    pub(crate) async fn next(&self) -> Result<Push, ApiError> {
        loop {
            let permit = self.count.acquire().await;
            permit.map_err(|_| ApiError::unavailable("the work stream has ended"))?.forget();
            let (since, push) = self.waiting.lock().pop_front().expect("each permit has an item");
            if since.elapsed() < SHELF_LIFE {
                return Ok(push);
            }
        }
    }

    pub(super) fn close(&self) {
        self.count.close();
    }
}
