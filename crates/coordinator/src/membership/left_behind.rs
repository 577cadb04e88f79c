//! A member that was the only one, and has moved, stops the machine that it left behind.
//!
//! That machine has its watermark and its seal, and needs nobody's word to serve. The other members
//! have no cause to call it while its key answers at the new place. So the mover calls the old place
//! itself, more often than a start [listens](super::later_era::LISTENING).
//!
//! The mover's files may since have been taken back to the old place, with no new consent. The caller is
//! then the one that was left behind, so it is called back, and stops.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{BootId, Member};
use coppice_proof::Address;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Reconfigurer;
use super::introduction::TIMEOUT;
use crate::peers::Topic;

const INTERVAL: Duration = Duration::from_secs(1);

/// How far the files of a process with this node's key have come.
#[derive(Serialize, Deserialize)]
pub(super) struct Call {
    boot: BootId,
    /// Of the last change in the saved anchor.
    serial: u64,
    incarnation: u32,
    last_entry: u64,
}

impl Call {
    /// A reboot raises the incarnation of a machine that was left behind too, and time lengthens its log.
    /// So it takes both to count as the later one.
    fn carries_on_from(&self, other: &Call) -> bool {
        self.serial == other.serial
            && self.incarnation > other.incarnation
            && self.last_entry > other.last_entry
    }
}

impl Reconfigurer {
    /// No attempt waits for an earlier one, so at most four are open for a place.
    pub(super) async fn call_places_left(self: Arc<Self>) {
        let ticks = stream::repeat(INTERVAL).then(sleep);
        let places = ticks.flat_map(|()| stream::iter(self.places_left())).boxed();
        places.for_each_concurrent(None, |place| self.call_place(place)).await;
    }

    pub(super) async fn call_stale_mover_back(self: Arc<Self>) {
        loop {
            self.stale_mover.notified().await;
            for card in &self.anchor.saved().latest().members {
                self.call_place(card.peer.clone()).await;
            }
        }
    }

    fn own_call(&self) -> Call {
        Call {
            boot: self.identity.boot,
            serial: self.anchor.saved().latest().serial,
            incarnation: self.log.consensus.incarnation(),
            last_entry: self.log.consensus.synced_in_this_run().end,
        }
    }

    async fn call_place(&self, place: String) {
        let call = self.own_call();
        _ = timeout(TIMEOUT, self.peers.show_own_key_at(&place, Topic::Moved, &call)).await;
    }

    /// Where this node was as the only member, but for where its card says that it is.
    fn places_left(&self) -> BTreeSet<String> {
        let chain = self.anchor.saved().membership();
        let is_own = |card: &&Member| card.address == self.replica.own;
        let card = chain.latest().members.iter().find(is_own);
        let eras = chain.agreements().map(|it| &it.proposal.members);
        let alone = eras.filter(|members| members.len() == 1).flatten().filter(is_own);
        let left = alone.filter(|then| card.is_some_and(|now| now.peer != then.peer));
        left.map(|then| then.peer.clone()).collect()
    }

    /// An old place may still lead to the mover's own process. And after a move back, the caller is
    /// the one that was left behind.
    pub(super) fn hear_mover(&self, sender: Address, call: Call) {
        let own = self.own_call();
        if sender != self.replica.own
            || call.boot == own.boot
            || self.anchor.saved().latest().members.len() != 1
            || call.serial < own.serial
        {
            return;
        }
        if own.carries_on_from(&call) {
            self.stale_mover.notify_one();
        } else {
            self.replica.withdraw();
            _ = self.is_left_behind.set(());
        }
    }
}
