//! This node's own copies of artifacts.
//!
//! **For each artifact that a page in the table calls for, the table has a copy or a pending row.** A
//! copy in the history store does not stand in for those. So a node may lose its store or give it up,
//! and its gaps and pending rows then name all that it lacks.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use coppice_proof::Digest;
use coppice_protocol::codec::{decode, encode};
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt, stream};

use super::{ARTIFACTS_PER_POLL, Artifact, OBTAINED_AT_ONCE, losses::MARK};
use crate::machine::disk::Change;
use crate::storage::history::{Cold, Key, View};
use crate::storage::lookup::{Lookup, Unknown};
use crate::storage::{Stopped, Storage, Threshold};

impl Storage {
    /// An artifact's bytes, if the table or the store has them intact.
    pub(in crate::storage) async fn kept(&self, artifact: Artifact) -> Lookup<Bytes> {
        let own = self.history.view().await?.kept(artifact).await;
        let own = own.map(|own| own.map(|(bytes, _)| bytes));
        self.or_in_store(own, |cold| cold.kept(artifact)).await
    }

    /// For each artifact, its digest if this node's copy would survive a power cut.
    pub(in crate::storage) async fn holdings(&self, artifacts: &[Artifact]) -> Vec<Lookup<Digest>> {
        let artifacts = &artifacts[..artifacts.len().min(ARTIFACTS_PER_POLL)];
        let own = match self.history.view().await {
            Ok(view) => join_all(artifacts.iter().map(|artifact| view.holding(*artifact))).await,
            Err(Stopped) => vec![Err(Unknown); artifacts.len()],
        };
        let complete = |(own, &artifact)| self.or_in_store(own, move |cold| cold.holding(artifact));
        join_all(own.into_iter().zip(artifacts).map(complete)).await
    }

    /// Whether this node holds each artifact that these `pages` of its table call for, or has written it off.
    /// Only a pin tells which page calls for one, so any of the backlog may be among them.
    pub(in crate::storage) async fn holds_artifacts_of(
        &self,
        pages: &Range<u64>,
    ) -> Result<bool, Unknown> {
        let mut keys = Key::all_pending();
        loop {
            let view = self.history.view().await?;
            let rows = view.read(|table| table.scan(keys.clone(), ARTIFACTS_PER_POLL)).await?;
            drop(view);
            let Some((last, _)) = rows.last() else { return Ok(true) };
            keys.start = [last.as_slice(), &[0]].concat();
            let mut wanted = Vec::new();
            for (key, _) in rows.iter().filter(|(_, value)| *value != MARK) {
                let Some(Key::Pending(artifact)) = decode(key) else { return Err(Unknown) };
                wanted.extend(
                    (!self.is_only_for_later(artifact, pages.end).await?).then_some(artifact),
                );
            }
            if !self.holdings(&wanted).await.iter().all(|digest| matches!(digest, Ok(Some(_)))) {
                return Ok(false);
            }
        }
    }

    /// Whether no page before `end` calls for `artifact`. Under load some recent one is always on its way.
    async fn is_only_for_later(&self, artifact: Artifact, end: u64) -> Result<bool, Unknown> {
        let is_later = self.pins.lock().get(&artifact).is_some_and(|pin| pin.page >= end);
        let (true, Artifact::Forgery(proof)) = (is_later, artifact) else { return Ok(is_later) };
        // The same forgery may have come before.
        let earlier = Key::Caller(proof, 0).encode()..Key::Caller(proof, end).encode();
        Ok(self.history.view().await?.read(|table| table.scan(earlier, 1)).await?.is_empty())
    }

    /// Completes the table's `own` answer. The table is read first, since copies leave it for the store.
    async fn or_in_store<'a, T, F: Future<Output = Lookup<T>>>(
        &'a self,
        own: Lookup<T>,
        look_up: impl FnOnce(&'a Cold) -> F,
    ) -> Lookup<T> {
        let stored = match (&own, &self.cold) {
            (Ok(Some(_)), _) => return own,
            (_, Some(cold)) => look_up(cold).await?,
            (_, None) => None,
        };
        match stored {
            Some(_) => Ok(stored),
            // A row whose key is damaged is not found.
            None if self.history.is_damaged() => Err(Unknown),
            None => own,
        }
    }

