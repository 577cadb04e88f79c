//! Inputs that have come unasked. They and their offer take different streams, so either may come first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coppice_client::Pushes;
use coppice_market::Assignment;
use coppice_proof::Digest;
use coppice_protocol::{JobInputs, MAX_PUSHED_BYTES};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long a push may take: a gateway's pull from another continent, and then the bytes at the
/// rate below which a download would try another coordinator.
const LEAST_TIMEOUT: Duration = Duration::from_millis(500);
const BYTES_PER_MILLISECOND: u64 = 4_000;
/// How long inputs wait for their offer. That outlasts an election.
pub(crate) const LIFETIME: Duration = Duration::from_secs(4);
/// The most inputs that wait, beyond two for each slot, as a span's row has.
const SPARE: usize = 16;

#[derive(Debug)]
struct Waiting {
    digest: Digest,
    inputs: JobInputs,
    since: Instant,
}

/// The latest pushed inputs, newest first.
#[derive(Debug)]
pub(crate) struct Inbox {
    waiting: watch::Sender<VecDeque<Waiting>>,
    capacity: usize,
}

impl Inbox {
    pub(crate) fn new(slots: u32) -> Self {
        Self { waiting: watch::Sender::default(), capacity: 2 * slots as usize + SPARE }
    }

    /// Keeps `inputs`, and gives their digest.
    pub(crate) fn put(&self, inputs: JobInputs) -> Digest {
        let digest = inputs.digest();
        self.waiting.send_modify(|waiting| {
            waiting.retain(|it| it.since.elapsed() < LIFETIME);
            waiting.truncate(self.capacity - 1);
            waiting.push_front(Waiting { digest, inputs, since: Instant::now() });
        });
        digest
    }

    /// The inputs with this `digest`, if they have come.
    pub(crate) fn get(&self, digest: Option<Digest>) -> Option<JobInputs> {
        find(&self.waiting.borrow(), digest)
    }

    /// For an offer whose inputs are said to come by these `pushes`.
    pub(crate) fn expect(&self, pushes: Arc<Pushes>) -> Expected {
        Expected { waiting: self.waiting.subscribe(), pushes }
    }
}

fn find(waiting: &VecDeque<Waiting>, digest: Option<Digest>) -> Option<JobInputs> {
    waiting.iter().find(|it| Some(it.digest) == digest).map(|it| it.inputs.clone())
}

/// One job's way to its pushed inputs.
#[derive(Debug)]
pub(crate) struct Expected {
    waiting: watch::Receiver<VecDeque<Waiting>>,
    pushes: Arc<Pushes>,
}

impl Expected {
    /// The inputs that have this `digest`, unless they are so late that they had better be fetched.
    /// They share the stream with the rest of their `offer`'s row.
    pub(crate) async fn inputs(
        &self,
        digest: Option<Digest>,
        offer: &Assignment,
    ) -> Option<JobInputs> {
        let find = |waiting: &VecDeque<Waiting>| find(waiting, digest);
        let mut waiting = self.waiting.clone();
        if !self.pushes.are_open() {
            return find(&waiting.borrow());
        }
        let arrival = async { find(&*waiting.wait_for(|it| find(it).is_some()).await.ok()?) };
        let row = offer.span.as_ref().map_or(1, |it| it.row().count() as u64);
        let bytes = offer.input_bytes.unwrap_or(0).min(row * MAX_PUSHED_BYTES);
        let patience = LEAST_TIMEOUT + Duration::from_millis(bytes / BYTES_PER_MILLISECOND);
        timeout(patience, arrival).await.inspect_err(|_| self.pushes.suspend()).ok()?
    }
}
