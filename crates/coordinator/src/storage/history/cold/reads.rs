//! What the volumes answer. No read holds a view of the table while it waits for the store.

use std::ops::Range;
use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use coppice_proof::Digest;
use coppice_protocol::codec::decode;
use futures::{TryStreamExt, future::try_join_all, stream::FuturesOrdered};

use super::catalog::{Catalog, Direction, Part};
use super::{Cold, Fault, summary::Places};
use crate::storage::artifact::Artifact;
use crate::storage::history::keys::{Key, Topic};
use crate::storage::history::page::{Page, Pointer};
use crate::storage::history::{Search, search::Hits};
use crate::storage::lookup::{Lookup, Unknown};

/// A rare topic has one record in each volume, and each takes two requests in turn.
const VOLUMES_AT_ONCE: usize = 32;

impl Cold {
    /// The hits of a `search` in the volumes that overlap `gap`, and the stretches of it that are in none.
    pub(in crate::storage) async fn search(
        &self,
        search: Search,
        gap: &Range<u64>,
    ) -> Result<(Hits, Vec<Range<u64>>), Fault> {
        // One catalog says both what is there and what is not.
        let (catalog, positions) = (self.catalog().await, search.from..u64::MAX);
        let lacking = catalog.lacking(gap);
        let wanted = Wanted { topic: search.topic, positions, gaps: std::slice::from_ref(gap) };
        let pointers = self.pointers(catalog, wanted, Direction::Forwards, search.limit()).await?;
        let follow = |(volume, _, pointer): (Arc<Part>, u64, Pointer)| async move {
            let row = self.row(&volume, Key::Page(pointer.page)).await?;
            let page = row.and_then(|row| decode(&row)).ok_or(Fault::UnknownFormat)?;
            Ok::<_, Fault>((pointer.page, search.sift(page)))
        };
        Ok((Hits::from_iter(try_join_all(pointers.into_iter().map(follow)).await?), lacking))
    }

    /// A position from which the volumes in `gaps` have at least `steps` records until the end of `positions`.
    pub(in crate::storage) async fn step_back(
        &self,
        topic: Topic,
        positions: Range<u64>,
        gaps: &[Range<u64>],
        steps: usize,
    ) -> Option<u64> {
        let (catalog, wanted) = (self.catalog().await, Wanted { topic, positions, gaps });
        let pointers = self.pointers(catalog, wanted, Direction::Backwards, steps).await.ok()?;
        let mut passed = 0;
        pointers.into_iter().find_map(|(_, position, pointer)| {
            let is_enough = passed + 1 >= steps;
            passed += pointer.records;
            is_enough.then_some(position)
        })
    }

    /// The last few pages of `wanted`, newest first, if a volume has them.
    pub(in crate::storage) async fn pages_back(&self, wanted: &Range<u64>) -> Option<Vec<Page>> {
        let volume = self.volume_at(wanted.end.checked_sub(1)?).await.ok()??;
        let keys = Key::Page(wanted.start).encode()..Key::Page(wanted.end).encode();
        let rows = self.objects.scan(&volume, keys, Direction::Backwards, usize::MAX).await;
        let rows = self.blame(&volume, rows).ok()?;
        rows.iter().map(|(_, row)| decode(row)).collect::<Option<Vec<Page>>>()
    }

    /// The row of the page with this `number`. Only a volume that covers it can say that there is none.
    pub(in crate::storage) async fn page_row(&self, number: u64) -> Lookup<Bytes> {
        self.objects.outage().map_or(Ok(()), |_| Err(Unknown))?;
        let volume = self.volume_at(number).await.ok().flatten().ok_or(Unknown)?;
        self.row(&volume, Key::Page(number)).await.or(Err(Unknown))
    }

    /// An artifact's bytes, if a volume has them intact.
    pub(in crate::storage) async fn kept(&self, artifact: Artifact) -> Lookup<Bytes> {
        Ok(self.artifact_row(artifact, Key::Kept).await?.map(|(_, row)| row))
    }

