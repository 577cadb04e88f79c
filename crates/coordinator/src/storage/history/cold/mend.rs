//! Finding objects that are missing or altered, and replacing them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_market::Blob;
use coppice_protocol::codec::{decode, encode};
use tokio::time::{Instant, sleep};

use super::catalog::{Catalog, Part};
use super::{Cold, Fault};
use crate::storage::Storage;

/// The scrub makes two small reads in this time, since a store charges for each.
const SCRUB_STEP: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(600);
/// How long a group may be unreadable before all its history is stored again.
const GROUP_PATIENCE: Duration = Duration::from_secs(60);

impl Cold {
    /// Notes that `part` needs mending, if a `read` of it has failed its check.
    pub(super) fn blame<T>(&self, part: &Part, read: Result<T, Fault>) -> Result<T, Fault> {
        if let Err(fault @ (Fault::Damaged(_) | Fault::Unreadable(_))) = &read {
            let mut damaged = self.damaged.lock();
            self.doubt_inventory();
            if damaged.insert(part.pages.start) {
                tracing::error!(%fault, "the history store is damaged, and will be mended");
            }
        }
        read
    }

    /// Reads every group and samples every volume, again and again. A read that fails has blamed its part.
    pub(super) async fn scrub(&self) -> Infallible {
        let mut turn = 0_usize;
        loop {
            let mut ahead = self.catalog().await.0;
            if ahead.is_empty() {
                sleep(SCRUB_STEP).await;
                continue;
            }
            // A restarted node does not begin with the same blocks again.
            turn = turn.wrapping_add(ahead.last().map_or(0, |it| it.object.size as usize)) + 1;
            while let Some(part) = ahead.pop() {
                sleep(SCRUB_STEP).await;
                let members = match part.height {
                    0 => self.sample(&part, turn).await.map(|()| Catalog::default()),
                    _ => self.open(&part).await,
                };
                match members {
                    Err(Fault::Outage(_)) => ahead.push(part),
                    members => ahead.extend(members.unwrap_or_default().0),
                }
            }
            sleep(SCRUB_PAUSE).await;
        }
    }

    /// Sees that the store has a part, and gives its members if it is a group.
    pub(super) async fn open(&self, part: &Part) -> Result<Catalog, Fault> {
        match part.height {
            0 => {
                self.blame(part, self.objects.find(part.object).await).map(|()| Catalog::default())
            }
            _ => decode(&self.read_whole(part).await?).ok_or(Fault::UnknownFormat),
        }
    }

    /// For how long the object with this `name` has been unreadable, which it is now.
    pub(super) fn unreadable_for(&self, name: &str) -> Duration {
        self.unreadable_since.lock().entry(name.into()).or_insert_with(Instant::now).elapsed()
    }

    async fn read_whole(&self, part: &Part) -> Result<Bytes, Fault> {
        self.blame(part, self.objects.get(part.object).await)
    }
}

impl Storage {
    /// Mends the first damaged part that can be mended.
    pub(super) async fn mend_next(&self, cold: &Cold) -> Result<bool, Fault> {
        let (damaged, mut outcome) = (cold.damaged.lock().clone(), Ok(false));
        for page in damaged {
            outcome = self.read_back_or_mend(cold, page).await.map(|_| true);
            if !matches!(outcome, Err(Fault::NoSource | Fault::Unreadable(_))) {
                break;
            }
        }
        outcome
    }

    /// The volume with this `page`, and its bytes. Those, and every group on the way, are read from the
    /// store itself. If one is damaged it is mended in part or whole, and there is no volume then.
    pub(super) async fn read_back_or_mend(
        &self,
        cold: &Cold,
        page: u64,
    ) -> Result<Option<(Arc<Part>, Bytes)>, Fault> {
        // Each group on the way gives its place to its members.
        let mut catalog = cold.draft().await;
        let found = loop {
            let Some(place) = catalog.0.iter().position(|it| it.pages.contains(&page)) else {
                break None;
            };
            let part = catalog.0.remove(place);
            match (cold.read_whole(&part).await, part.height) {
                (Ok(bytes), 0) => break Some((part, bytes)),
                (Ok(bytes), 1..) => {
                    let members: Catalog = decode(&bytes).ok_or(Fault::UnknownFormat)?;
                    catalog.0.splice(place..place, members.0);
                }
                (Err(Fault::Damaged(_) | Fault::Unreadable(_)), 0) => {
                    let volume = self.make_volume(cold, &part.pages, part.last, u64::MAX).await?;
                    if volume.object != part.object {
                        if volume.may_have_omissions() {
                            cold.remember(Catalog(vec![part])).await?;
                        }
                        catalog.insert(volume);
                        self.publish(cold, catalog).await?;
                    }
                    break None;
                }
                (Err(fault @ (Fault::Damaged(_) | Fault::Unreadable(_))), _) => {
                    match self.mend_group(cold, &part, catalog, fault).await? {
                        true => break None,
                        false => return Ok(None),
                    }
                }
                (Err(fault), _) => return Err(fault),
            }
        };
        cold.damaged.lock().remove(&page);
        Ok(found)
    }

    /// Writes a damaged `group` again from the cache, or else stores one more volume of its pages.
    /// Says whether the group is mended, or replaced in the `rest` of the catalog.
    ///
    /// Only a group knows its members' names, and its operator may yet restore it. So it stays in the
    /// catalog until all its pages have been stored again.
    async fn mend_group(
        &self,
        cold: &Cold,
        group: &Part,
        mut rest: Catalog,
        fault: Fault,
    ) -> Result<bool, Fault> {
        let cached = cold.groups.lock().peek(&group.object.digest).map(encode);
        if let Some(bytes) = cached.filter(|bytes| Blob::of(bytes) == group.object) {
            return cold.objects.put(group.object, bytes).await.map(|()| true);
        }
        if matches!(&fault, Fault::Unreadable(name) if cold.unreadable_for(name) < GROUP_PATIENCE) {
            return Err(fault);
        }
        let mut made = cold.rebuilt.lock().get(&group.object).cloned().unwrap_or_default();
        if let Some(stretch) = made.lacking(&group.pages).pop() {
            let last = made.0.first().map_or(group.last, |part| part.before);
            made.insert(self.make_volume(cold, &stretch, last, cold.volume_bytes()).await?);
            cold.form_groups(&mut made).await?;
            cold.rebuilt.lock().insert(group.object, made);
            return Ok(false);
        }
        let place = rest.0.partition_point(|part| part.pages.start < group.pages.start);
        rest.0.splice(place..place, made.0);
        let signed = cold.signed.lock().clone();
        cold.set_aside(signed).await?;
        self.publish(cold, rest).await.map(|()| true)
    }
}
