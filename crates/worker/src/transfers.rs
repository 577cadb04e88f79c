//! A worker's pushes and pulls: their queues, hedges and timeouts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Blob;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::blobs::Content;
use crate::{Lane, Source, ThreadPool, Transport};

/// A source that has not sent a short blob by now may be frozen, so the next source is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// A source is given up on after this many times as long.
const PATIENCE: u32 = 20;
/// What a healthy link carries at the least: 20 MB a second.
const BYTES_PER_MILLISECOND: u64 = 20_000;
/// How many bytes may be on their way here in each lane, not counting hedges.
const PULL_BUDGET_BYTES: u32 = 128 << 20;

/// `bytes`, which keep `guard` alive until the network has sent and dropped them.
pub fn until_sent(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Unsent<Guard>(Bytes, Guard);

    impl<Guard> AsRef<[u8]> for Unsent<Guard> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Unsent(bytes, guard))
}

pub(crate) struct Transfers {
    pub(crate) transport: Arc<dyn Transport>,
    hash_pool: ThreadPool,
    /// Pushes queue here and not in the network, where they could not be cancelled or timed.
    queues: Mutex<BTreeMap<(Source, Lane), Weak<Semaphore>>>,
    pulls: [Semaphore; Lane::COUNT],
    /// When each pull of a proof began to wait for its share, oldest first.
    queued_pulls: Mutex<VecDeque<Weak<Instant>>>,
}

impl Transfers {
    pub(crate) fn new(transport: Arc<dyn Transport>, hash_pool: ThreadPool) -> Transfers {
        let pulls = [(); Lane::COUNT].map(|()| Semaphore::new(PULL_BUDGET_BYTES as usize));
        Transfers {
            transport,
            hash_pool,
            queues: Mutex::default(),
            pulls,
            queued_pulls: Mutex::default(),
        }
    }

    /// See [`crate::WorkerStatus::pull_delay`].
    pub(crate) fn pull_delay(&self) -> Duration {
        let mut queued = self.queued_pulls.lock();
        while queued.pop_front_if(|since| since.strong_count() == 0).is_some() {}
        queued.front().and_then(Weak::upgrade).map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(crate) async fn hash(&self, bytes: Bytes) -> Content {
        self.hash_pool.run(|| Content::new(bytes)).await
    }

    /// Says how long the bytes waited in the queue, if they arrived.
    pub(crate) async fn push(&self, bytes: Bytes, to: Source, lane: Lane) -> Option<Duration> {
        let (limit, queued) = (self.transport.unsent_limit(), Instant::now());
        let queue = {
            let mut queues = self.queues.lock();
            queues.retain(|_, queue| queue.strong_count() > 0);
            let known = queues.entry((to.clone(), lane)).or_default();
            let queue = known.upgrade().unwrap_or_else(|| Semaphore::new(limit as usize).into());
            *known = Arc::downgrade(&queue);
            queue
        };
        let place = queue.acquire_many_owned(bytes.len().min(limit as usize) as u32).await.ok()?;
        let waited = queued.elapsed();
        self.transport.push(&to, until_sent(bytes, place), lane).await.then_some(waited)
    }

    /// The first answer of the `sources` that matches the digest.
    pub(crate) async fn pull(&self, blob: Blob, sources: &[Source], lane: Lane) -> Option<Content> {
        let budget = &self.pulls[lane as usize];
        let queued_at = Arc::new(Instant::now());
        self.queued_pulls.lock().extend((lane != Lane::Bulk).then(|| Arc::downgrade(&queued_at)));
        let _share = budget.acquire_many(blob.size.min(PULL_BUDGET_BYTES.into()) as u32).await;
        drop(queued_at);
        // An answer may have to queue behind all the others, and a hedge would only add to them.
        let on_the_way = u64::from(PULL_BUDGET_BYTES) - budget.available_permits() as u64;
        let hedge_after = HEDGE_AFTER + Duration::from_millis(on_the_way / BYTES_PER_MILLISECOND);
        let mut attempts = FuturesUnordered::new();
        for source in sources {
            attempts.push(timeout(hedge_after * PATIENCE, self.pull_from(source, blob, lane)));
            if let Ok(Some(Ok(Some(content)))) = timeout(hedge_after, attempts.next()).await {
                return Some(content);
            }
        }
        while let Some(outcome) = attempts.next().await {
            if let Ok(Some(content)) = outcome {
                return Some(content);
            }
        }
        None
    }

    async fn pull_from(&self, source: &Source, blob: Blob, lane: Lane) -> Option<Content> {
        let content = self.hash(self.transport.get(source, blob, lane).await?).await;
        if content.blob() != blob {
            tracing::warn!(?source, digest = %blob.digest, "a worker sent the wrong bytes");
            return None;
        }
        Some(content)
    }
}
