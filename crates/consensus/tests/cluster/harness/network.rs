//! Links with delay, jitter, loss and cuts. A cut link is silent; a stopped node refuses at once.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{Lane, MAX_MESSAGE_BYTES, Member, NodeId, Replica, Transport};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub(crate) struct Network {
    pub(crate) listening: BTreeMap<NodeId, (Weak<Replica<usize>>, CancellationToken)>,
    pub(crate) cut: BTreeSet<(NodeId, NodeId)>,
    pub(crate) round_trip: Duration,
    /// The chance that TCP has to resend a message, which holds up its lane of that link.
    pub(crate) loss: f64,
    resending: BTreeMap<(NodeId, NodeId, Lane), Instant>,
    /// What these nodes send or are sent waits until then.
    pub(crate) stalled: BTreeMap<NodeId, Instant>,
    pub(crate) chance: ChaCha8Rng,
}

impl Network {
    pub(crate) fn new(seed: u64, round_trip: Duration) -> Self {
        let chance = ChaCha8Rng::seed_from_u64(seed);
        let (listening, cut, resending, stalled) = Default::default();
        Self { listening, cut, round_trip, loss: 0.0, resending, stalled, chance }
    }

    fn arrival(&mut self, from: NodeId, to: NodeId, lane: Lane) -> Instant {
        let mut due = Instant::now() + self.round_trip.mul_f64(self.chance.random_range(0.4..0.6));
        let mut timeout = self.round_trip + Duration::from_millis(200);
        while self.loss > 0.0 && self.chance.random_bool(self.loss) {
            (due, timeout) = (due + timeout, 2 * timeout);
            self.resending
                .entry((from, to, lane))
                .and_modify(|at| *at = due.max(*at))
                .or_insert(due);
        }
        let held =
            [self.resending.get(&(from, to, lane)), self.stalled.get(&from), self.stalled.get(&to)];
        held.into_iter().flatten().copied().fold(due, Instant::max)
    }
}

#[derive(Clone)]
pub(crate) struct Socket {
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) owner: NodeId,
    pub(crate) stopped: CancellationToken,
}

impl Socket {
    async fn travel(&self, from: NodeId, to: NodeId, lane: Lane, message: &Bytes) -> Option<()> {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        let due = self.network.lock().arrival(from, to, lane);
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
        }
        (!self.network.lock().cut.contains(&(from, to))).then_some(())
    }

    /// Returns nothing if a message is lost.
    async fn exchange(self, to: NodeId, lane: Lane, request: Bytes) -> Option<io::Result<Bytes>> {
        self.travel(self.owner, to, lane, &request).await?;
        let listener = self.network.lock().listening.get(&to).cloned();
        let Some((Some(replica), stopped)) =
            listener.map(|(replica, stopped)| (replica.upgrade(), stopped))
        else {
            return Some(Err(io::ErrorKind::ConnectionRefused.into()));
        };
        let response = stopped.run_until_cancelled(replica.handle(self.owner, request)).await?;
        drop(replica);
        self.travel(to, self.owner, lane, &response).await?;
        Some(Ok(response))
    }
}

#[async_trait]
impl Transport for Socket {
    async fn call(&self, to: &Member, lane: Lane, request: Bytes) -> io::Result<Bytes> {
        // A request already on its way arrives even if its sender has given up or died.
        if !self.stopped.is_cancelled()
            && let Ok(Some(response)) =
                tokio::spawn(self.clone().exchange(to.id, lane, request)).await
        {
            return response;
        }
        std::future::pending().await
    }
}
