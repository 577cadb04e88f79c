//! Making volumes of the pages that are in none yet.
//!
//! Pages are gathered backwards from a known link, so each is checked by the chain, whether it comes
//! from the table or from a peer. A long gap thus goes from the peers to the store, and not to the disk.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::{Cold, Fault, catalog::Part, volume::Contents};
use crate::storage::history::{Link, page::EncodedPage, record::Record};
use crate::storage::{Storage, artifact::Artifact};

/// A volume is made in memory, and a wiped node copies up to this much from its peers.
const VOLUME_BYTES: u64 = 16 << 20;
/// The catalog is written again with each volume, so a volume is at least this many times as long.
const CATALOGS_PER_VOLUME: u64 = 8;
/// The local bound has room for at least this many volumes.
const VOLUMES_PER_BOUND: u64 = 32;
/// About what a record's pointers take.
const POINTER_BYTES: u64 = 48;
const ARTIFACTS_AT_ONCE: usize = 8;

impl Cold {
    pub(super) fn volume_bytes(&self) -> u64 {
        let wanted = VOLUME_BYTES.max(CATALOGS_PER_VOLUME * self.signed.lock().len() as u64);
        wanted.min(self.settings.local_bytes / VOLUMES_PER_BOUND)
    }
}

impl Storage {
    /// Packs one volume, if any is due. `packed_at` is how much had been written to the table when the
    /// newest pages were last packed.
    pub(super) async fn pack_next(
        &self,
        cold: &Cold,
        packed_at: &mut Option<u64>,
    ) -> Result<bool, Fault> {
        cold.objects.outage().map_or(Ok(()), Err)?;
        let (written, volume_bytes) =
            (self.history.written_bytes.load(Relaxed), cold.volume_bytes());
        let (coverage, catalog) = (self.history.coverage().await?, cold.catalog().await);
        let mut stretches = catalog.lacking(&(0..coverage.next));
        let newest = stretches.pop_if(|stretch| stretch.end == coverage.next).filter(|newest| {
            let is_full = packed_at.is_none_or(|packed_at| written - packed_at >= volume_bytes);
            (is_full && coverage.head.end() > newest.start) || !coverage.covers(newest)
        });
        // Packing the newest pages may leave a stretch behind, so they go first only while few are left.
        let place = if stretches.len() > 1 { 1 } else { stretches.len() };
        stretches.splice(place..place, newest);

        let mut outcome = Ok(false);
        while let Some(stretch) = stretches.pop() {
            let next = catalog.0.iter().find(|part| part.pages.start == stretch.end);
            let last = next.map_or(coverage.head, |part| part.before);
            // The newest pages have grown since they fell due, and should still fit in one volume.
            match self.make_volume(cold, &stretch, last, volume_bytes / 2 * 3).await {
                Err(Fault::NoSource) => outcome = Err(Fault::NoSource),
                volume => {
                    let (volume, mut catalog) = (volume?, cold.draft().await);
                    if catalog.edge_at(volume.pages.start).is_some_and(|edge| edge != volume.before)
                    {
                        self.history.disown().await?;
                        return Ok(false);
                    }
                    let has_more = volume.pages != stretch || !stretches.is_empty();
                    catalog.insert(volume);
                    self.publish(cold, catalog).await?;
                    if stretch.end == coverage.next {
                        *packed_at = Some(written);
                    }
                    return Ok(has_more);
                }
            }
        }
        outcome
    }

    /// Stores a volume with about `most_bytes` from the end of `stretch`, for which `last` stands.
    pub(super) async fn make_volume(
        &self,
        cold: &Cold,
        stretch: &Range<u64>,
        last: Link,
        most_bytes: u64,
    ) -> Result<Part, Fault> {
        let (mut before, mut pages, mut calls, mut bytes) = (last, Vec::new(), Vec::new(), 0);
        while before.end() > stretch.start && bytes <= most_bytes {
            for page in self
                .excerpt(&(stretch.start..before.end()), before)
                .await?
                .ok_or(Fault::NoSource)?
                .pages
            {
                if bytes <= most_bytes {
                    (before, bytes) = (page.page.previous, bytes + self.weigh(&page));
                    let call = |record: Record| Some((record.artifact()?.0, record));
                    calls.extend(page.page.records.into_iter().filter_map(call));
                    pages.push((page.number, page.row));
                }
            }
        }
        let artifacts = stream::iter(calls).map(|(artifact, record)| self.gather(artifact, record));
        // One that fails does not end the search for the others, so that all losses are found at once.
        let artifacts: Vec<_> = artifacts.buffered(ARTIFACTS_AT_ONCE).collect().await;
        let artifacts = artifacts.into_iter().collect::<Result<_, _>>()?;
        let range = before.end().max(stretch.start)..stretch.end;
        let contents = Contents { range, before, last, pages, artifacts };
        let (volume, bytes) = self.pool.run(move || contents.bind()).await;
        cold.objects.put(volume.object, bytes).await?;
        Ok(volume)
    }

    /// The bytes of the `artifact` that `record` calls for, unless it is written off.
    async fn gather(
        &self,
        artifact: Artifact,
        record: Record,
    ) -> Result<(Artifact, Option<Bytes>), Fault> {
        let (proved, is_pinned) = (record.proved(), self.pins.lock().contains_key(&artifact));
        let doubt = self.doubt().await?;
        let mut bytes = match proved.is_none() || is_pinned {
            true => self.obtain(artifact).await.ok().flatten(),
            false => self.kept(artifact).await.unwrap_or(None),
        };
        if let Some(proved) = proved.as_ref().filter(|_| doubt.is_of_final_proofs) {
            bytes = bytes.filter(|bytes| self.is_final_proof_of(proved, bytes));
        }
        // Obtaining a final proof searches for its record, which takes two peers. Here one will do.
        if let (None, Some(proved)) = (&bytes, &proved) {
            bytes = self.copy(proved).await;
        }
        if bytes.is_none() {
            bytes = self.salvage(artifact, proved.as_ref()).await;
        }
        if bytes.is_none() && !self.is_lost(artifact, proved.as_ref()).await? {
            return Err(Fault::NoSource);
        }
        Ok((artifact, bytes))
    }

    /// About how many bytes a page takes, with its pointers and its artifacts.
    pub(super) fn weigh(&self, page: &EncodedPage) -> u64 {
        let artifact_bytes = |record: &Record| match record.proved() {
            Some(proved) => self.final_proof_bytes(&proved),
            None => record.artifact().map_or(0, |(_, blobs)| blobs.iter().map(|it| it.size).sum()),
        };
        page.bytes() + page.page.records.iter().map(artifact_bytes).sum::<u64>()
    }
}

impl EncodedPage {
    /// About how many bytes it takes, with its pointers.
    pub(in crate::storage::history) fn bytes(&self) -> u64 {
        self.row.len() as u64 + POINTER_BYTES * self.page.records.len() as u64
    }
}
