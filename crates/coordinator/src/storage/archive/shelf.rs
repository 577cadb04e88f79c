//! This node's own copies of keepsakes.

use bytes::Bytes;
use coppice_proof::Digest;
use futures::future::try_join_all;

use super::{KEEPSAKES_PER_POLL, Keepsake};
use crate::storage::{
    Content, Stopped, Storage, decode,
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
        let view = self.history.view().await?;
        if !view.holds(keepsake).await {
            return Ok(None);
        }
        Ok(view.read(|table| table.get(Key::Kept(keepsake).encode())).await.flatten())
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

    pub(super) async fn shelve(
        &self,
        keepsake: Keepsake,
        content: &Content,
    ) -> Result<(), Stopped> {
        let view = self.history.view().await?;
        view.change(Change::Put(Key::Kept(keepsake).encode(), content.bytes().clone())).await?;
        self.history.sync().await?;
        view.change(Change::Put(Key::Held(keepsake).encode(), encode(&content.blob().digest))).await
    }

    /// Deletes a keepsake's pending row, unless the table has lost the copy meanwhile.
    pub(super) async fn settle(&self, keepsake: Keepsake) -> Result<bool, Stopped> {
        let view = self.history.view().await?;
        let holds = view.holds(keepsake).await;
        if holds {
            view.change(Change::Delete(Key::Pending(keepsake).encode())).await?;
        }
        Ok(holds)
    }
}

impl View<'_> {
    async fn holds(&self, keepsake: Keepsake) -> bool {
        self.read(|table| table.get(Key::Held(keepsake).encode())).await.flatten().is_some()
    }
}
