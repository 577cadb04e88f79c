//! Finding objects that are missing or altered, and replacing them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_protocol::codec::{decode, encode};
use tokio::time::sleep;

use super::catalog::{Catalog, Part};
use super::{Cold, Fault};
use crate::storage::{Storage, peers::Request};

/// The scrub makes two small reads in this time, since a store charges for each.
const SCRUB_STEP: Duration = Duration::from_secs(1);
const SCRUB_PAUSE: Duration = Duration::from_secs(600);

impl Cold {
    /// Notes that `part` needs mending, if a `read` of it has failed its check.
    pub(super) fn blame<T>(&self, part: &Part, read: Result<T, Fault>) -> Result<T, Fault> {
        if let Err(fault @ Fault::Damaged(_)) = &read
            && self.damaged.lock().insert(part.pages.start)
        {
            tracing::error!(%fault, "the history store is damaged, and will be mended");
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
                    0 => self.sample(&part, turn).await.map(|()| None),
                    _ => self.read_whole(&part).await.map(|bytes| decode::<Catalog>(&bytes)),
                };
                match members {
                    Err(Fault::Outage(_)) => ahead.push(part),
                    members => ahead.extend(members.ok().flatten().unwrap_or_default().0),
                }
            }
            sleep(SCRUB_PAUSE).await;
        }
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
            if !matches!(outcome, Err(Fault::NoSource)) {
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
                (Err(Fault::Damaged(_)), 0) => {
                    let volume = self.make_volume(cold, &part.pages, part.last, u64::MAX).await?;
                    if volume.object != part.object {
                        catalog.insert(volume);
                        self.publish(cold, catalog).await?;
                    }
                    break None;
                }
                (Err(Fault::Damaged(_)), _) => {
                    self.mend_group(cold, &part, catalog).await?;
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
    /// only if the table or a peer has its pages.
    async fn mend_group(&self, cold: &Cold, group: &Part, rest: Catalog) -> Result<(), Fault> {
        let cached = cold.groups.lock().peek(&group.object.digest).map(encode);
        if let Some(bytes) = cached.filter(|bytes| Blob::of(bytes) == group.object) {
            return cold.objects.put(group.object, bytes).await;
        }
        if !self.history.coverage().await?.covers(&group.pages) {
            let request = Request::WholeBefore(group.pages.end);
            self.peers.ask_any::<()>(&request).await.ok_or(Fault::NoSource)?;
            self.fetch_excerpt(&group.pages, group.last).await.ok_or(Fault::NoSource)?;
        }
        let signed = cold.signed.lock().clone();
        cold.set_aside(signed).await?;
        self.publish(cold, rest).await?;
        self.lose_track(LeaseTime::default());
        Ok(())
    }
}
