//! The commands that a leader may be [censoring](crate::censorship).

use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::NodeId;

/// A starvation is over once no trial has shown it for this long.
const RECOVERY: Duration = Duration::from_mins(1);

/// The commands that wait for a trial: the latest from each voter, so that none crowds out another's.
#[derive(Default)]
pub(crate) struct Suspects {
    waiting: Mutex<BTreeMap<NodeId, Vec<Bytes>>>,
    arrival: Notify,
    starvation: Mutex<Option<Starvation>>,
}

/// A run of trials in which one leader has starved commands.
#[derive(Clone, Copy)]
struct Starvation {
    leader: NodeId,
    since: Instant,
    latest: Instant,
}

impl Suspects {
    pub(crate) fn add(&self, from: NodeId, commands: Vec<Bytes>) {
        self.waiting.lock().insert(from, commands);
        self.arrival.notify_one();
    }

    /// Waits for an arrival, and takes all that waits then.
    pub(crate) async fn take(&self) -> BTreeMap<NodeId, Vec<Bytes>> {
        self.arrival.notified().await;
        std::mem::take(&mut *self.waiting.lock())
    }

    /// Notes that `leader` has starved commands, and says for how long it has been doing so.
    pub(crate) fn note_starvation(&self, leader: NodeId) -> Duration {
        let (mut starvation, latest) = (self.starvation.lock(), Instant::now());
        let run = starvation.filter(|it| it.leader == leader && it.latest.elapsed() < RECOVERY);
        let since = run.map_or(latest, |it| it.since);
        *starvation = Some(Starvation { leader, since, latest });
        latest - since
    }
}
