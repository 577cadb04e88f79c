//! Seeing every object that the catalog names, before the node says that it has them.
//!
//! A catalog shows only what was once stored. The bucket may have lost objects since, or be a copy that
//! lacks some. So the node takes an inventory after each start, after it has taken up a catalog, and
//! after any damage, which rarely comes alone. It reads every group, and every volume's last byte.
//! An altered byte is left to the scrub and to readers, since finding it takes reading everything.

use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use coppice_proof::Digest;
use coppice_protocol::codec::encode;
use futures::{TryFutureExt, future::join_all};
use tokio::time::Instant;

use super::{Cold, Fault};
use crate::machine::disk::Change;
use crate::storage::{Stopped, Storage, history::Key};

/// Half of the reads that may be on their way. At 20 ms each, a terabyte takes 45 s.
const PARTS_AT_ONCE: usize = 32;
/// A restarted node whose store has been out for this long goes by its last inventory.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(10);

/// What this node knows of the objects that its catalog names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Inventory {
    /// Some may be missing. The table has no [`Key::Inventoried`], so that a restart does not forget that.
    Doubted,
    /// An earlier run had no doubt of this place, and this one, which began then, has yet to look.
    Inherited(Instant),
    /// The same, and the store is out. The node is as whole as one that runs on through the outage.
    OutOfReach,
    /// This run has seen them all, and none has failed a check since.
    Taken,
}

impl Cold {
    /// Whether the node has yet to see that its store has all that the catalog names.
    pub(in crate::storage) fn awaits_inventory(&self) -> bool {
        !matches!(*self.inventory.lock(), Inventory::OutOfReach | Inventory::Taken)
    }

    /// Whether this run has seen all that the catalog names, and could read it now.
    pub(super) fn is_sound(&self) -> bool {
        *self.inventory.lock() == Inventory::Taken && self.objects.outage().is_none()
    }

    /// Makes an inventory due.
    pub(in crate::storage) fn doubt_inventory(&self) {
        *self.inventory.lock() = Inventory::Doubted;
    }

    /// Takes the inventory, if it is due. Whatever is damaged is then waiting to be mended.
    /// It is not taken until its `last_step` has succeeded too.
    pub(super) async fn take_inventory(
        &self,
        last_step: impl Future<Output = Result<(), Fault>>,
    ) -> Result<bool, Fault> {
        if *self.inventory.lock() == Inventory::Taken || self.is_damaged() {
            return Ok(false);
        }
        let outcome = self.see_all_parts().and_then(|()| last_step).await;
        let (damaged, mut inventory) = (self.damaged.lock(), self.inventory.lock());
        match (&outcome, *inventory) {
            (Ok(()), _) if damaged.is_empty() => {
                *inventory = Inventory::Taken;
                self.rebuilt.lock().clear();
                // The catalog's time runs on until then.
                if self.is_adopted.load(Relaxed) {
                    self.unreadable_since.lock().clear();
                }
            }
            (Err(Fault::Outage(_)), Inventory::Inherited(at)) if at.elapsed() > OUTAGE_PATIENCE => {
                *inventory = Inventory::OutOfReach;
            }
            _ => {}
        }
        outcome.map(|()| false)
    }

    async fn see_all_parts(&self) -> Result<(), Fault> {
        let mut ahead = self.catalog().await.0;
        while !ahead.is_empty() {
            let parts = ahead.split_off(ahead.len().saturating_sub(PARTS_AT_ONCE));
            for members in join_all(parts.iter().map(|part| self.open(part))).await {
                match members {
                    Err(Fault::Damaged(_) | Fault::Unreadable(_)) => {}
                    members => ahead.extend(members?.0),
                }
            }
        }
        Ok(())
    }

    fn is_in_doubt(&self) -> bool {
        *self.inventory.lock() == Inventory::Doubted
    }

    /// Gives the table a [`Key::Inventoried`], or none.
    pub(super) fn inventory_row(&self) -> Change {
        match self.is_in_doubt() {
            true => Change::Delete(Key::Inventoried.encode()),
            false => Change::Put(Key::Inventoried.encode(), self.place()),
        }
    }

    pub(super) fn place(&self) -> Bytes {
        encode(&Digest::of(self.settings.place.as_bytes()))
    }
}

impl Storage {
    /// Whether this node could now read these `pages` from its table, or from a store
    /// in which it has seen them. Another copy may go on the strength of that.
    pub(in crate::storage) async fn reaches(&self, pages: &Range<u64>) -> Result<bool, Stopped> {
        let coverage = match self.cold.as_ref().is_some_and(Cold::is_sound) {
            true => self.coverage().await?,
            false => self.history.coverage().await?,
        };
        Ok(coverage.covers(pages))
    }

    /// The same for all of history so far.
    pub(in crate::storage) async fn reaches_all(&self) -> Result<bool, Stopped> {
        self.reaches(&(0..self.history.coverage().await?.next)).await
    }

    /// Brings the table's [`Key::Inventoried`] up to date, if the doubt is not as it was last `saved`.
    pub(super) async fn save_doubt(
        &self,
        cold: &Cold,
        saved: &mut Option<bool>,
    ) -> Result<bool, Stopped> {
        let is_in_doubt = cold.is_in_doubt();
        if saved.replace(is_in_doubt) != Some(is_in_doubt) {
            self.history.view().await?.change(vec![cold.inventory_row()]).await?;
            self.history.sync().await?;
        }
        Ok(false)
    }
}
