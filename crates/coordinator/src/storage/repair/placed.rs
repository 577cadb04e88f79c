//! Finding, reading and restoring the blobs that only a majority holds.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, Rules, Span, is_long};
use coppice_proof::MachineName;
use coppice_worker::{Abstention, Lane, Origin, Source, Worker};
use futures::stream::{self, FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::survey::MENDED_AT_ONCE;
use crate::storage::{Content, Storage, Unavailable, peers::Request};

/// The most blobs that one request asks a peer about.
pub(in crate::storage) const LOCATED_AT_ONCE: usize = 256;
const LOCATE_PATIENCE: Duration = Duration::from_secs(2);
/// How many bytes the remote workers may be pulling for repair at once. At a round trip and a sync of
/// 100 ms that is 640 MB a second.
pub(in crate::storage) const RESTORING_BUDGET: u32 = 64 << 20;
/// A restored blob stays this long in any case, so no sweep that was on its way can take it.
const SETTLING: Span = Span::seconds(10);
/// For this long a failed fetch counts as recent. Repair tries again far sooner.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);

/// For each blob that a peer has, the name of its remote worker, or nothing for its built-in worker.
pub(in crate::storage) type Located = Vec<Option<Option<MachineName>>>;

impl Storage {
    /// For each of `blobs`, the workers to pull it from, best first. One question goes to every peer,
    /// so the nearest holder is usually first. A holder may lie or die, so all other workers follow.
    pub async fn locate(&self, blobs: &[Blob]) -> Vec<Vec<Source>> {
        let own = |blob: &Blob| self.workers.source(&self.workers.holder(*blob)?);
        let mut found = Vec::from_iter(blobs.iter().map(|blob| Vec::from_iter(own(blob))));
        let (request, directory) = (&Request::Locate(blobs.to_vec()), &self.workers.directory);
        let ask = async |peer| (peer, self.peers.ask::<Located>(peer, request).await);
        let mut answers = FuturesUnordered::from_iter(self.peers.all().into_iter().map(ask));
        let give_up_at = Instant::now() + LOCATE_PATIENCE;
        while found.iter().any(Vec::is_empty)
            && let Ok(Some((peer, names))) = timeout_at(give_up_at, answers.next()).await
        {
            for (sources, name) in found.iter_mut().zip(names.unwrap_or_default()) {
                sources.extend(name.and_then(|name| directory.find(peer, name)));
            }
        }
        let all = directory.all();
        for sources in &mut found {
            let others = Vec::from_iter(all.iter().filter(|it| !sources.contains(it)).cloned());
            sources.extend(others);
        }
        found
    }

    pub(in crate::storage) fn answer_locate(&self, blobs: &[Blob]) -> Located {
        let name = |blob: &Blob| Some(self.workers.source(&self.workers.holder(*blob)?)?.worker);
        blobs.iter().take(LOCATED_AT_ONCE).map(name).collect()
    }

    /// A placed blob's bytes. If this node lacks them, it fetches them, and writes nothing.
    pub async fn read_placed(&self, blob: Blob) -> Result<Bytes, Unavailable> {
        if !is_long(blob) {
            return self.read(blob).await;
        }
        let _turn = self.fetching.lock(blob.digest).await;
        let theirs = async { self.download_placed(blob).await.map(Content::into_bytes) };
        let bytes = self.own_or_theirs(self.read_own(blob), theirs).await;
        self.workers.built_in.release(blob);
        bytes.ok_or(Unavailable::Blob(blob.digest))
    }

    async fn download_placed(&self, blob: Blob) -> Option<Content> {
        let content = self.download(self.peers.all(), &Request::Blob(blob.digest), blob).await;
        self.note_fetch(blob, content.is_some());
        content
    }

    pub(super) fn note_fetch(&self, blob: Blob, is_found: bool) {
        let mut not_found = self.not_found.lock();
        _ = if is_found { not_found.remove(&blob) } else { not_found.insert(blob, Instant::now()) };
    }

    /// The blobs that this node lacks, and has just failed to get from anybody, and those whose reads hang.
    pub(crate) fn unobtainable(&self) -> BTreeSet<Blob> {
        let hung = self.hung_blobs();
        let mut not_found = self.not_found.lock();
        not_found
            .retain(|it, at| at.elapsed() < FAILURE_MEMORY && self.workers.holder(*it).is_none());
        not_found.keys().copied().chain(hung).collect()
    }

    /// Brings a placed blob into the memory of the built-in worker, from which a prover will read it.
    pub(crate) async fn prefetch_here(&self, blob: Blob) {
        let _turn = self.fetching.lock(blob.digest).await;
        if self.workers.holder(blob).is_none()
            && !self.workers.built_in.read(blob, 0..0).await.is_held()
            && let Some(content) = self.download_placed(blob).await
        {
            _ = self.workers.built_in.fetch(blob, Origin::Given(content)).await;
        }
    }

    /// Stores each of `blobs` that `is_wanted` on an open worker, and counts the failures.
    pub(super) async fn restore(
        &self,
        blobs: &[Blob],
        is_wanted: &(impl Fn(Blob) -> bool + Sync),
    ) -> usize {
        let mut failures = 0;
        for blobs in blobs.chunks(LOCATED_AT_ONCE) {
            let blobs = Vec::from_iter(blobs.iter().copied().filter(|blob| is_wanted(*blob)));
            let sources = match self.workers.open().is_empty() {
                true => vec![Vec::new(); blobs.len()],
                false => self.locate(&blobs).await,
            };
            let pulls =
                stream::iter(blobs.into_iter().zip(sources)).map(|(blob, sources)| async move {
                    is_wanted(blob) && !self.restore_one(blob, sources).await && is_wanted(blob)
                });
            let has_failed = pulls.buffer_unordered(MENDED_AT_ONCE).collect::<Vec<_>>().await;
            failures += has_failed.into_iter().filter(|it| *it).count();
        }
        failures
    }

    async fn restore_one(&self, blob: Blob, sources: Vec<Source>) -> bool {
        let at = self.workers.next();
        if !at.is_remote() || blob.size > Rules::MOST_PLACED_BYTES {
            let room = || match blob.size > Rules::MOST_PLACED_BYTES {
                true => u64::MAX,
                false => self.workers.room_for_placed(),
            };
            return self.mend_within(blob, room).await.is_ok();
        }
        let _budget =
            self.restores.acquire_many(blob.size.min(RESTORING_BUDGET.into()) as u32).await;
        let until = self.repair.lock().surveyed_at + SETTLING;
        let store = |origin| self.workers.store_at(&at, blob, origin, until);
        let mut stored = store(Origin::Pulled(sources, Lane::Bulk)).await;
        // A holder whose port cannot be reached may still have its link.
        if stored == Err(Abstention::NoBytes)
            && let Some(content) = self.find(blob).await
        {
            stored = store(Origin::Given(content)).await;
        }
        self.note_fetch(blob, stored != Err(Abstention::NoBytes));
        stored.is_ok()
    }
}
