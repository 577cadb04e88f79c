//! The artifacts that volumes lack, because they were written off when their pages were packed.
//!
//! **Each volume lists its own omissions, and the table has a copy or a pending row for each.** So the
//! archive goes on looking for them, whatever becomes of the disk. A volume is made again with those
//! that turn up. That takes no peer, since it has all the rest itself.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use coppice_protocol::codec::decode;

use super::catalog::{Direction, Part};
use super::{Cold, Fault, volume::Contents};
use crate::machine::disk::Change;
use crate::storage::{Storage, artifact::Artifact, history::Key};

impl Cold {
    /// Notes that the table has a copy of a `artifact` that was written off.
    pub(in crate::storage) fn note_latecomer(&self, artifact: Artifact) {
        self.latecomers.lock().insert(artifact);
    }

    /// Each volume that lacks artifacts, with their names.
    async fn omissions(&self) -> Result<Vec<(Arc<Part>, BTreeSet<Artifact>)>, Fault> {
        let (catalog, mut all) = (self.catalog().await, Vec::new());
        let mut volumes = self.walk(catalog, Direction::Forwards, Part::may_have_omissions);
        while let Some(volume) = volumes.next().await? {
            // Pending rows have no value, so one scan gives them all.
            let rows =
                self.objects.scan(&volume, Key::all_pending(), Direction::Forwards, usize::MAX);
            let mut artifacts = BTreeSet::new();
            for (key, _) in self.blame(&volume, rows.await)? {
                let Some(Key::Pending(artifact)) = decode(&key) else {
                    return Err(Fault::UnknownFormat);
                };
                artifacts.insert(artifact);
            }
            all.push((volume, artifacts));
        }
        Ok(all)
    }
}

impl Storage {
    /// Makes pending each omission that the table knows nothing of.
    pub(super) async fn call_for_omissions(&self, cold: &Cold) -> Result<(), Fault> {
        for (_, artifacts) in cold.omissions().await? {
            let (view, mut rows) = (self.history.view().await?, Vec::new());
            for artifact in artifacts {
                let pending = view.get(Key::Pending(artifact)).await.or(Err(Fault::Table))?;
                let held = view.get(Key::Held(artifact)).await.or(Err(Fault::Table))?;
                if pending.or(held).is_none() {
                    rows.push(Change::Put(Key::Pending(artifact).encode(), Bytes::new()));
                }
            }
            if !rows.is_empty() {
                view.change(rows).await?;
                self.lose_track(Default::default());
            }
        }
        Ok(())
    }

    /// Makes each volume again that lacks something which the table has.
    pub(super) async fn fill_omissions(&self, cold: &Cold) -> Result<bool, Fault> {
        for (volume, artifacts) in cold.omissions().await? {
            for artifact in artifacts {
                if self.kept_in_table(artifact).await.is_some() {
                    self.complete_volume(cold, volume.pages.start).await?;
                    cold.note_latecomer(artifact);
                    break;
                }
            }
        }
        self.evict_latecomers(cold).await.map(|()| false)
    }

    async fn kept_in_table(&self, artifact: Artifact) -> Option<Bytes> {
        Some(self.history.view().await.ok()?.kept(artifact).await.ok()??.0)
    }

    /// Replaces the volume that begins with this `page`.
    async fn complete_volume(&self, cold: &Cold, page: u64) -> Result<(), Fault> {
        let Some((old, bytes)) = self.read_back_or_mend(cold, page).await? else { return Ok(()) };
        let contents = self.pool.run(move || Contents::of(&old, &bytes)).await;
        let mut contents = contents.ok_or(Fault::UnknownFormat)?;
        for (artifact, bytes) in &mut contents.artifacts {
            if bytes.is_none() {
                *bytes = self.kept_in_table(*artifact).await;
            }
        }
        let (volume, bytes) = self.pool.run(move || contents.bind()).await;
        cold.objects.put(volume.object, bytes).await?;

        // Each group on the way gives its place to its members.
        let mut catalog = cold.draft().await;
        while let Some(place) = catalog.0.iter().position(|it| it.pages.contains(&page)) {
            let part = catalog.0.remove(place);
            if part.height > 0 {
                let members = cold.members(&part).await?;
                catalog.0.splice(place..place, members.0);
            }
        }
        catalog.insert(volume);
        self.publish(cold, catalog).await
    }

    /// Deletes the table's copies of what has turned up and is in a volume, if their pages have gone before them.
    async fn evict_latecomers(&self, cold: &Cold) -> Result<(), Fault> {
        let (latecomers, mut done) = (cold.latecomers.lock().clone(), BTreeSet::new());
        for artifact in latecomers {
            let Ok(Some((volume, _))) = cold.artifact_row(artifact, Key::Held).await else {
                continue;
            };
            let is_evicted = self.history.coverage().await?.first_in(&volume.pages).is_none();
            if is_evicted && !done.contains(&volume.object) {
                let Some(_) = self.evict_volume(cold, volume.pages.start).await? else { break };
                done.insert(volume.object);
            }
            cold.latecomers.lock().remove(&artifact);
        }
        Ok(())
    }
}
