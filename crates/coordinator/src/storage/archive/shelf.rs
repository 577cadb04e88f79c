//! This node's own copies of keepsakes.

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
        Ok(self.history.view().await?.kept(keepsake).await.map(|(bytes, _)| bytes))
    }

    /// For each keepsake, its digest if this node's copy would survive a power cut.
    pub(in crate::storage) async fn holdings(
        &self,
        keepsakes: &[Keepsake],
    ) -> Option<Vec<Option<Digest>>> {
        self.history.view().await.ok()?.holdings(keepsakes).await
    }

    /// Without space it keeps nothing, and the keepsake stays pending.
    pub(super) async fn shelve(&self, keepsake: Keepsake, bytes: Bytes) -> Result<(), Stopped> {
        let Some(_claim) = self.gauge.claim(bytes.len() as u64, Watermark::History) else {
            return Ok(());
        };
        let digest = Change::Put(Key::Shelved(keepsake).encode(), encode(&Digest::of(&bytes)));
        let put = Change::Put(Key::Kept(keepsake).encode(), bytes);
        self.history.view().await?.change(vec![digest, put]).await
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
        let view = self.history.view().await?;
        let digests = view.holdings(&keepsakes).await.unwrap_or_default();
        let held = keepsakes.into_iter().zip(digests);
        let held: Vec<_> =
            held.filter_map(|(keepsake, digest)| digest.and(Some(keepsake))).collect();
        if !held.is_empty() {
            let delete = |keepsake: &Keepsake| Change::Delete(Key::Pending(*keepsake).encode());
            view.change(held.iter().map(delete).collect()).await?;
        }
        Ok(held)
    }
}

impl View<'_> {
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
