//! Finding objects that are missing or altered, and replacing them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_protocol::codec::{decode, encode};
use tokio::time::{Instant, sleep};

use super::catalog::{Catalog, Part};
use super::{Cold, Fault, inventory::Inventory};
use crate::storage::{Storage, peers::Request};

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
            *self.inventory.lock() = Inventory::Doubted;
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
    /// store itself. If one is damaged it is mended, and there is no volume then.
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
                (Ok(bytes), _) => {
                    let members: Catalog = decode(&bytes).ok_or(Fault::UnknownFormat)?;
                    catalog.0.splice(place..place, members.0);
                }
                (Err(Fault::Damaged(_) | Fault::Unreadable(_)), 0) => {
                    let volume = self.make_volume(cold, &part.pages, part.last, u64::MAX).await?;
                    if volume.object != part.object {
                        catalog.insert(volume);
                        self.publish(cold, catalog).await?;
                    }
                    break None;
                }
                (Err(fault @ (Fault::Damaged(_) | Fault::Unreadable(_))), _) => {
                    self.mend_group(cold, &part, catalog, fault).await?;
                    break None;
                }
                (Err(fault), _) => return Err(fault),
            }
        };
        cold.damaged.lock().remove(&page);
        Ok(found)
    }

    /// Writes a damaged `group` again from the cache, or else publishes the `rest` of the catalog without it.
    ///
    /// Only a group knows its members' names, and its operator may yet restore it. So it is given up
    /// only if the table or a peer has its pages, and not for a few failed reads.
    async fn mend_group(
        &self,
        cold: &Cold,
        group: &Part,
        rest: Catalog,
        fault: Fault,
    ) -> Result<(), Fault> {
        let cached = cold.groups.lock().peek(&group.object.digest).map(encode);
        if let Some(bytes) = cached.filter(|bytes| Blob::of(bytes) == group.object) {
            return cold.objects.put(group.object, bytes).await;
        }
        if matches!(&fault, Fault::Unreadable(name) if cold.unreadable_for(name) < GROUP_PATIENCE) {
            return Err(fault);
        }
        if !self.history.coverage().await?.covers(&group.pages) {
            self.has_whole_peer(group.pages.end).await.then_some(()).ok_or(Fault::NoSource)?;
            self.fetch_excerpt(&group.pages, group.last).await.ok_or(Fault::NoSource)?;
        }
        let signed = cold.signed.lock().clone();
        cold.set_aside(signed).await?;
        self.publish(cold, rest).await?;
        self.lose_track(LeaseTime::default());
        Ok(())
    }

    /// Whether a peer has all the pages before `end`, and their keepsakes.
    pub(super) async fn has_whole_peer(&self, end: u64) -> bool {
        self.peers.ask_any::<()>(&Request::WholeBefore(end)).await.is_some()
    }
}
