//! This node's own copies of keepsakes.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use coppice_proof::Digest;
use coppice_protocol::codec::{decode, encode};
use futures::{
    StreamExt,
    future::{ready, try_join_all},
    stream,
};

use super::{KEEPSAKES_PER_POLL, Keepsake, OBTAINED_AT_ONCE};
use crate::machine::disk::Change;
use crate::storage::{
    Stopped, Storage, Watermark,
    history::{Key, View},
};

impl Storage {
    /// A keepsake's bytes, if this node has them intact.
    pub(in crate::storage) async fn kept(
        &self,
        keepsake: Keepsake,
    ) -> Result<Option<Bytes>, Stopped> {
        let own = self.history.view().await?.kept(keepsake).await;
        Ok(match (own, &self.cold) {
            (None, Some(cold)) => cold.kept(keepsake).await,
            (own, _) => own.map(|(bytes, _)| bytes),
        })
    }

    /// For each keepsake, its digest if this node's copy would survive a power cut.
    pub(in crate::storage) async fn holdings(
        &self,
        keepsakes: &[Keepsake],
    ) -> Option<Vec<Option<Digest>>> {
        let mut digests = self.history.view().await.ok()?.holdings(keepsakes).await?;
        if let Some(cold) = &self.cold {
            cold.complete_holdings(keepsakes, &mut digests).await;
        }
        Some(digests)
    }

    /// Without space it keeps nothing, and the keepsake stays pending.
    pub(super) async fn shelve(&self, keepsake: Keepsake, bytes: Bytes) -> Result<(), Stopped> {
        let Some(_claim) = self.gauge.claim(bytes.len() as u64, Watermark::History) else {
            return Ok(());
        };
        self.history.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let digest = Change::Put(Key::Shelved(keepsake).encode(), encode(&Digest::of(&bytes)));
        let put = Change::Put(Key::Kept(keepsake).encode(), bytes);
        let view = self.history.view().await?;
        // Only the eviction of its page deletes a keepsake, so one without a page would stay for good.
        if self.cold.is_some() && !view.calls_for(keepsake).await {
            return Ok(());
        }
        view.change(vec![digest, put]).await
    }

    /// Syncs this node's copies, all at once, and only then tells peers that it holds them. Returns
    /// those of which it had a copy, if the disk had room.
    pub(super) async fn vouch(&self, keepsakes: Vec<Keepsake>) -> Result<Vec<Keepsake>, Stopped> {
        let view = &self.history.view().await?;
        let rows = stream::iter(keepsakes).map(|keepsake| async move {
            let (_, digest) = view.kept(keepsake).await?;
            let held = Change::Put(Key::Held(keepsake).encode(), encode(&digest));
            Some((keepsake, [held, Change::Delete(Key::Shelved(keepsake).encode())]))
        });
        let (held, rows): (Vec<_>, Vec<_>) =
            rows.buffered(OBTAINED_AT_ONCE).filter_map(ready).unzip().await;
        if held.is_empty() || !self.history.sync().await? {
            return Ok(Vec::new());
        }
        view.change(rows.into_flattened()).await.map(|()| held)
    }

    /// Deletes the keepsakes' pending rows, unless the table has lost the copies meanwhile. Returns
    /// those that it has not.
    pub(super) async fn settle(&self, keepsakes: Vec<Keepsake>) -> Result<Vec<Keepsake>, Stopped> {
        let stored = self.only_in_store(&keepsakes).await?;
        let view = self.history.view().await?;
        let digests = view.holdings(&keepsakes).await.unwrap_or_default();
        let held = keepsakes.into_iter().zip(digests);
        let held = held.filter(|(keepsake, digest)| digest.is_some() || stored.contains(keepsake));
        let held = Vec::from_iter(held.map(|(keepsake, _)| keepsake));
        if !held.is_empty() {
            let delete = |keepsake: &Keepsake| Change::Delete(Key::Pending(*keepsake).encode());
            view.change(held.iter().map(delete).collect()).await?;
        }
        Ok(held)
    }

    /// Those of the keepsakes that the history store has, and the table has not.
    async fn only_in_store(&self, keepsakes: &[Keepsake]) -> Result<Vec<Keepsake>, Stopped> {
        let Some(cold) = &self.cold else { return Ok(Vec::new()) };
        let own = self.history.view().await?.holdings(keepsakes).await.unwrap_or_default();
        let mut all = own.clone();
        cold.complete_holdings(keepsakes, &mut all).await;
        Ok((0..own.len()).filter(|it| own[*it] != all[*it]).map(|it| keepsakes[it]).collect())
    }
}

impl View<'_> {
    /// Whether a page in the table calls for the keepsake, as far as the table can be read.
    async fn calls_for(&self, keepsake: Keepsake) -> bool {
        let get = |key: Key| self.read(move |table| table.get(key.encode()));
        get(Key::Pending(keepsake)).await != Some(None)
            || get(Key::Held(keepsake)).await != Some(None)
    }

    /// A copy that does not match its digest counts as none, and so is made again.
    async fn kept(&self, keepsake: Keepsake) -> Option<(Bytes, Digest)> {
        let get = |key: Key| self.read(move |table| table.get(key.encode()));
        let bytes = get(Key::Kept(keepsake)).await??;
        let noted = match get(Key::Shelved(keepsake)).await? {
            Some(noted) => noted,
            None => get(Key::Held(keepsake)).await??,
        };
        let digest = Digest::of(&bytes);
        if decode(&noted) != Some(digest) {
            tracing::warn!(?keepsake, "an archived proof does not match its digest");
            return None;
        }
        Some((bytes, digest))
    }

    async fn holdings(&self, keepsakes: &[Keepsake]) -> Option<Vec<Option<Digest>>> {
        let keys = keepsakes.iter().take(KEEPSAKES_PER_POLL).map(|keepsake| Key::Held(*keepsake));
        let rows = self.read(|table| try_join_all(keys.map(|key| table.get(key.encode())))).await?;
        Some(rows.into_iter().map(|row| decode(&row?)).collect())
    }
}