    /// Without space it keeps nothing, and the artifact stays pending.
    pub(super) async fn shelve(&self, artifact: Artifact, bytes: Bytes) -> Result<(), Stopped> {
        let Some(_claim) = self.gauge.claim(bytes.len() as u64, Threshold::History) else {
            return Ok(());
        };
        self.history.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let digest = Change::Put(Key::Shelved(artifact).encode(), encode(&Digest::of(&bytes)));
        let put = Change::Put(Key::Kept(artifact).encode(), bytes);
        let view = self.history.view().await?;
        // Only the eviction of its page deletes an artifact, so one without a page would stay for good.
        if self.cold.is_some()
            && view.get(Key::Pending(artifact)).await == Ok(None)
            && view.holding(artifact).await == Ok(None)
        {
            return Ok(());
        }
        view.change(vec![digest, put]).await
    }

    /// Syncs this node's copies, all at once, and only then tells peers that it holds them. Returns
    /// those of which it had a copy, if the disk had room.
    pub(super) async fn vouch(&self, artifacts: Vec<Artifact>) -> Result<Vec<Artifact>, Stopped> {
        let view = &self.history.view_without_evictions().await?;
        let rows = stream::iter(artifacts).map(|artifact| async move {
            let (_, digest) = view.kept(artifact).await.ok()??;
            let held = Change::Put(Key::Held(artifact).encode(), encode(&digest));
            Some((artifact, [held, Change::Delete(Key::Shelved(artifact).encode())]))
        });
        let (held, rows): (Vec<_>, Vec<_>) =
            rows.buffered(OBTAINED_AT_ONCE).filter_map(ready).unzip().await;
        if held.is_empty() || !self.history.sync().await? {
            return Ok(Vec::new());
        }
        view.change(rows.into_flattened()).await.map(|()| held)
    }

    /// Deletes the pending rows of those artifacts that the table holds. Returns those, and any that
    /// have gone to the store with their pages.
    pub(super) async fn settle(&self, artifacts: Vec<Artifact>) -> Result<Vec<Artifact>, Stopped> {
        let mut settled = self.recall_from_store(&artifacts).await?;
        let view = self.history.view_without_evictions().await?;
        let digests = join_all(artifacts.iter().map(|artifact| view.holding(*artifact))).await;
        let mut deletions = Vec::new();
        for (artifact, digest) in artifacts.into_iter().zip(digests) {
            if let Ok(Some(_)) = digest {
                deletions.push(Change::Delete(Key::Pending(artifact).encode()));
                settled.push(artifact);
            }
        }
        if !deletions.is_empty() {
            view.change(deletions).await?;
        }
        Ok(settled)
    }

    /// Copies to the table those of the artifacts that it has as pending and only the store holds.
    /// Returns those that the store holds and the table does not call for.
    async fn recall_from_store(&self, artifacts: &[Artifact]) -> Result<Vec<Artifact>, Stopped> {
        let Some(cold) = &self.cold else { return Ok(Vec::new()) };
        let (mut wanted, mut evicted) = (Vec::new(), Vec::new());
        for &artifact in artifacts {
            let view = self.history.view().await?;
            if view.holding(artifact).await == Ok(None) {
                let pending = view.get(Key::Pending(artifact)).await;
                if pending == Ok(None) { &mut evicted } else { &mut wanted }.push(artifact);
            }
        }
        let recall = |artifact| async move {
            let Ok(Some(bytes)) = cold.kept(artifact).await else { return Ok(()) };
            self.shelve(artifact, bytes).await
        };
        let recalls = stream::iter(wanted.clone()).map(recall);
        recalls.buffered(OBTAINED_AT_ONCE).try_collect::<()>().await?;
        self.vouch(wanted).await?;
        let stored = join_all(evicted.iter().map(|artifact| cold.holding(*artifact))).await;
        let evicted = evicted.into_iter().zip(stored).filter(|(_, it)| matches!(it, Ok(Some(_))));
        Ok(evicted.map(|(artifact, _)| artifact).collect())
    }
}

impl View<'_> {
    /// A copy that does not match its digest counts as none, and so is made again.
    pub(in crate::storage) async fn kept(&self, artifact: Artifact) -> Lookup<(Bytes, Digest)> {
        let Some(bytes) = self.get(Key::Kept(artifact)).await? else { return Ok(None) };
        let noted = match self.get(Key::Shelved(artifact)).await? {
            Some(noted) => decode(&noted),
            None => self.holding(artifact).await?,
        };
        let digest = Digest::of(&bytes);
        if noted.is_some_and(|noted| noted != digest) {
            tracing::warn!(?artifact, "an archived proof does not match its digest");
        }
        Ok((noted == Some(digest)).then_some((bytes, digest)))
    }

    async fn holding(&self, artifact: Artifact) -> Lookup<Digest> {
        Ok(self.get(Key::Held(artifact)).await?.and_then(|row| decode(&row)))
    }
}
