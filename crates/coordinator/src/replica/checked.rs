//! The only way to read a replica's market. Each page that is read is checked against its checksum.

use std::ops::Deref;
use std::sync::Arc;

use coppice_market::Market;
use coppice_pages::{CheckedRead, Page, take_damage};

use super::Replica;

/// A market that is being read. When this is dropped, the replica hears of any damage that the reader
/// has met. No answer leaves from then on, and the node stops.
pub(crate) struct CheckedMarket<'a, Holder> {
    holder: Holder,
    replica: &'a Replica,
    _read: CheckedRead,
}

impl<Holder: Deref<Target = Page<Market>>> Deref for CheckedMarket<'_, Holder> {
    type Target = Market;

    fn deref(&self) -> &Market {
        &self.holder
    }
}

impl<Holder> Drop for CheckedMarket<'_, Holder> {
    fn drop(&mut self) {
        self.replica.note_damage();
    }
}

impl Replica {
    /// Reads what `holder` has: this replica's market, or a copy of it.
    pub(crate) fn checked<Holder>(&self, holder: Holder) -> CheckedMarket<'_, Holder> {
        CheckedMarket { holder, replica: self, _read: CheckedRead::begin() }
    }

    pub(crate) async fn withdraw_on_damage(self: Arc<Self>) {
        self.damage.wait().await;
        self.withdraw();
    }

    /// Takes any damage that this thread has met for this replica's.
    pub(super) fn note_damage(&self) {
        if let Some(damage) = take_damage() {
            let _ = self.damage.set(damage);
        }
    }
}
