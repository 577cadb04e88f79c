//! This node's own copies of keepsakes.

use bytes::Bytes;
use coppice_proof::Digest;
use futures::future::try_join_all;

use super::{KEEPSAKES_PER_POLL, Keepsake};
use crate::storage::{
    Stopped, Storage, decode,
    disk::Change,
    encode,
    history::{Key, View},
};

impl Storage {
    /// A keepsake's bytes, if this node has them intact.
    pub(in crate::storage) async fn kept(
        &self,
        keepsake: Keepsake,
    ) -> Result<Option<Bytes>, Stopped> {
        Ok(self.history.view().await?.kept(keepsake).await)
    }

    /// For each keepsake, its digest if this node's copy would survive a power cut.
    pub(in crate::storage) async fn holdings(
        &self,
        keepsakes: &[Keepsake],
    ) -> Option<Vec<Option<Digest>>> {
        let keys = keepsakes.iter().take(KEEPSAKES_PER_POLL).map(|keepsake| Key::Held(*keepsake));
        let view = self.history.view().await.ok()?;
        let rows = view.read(|table| try_join_all(keys.map(|key| table.get(key.encode())))).await?;
        Some(rows.into_iter().map(|row| decode(&row?)).collect())
    }

    pub(super) async fn shelve(&self, keepsake: Keepsake, bytes: Bytes) -> Result<(), Stopped> {
        self.history.view().await?.change(Change::Put(Key::Kept(keepsake).encode(), bytes)).await
    }

    /// Syncs this node's copy, if it has one, and only then tells peers that it holds it.
    pub(super) async fn vouch(&self, keepsake: Keepsake) -> Option<()> {
        let view = self.history.view().await.ok()?;
        let bytes = view.kept(keepsake).await?;
        let digest = self.workers.run(move || Digest::of(&bytes)).await;
        self.history.sync().await.ok()?;
        view.change(Change::Put(Key::Held(keepsake).encode(), encode(&digest))).await.ok()
    }

    /// Deletes a keepsake's pending row, unless the table has lost the copy meanwhile.
    pub(super) async fn settle(&self, keepsake: Keepsake) -> Result<bool, Stopped> {
        let view = self.history.view().await?;
        let held = view.read(|table| table.get(Key::Held(keepsake).encode())).await;
        let holds = held.flatten().is_some();
        if holds {
            view.change(Change::Delete(Key::Pending(keepsake).encode())).await?;
        }
        Ok(holds)
    }
}

impl View<'_> {
    async fn kept(&self, keepsake: Keepsake) -> Option<Bytes> {
        self.read(|table| table.get(Key::Kept(keepsake).encode())).await?
    }
}
