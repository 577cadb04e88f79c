//! The *former* parts: volumes and groups that a catalog once named, and that may have the only copy of something.
//!
//! A node has one catalog, so when it meets two, one gives way: after a restore, or when a bucket is given
//! back. The loser's parts go on a list in the store, which only grows. They may overlap, be missing, or be
//! of a history that was given up. So they answer no reader and are never mended. They are repair's last
//! source, and what it takes from them is checked against the chain.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use coppice_market::{Blob, ProvedBatch};
use coppice_protocol::codec::decode;

use super::catalog::{Catalog, Direction, Part};
use super::{Cold, Fault, adopt::LONG_PATIENCE, objects::Root, summary::Places};
use crate::storage::history::page::{Page, Pointer};
use crate::storage::history::{Excerpt, Key, Link, keys::Topic};
use crate::storage::{Storage, artifact::Artifact};

impl Cold {
    /// Keeps what was found in the catalog's place, which may be the only way to objects that its successor leaves out.
    pub(super) async fn set_aside(&self, signed: Bytes) -> Result<(), Fault> {
        self.keep_copy(signed.clone()).await?;
        let Ok(Some(catalog)) = self.verify(Root::Catalog, &signed) else { return Ok(()) };
        self.remember(catalog).await
    }

    async fn keep_copy(&self, signed: Bytes) -> Result<(), Fault> {
        let copy = Blob::of(&signed);
        self.objects.put(copy, signed).await?;
        tracing::warn!(copy = %copy.digest, "a catalog is set aside, since the next may name less");
        Ok(())
    }

    /// Leaves the store and memory with the same list: all that either had, and these `parts`.
    pub(super) async fn remember(&self, parts: Catalog) -> Result<(), Fault> {
        let mut list = self.read_former().await?;
        let (stored, known) = (list.0.len(), self.former.lock().clone());
        for part in known.0.into_iter().chain(parts.0) {
            if list.0.iter().all(|it| it.object != part.object) {
                list.0.push(part);
            }
        }
        self.former.lock().clone_from(&list);
        if list.0.len() > stored {
            self.objects.put_root(Root::Former, &self.sign(Root::Former, &list)).await?;
        }
        Ok(())
    }

    /// The store's list. It is empty if whatever is in its place may be overwritten.
    async fn read_former(&self) -> Result<Catalog, Fault> {
        let signed = match self.objects.get_root(Root::Former).await {
            Err(Fault::Unreadable(name)) if self.unreadable_for(&name) >= LONG_PATIENCE => None,
            signed => signed?,
        };
        let Some(signed) = signed.filter(|it| !it.is_empty()) else {
            return Ok(Catalog::default());
        };
        match self.verify(Root::Former, &signed)? {
            Some(list) => Ok(list),
            None => self.keep_copy(signed).await.map(|()| Catalog::default()),
        }
    }

    /// The wanted volumes that the list leads to, as far as its groups can be read.
    async fn former_volumes(&self, is_wanted: impl Fn(&Part) -> bool) -> Vec<Arc<Part>> {
        let (mut ahead, mut volumes) = (self.former.lock().0.clone(), Vec::new());
        while let Some(part) = ahead.pop() {
            if !is_wanted(&part) {
                continue;
            }
            if part.height == 0 {
                volumes.push(part);
            } else if let Ok(bytes) = self.objects.cached(part.object, &part.index).await {
                ahead.extend(decode::<Catalog>(&bytes).unwrap_or_default().0);
            }
        }
        volumes
    }

    /// A former `volume`'s copy of an artifact. This node has signed for a final proof beside the record of
    /// its batch, so the proof is the true one if that record is what was `proved`.
    async fn copy_in(
        &self,
        volume: &Part,
        artifact: Artifact,
        proved: Option<&ProvedBatch>,
    ) -> Option<Bytes> {
        let bytes = self.objects.row(volume, Key::Kept(artifact)).await.ok()??;
        let is_true = match artifact {
            Artifact::Forgery(proof) => Blob::of(&bytes) == proof,
            Artifact::FinalProof(batch) => {
                let pointer = self.objects.row(volume, Key::Pointer(Topic::Proofs(batch), 0));
                let pointer: Pointer = decode(&pointer.await.ok()??)?;
                let page = self.objects.row(volume, Key::Page(pointer.page)).await.ok()??;
                let (page, proved) = (decode::<Page>(&page)?, proved?);
                page.records.iter().any(|record| record.proved().as_ref() == Some(proved))
            }
        };
        is_true.then_some(bytes)
    }

    /// The end of these `pages`, for which `link` stands, from a former volume.
    pub(in crate::storage) async fn former_excerpt(
        &self,
        pages: &Range<u64>,
        link: Link,
    ) -> Option<Excerpt> {
        let last = link.end().checked_sub(1)?;
        for volume in self.former_volumes(move |part| part.pages.contains(&last)).await {
            let keys = Key::Page(pages.start).encode()..Key::Page(link.end()).encode();
            let rows = self.objects.scan(&volume, keys, Direction::Backwards, usize::MAX).await;
            let found = rows.iter().flatten().filter_map(|(_, row)| decode(row)).collect();
            if let Some(excerpt) = Excerpt::check(pages, link, found) {
                return Some(excerpt);
            }
        }
        None
    }
}

impl Storage {
    /// An artifact's bytes, if a former volume has them. A final proof comes with what its batch had `proved`.
    pub(in crate::storage) async fn salvage(
        &self,
        artifact: Artifact,
        proved: Option<&ProvedBatch>,
    ) -> Option<Bytes> {
        let (cold, places) = (self.cold.as_ref()?, Places::of_artifact(artifact));
        for volume in cold.former_volumes(move |part| part.summary.may_have(places)).await {
            if let Some(bytes) = cold.copy_in(&volume, artifact, proved).await {
                return Some(bytes);
            }
        }
        None
    }
}