    /// An artifact's digest, if a volume has the artifact.
    pub(in crate::storage) async fn holding(&self, artifact: Artifact) -> Lookup<Digest> {
        let row = self.artifact_row(artifact, Key::Held).await?;
        row.map(|(_, row)| decode(&row).ok_or(Unknown)).transpose()
    }

    async fn row(&self, volume: &Part, key: Key) -> Result<Option<Bytes>, Fault> {
        self.blame(volume, self.objects.row(volume, key).await)
    }

    /// A row about an artifact, and the volume that has it.
    pub(super) async fn artifact_row(
        &self,
        artifact: Artifact,
        key: fn(Artifact) -> Key,
    ) -> Lookup<(Arc<Part>, Bytes)> {
        // Until then the store may have volumes that this node's catalog does not name.
        let mut lack = if self.is_adopted.load(Relaxed) { Ok(None) } else { Err(Unknown) };
        let places = Places::of_artifact(artifact);
        let is_wanted = move |part: &Part| part.summary.may_have(places);
        let mut volumes = self.walk(self.catalog().await, Direction::Forwards, is_wanted);
        // Several volumes may have a forgery, so one that fails does not end the search.
        while let Some(volume) = volumes.next().await.transpose() {
            let read = async {
                let volume = volume?;
                Ok::<_, Fault>(self.row(&volume, key(artifact)).await?.map(|row| (volume, row)))
            };
            match read.await {
                Ok(Some(row)) => return Ok(Some(row)),
                Ok(None) => {}
                Err(_) => lack = Err(Unknown),
            }
        }
        lack
    }

    /// The first `limit` pointers in this `direction`, each with its volume and its position.
    async fn pointers(
        &self,
        catalog: Catalog,
        Wanted { topic, positions, gaps }: Wanted<'_>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Arc<Part>, u64, Pointer)>, Fault> {
        let places = Places::of_topic(topic, positions.start..=positions.end.saturating_sub(1));
        let is_wanted = move |part: &Part| {
            gaps.iter().any(|gap| part.overlaps(gap)) && part.summary.may_have(places)
        };
        let key = |position| Key::Pointer(topic, position).encode();
        let (mut volumes, mut found) = (self.walk(catalog, direction, is_wanted), Vec::new());
        let mut visited = 0;
        while found.len() < limit {
            // As many side by side as it will take, if they are like those so far.
            let room = limit - found.len();
            let likely = room.saturating_mul(visited).div_ceil(found.len().max(1));
            let mut next = Vec::new();
            while next.len() < likely.clamp(1, VOLUMES_AT_ONCE)
                && let Some(volume) = volumes.next().await.transpose()
            {
                next.push(volume);
            }
            if next.is_empty() {
                break;
            }
            visited += next.len();
            let scan = |volume: Result<Arc<Part>, Fault>| async move {
                let (volume, keys) = (volume?, key(positions.start)..key(positions.end));
                let rows = self.objects.scan(&volume, keys, direction, room).await;
                Ok::<_, Fault>((self.blame(&volume, rows)?, volume))
            };
            // Only the failure of a volume that is needed counts.
            let mut scans = FuturesOrdered::from_iter(next.into_iter().map(scan));
            while found.len() < limit
                && let Some((rows, volume)) = scans.try_next().await?
            {
                for (key, value) in rows.into_iter().take(limit - found.len()) {
                    let Some((Key::Pointer(_, position), pointer)) =
                        decode(&key).zip(decode(&value))
                    else {
                        return Err(Fault::UnknownFormat);
                    };
                    found.push((volume.clone(), position, pointer));
                }
            }
        }
        Ok(found)
    }
}

/// The pointers on a topic at some positions, in the volumes that overlap some gaps.
struct Wanted<'a> {
    topic: Topic,
    positions: Range<u64>,
    gaps: &'a [Range<u64>],
}
